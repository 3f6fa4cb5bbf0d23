from decimal import Decimal


def job(records, layers):
    ceded = [Decimal(0) for _ in layers]
    for c in records:
        for i, (retention, limit) in enumerate(layers):
            if c.paid is None or c.paid <= retention:
                break
            ceded[i] += min(c.paid - retention, limit)
    return {f"{limit} xs {retention}": x for (retention, limit), x in zip(layers, ceded)}
