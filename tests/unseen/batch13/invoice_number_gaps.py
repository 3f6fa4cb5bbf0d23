# Suppliers should show us every invoice. Holes in their numbering mean that they don't.


def job(records, min_missing):
    suppliers = []
    supplier = None
    last_serial = 0
    missing = 0
    holes = 0
    for inv in records:
        serial = int(inv.reference.split("/")[-1])
        if inv.supplier_id != supplier:
            if supplier is not None and missing >= min_missing:
                suppliers.append((supplier, holes, missing))
            supplier = inv.supplier_id
            missing = 0
            holes = 0
        elif serial > last_serial + 1:
            holes += 1
            missing += serial - last_serial - 1
        last_serial = serial
    if supplier is not None and missing >= min_missing:
        suppliers.append((supplier, holes, missing))
    return suppliers
