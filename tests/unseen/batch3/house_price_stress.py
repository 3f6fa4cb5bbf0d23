REGION_BETA = {"north": 0.8, "south": 1.25, "central": 1.1}


def shortfall(row, shock):
    value = row.collateral * (1 - shock * REGION_BETA.get(row.region, 1.0))
    return max(0.0, row.balance - value)


def job(records, shocks):
    secured = (r for r in records if r.collateral is not None and r.instalment_no == 1)
    table = {}
    for row in secured:
        if row.region not in table:
            table[row.region] = [0.0 for _ in shocks]
        for i in range(len(shocks)):
            table[row.region][i] += shortfall(row, shocks[i])
    return {region: [round(x) for x in values] for region, values in table.items()}
