def job(records):
    # columns: transfers, gas, gas wasted on failures
    t = {}
    for tx in records:
        k = str(tx.tag)
        old = t.get(k, (0, 0, 0))
        t[k] = (old[0] + 1, old[1] + tx.gas, old[2] + (tx.gas if tx.failed else 0))
    return [[k, t[k][1] / t[k][0], t[k][2]] for k in sorted(t)]
