# Map the supply chain behind our most connected buyer: tier 1 sells to it, tier 2 to tier 1...


def job(records, tiers):
    suppliers_of = {}
    sector = {}
    for row in records:
        sector[row.supplier_id] = row.sector
        if row.buyer_id is None:
            continue
        if row.buyer_id not in suppliers_of:
            suppliers_of[row.buyer_id] = set()
        suppliers_of[row.buyer_id].add(row.supplier_id)

    anchor = None
    for buyer in sorted(suppliers_of):
        if anchor is None or len(suppliers_of[buyer]) > len(suppliers_of[anchor]):
            anchor = buyer

    visited = {anchor}
    current = [anchor]
    answer = {"anchor": anchor}
    for tier in range(1, tiers + 1):
        next_tier = []
        by_sector = {}
        for firm in current:
            for supplier in suppliers_of.get(firm, []):
                if supplier not in visited:
                    visited.add(supplier)
                    next_tier.append(supplier)
                    by_sector[sector[supplier]] = by_sector.get(sector[supplier], 0) + 1
        answer["tier " + str(tier)] = sorted(by_sector.items())
        current = next_tier
    return answer
