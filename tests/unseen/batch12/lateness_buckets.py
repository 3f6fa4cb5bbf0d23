from bisect import bisect_left
from collections import Counter, defaultdict


def job(records, edges=(0, 30, 60, 90)):
    """Share of instalments by days paid late, per product."""
    names = (
        ["on time"] + [f"{lo + 1}-{hi}" for lo, hi in zip(edges, edges[1:])] + [f"over {edges[-1]}"]
    )
    grid = defaultdict(Counter)
    for row in records:
        if row.paid_at is None:
            bucket = "unpaid"
        else:
            bucket = names[bisect_left(edges, (row.paid_at - row.due_at).days)]
        grid[row.product][bucket] += 1
    return {
        product: {name: round(c[name] / c.total(), 4) for name in names + ["unpaid"]}
        for product, c in grid.items()
    }
