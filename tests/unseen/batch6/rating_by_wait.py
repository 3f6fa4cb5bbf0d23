def job(records):
    fast = [0, 0, 0, 0, 0]
    normal = [0, 0, 0, 0, 0]
    slow = [0, 0, 0, 0, 0]
    for o in records:
        if o.rating is None or o.delivery_days is None:
            continue
        if o.delivery_days <= 2:
            fast[o.rating - 1] += 1
        elif o.delivery_days <= 5:
            normal[o.rating - 1] += 1
        else:
            slow[o.rating - 1] += 1
    answer = {}
    for name, stars in [("fast", fast), ("normal", normal), ("slow", slow)]:
        total = 0
        for i in range(5):
            total += (i + 1) * stars[i]
        answer[name] = (stars, round(total / max(1, sum(stars)), 3))
    return answer
