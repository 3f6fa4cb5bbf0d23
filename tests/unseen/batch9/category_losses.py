def job(records):
    pivot = {}
    for order in records:
        if order.category not in pivot:
            pivot[order.category] = {"kept": 0, "returned": 0, "lost": 0, "disputed": 0}
        pivot[order.category][order.outcome] += order.price * order.quantity
    lines = []
    for name in sorted(pivot):
        total = sum(pivot[name].values())
        lines.append("%s: %.1f%% not kept" % (name, 100 - 100 * pivot[name]["kept"] / total))
    return lines
