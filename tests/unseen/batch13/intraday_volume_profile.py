def job(records, slot_minutes):
    bought = {}
    sold = {}
    total = 0
    for fill in records:
        minute = fill.executed_at.hour * 60 + fill.executed_at.minute
        minute = minute - minute % slot_minutes
        slot = str(minute // 60).zfill(2) + ":" + str(minute % 60).zfill(2)
        if slot not in bought:
            bought[slot] = 0
            sold[slot] = 0
        if fill.side == "buy":
            bought[slot] = bought[slot] + fill.quantity
        else:
            sold[slot] = sold[slot] + fill.quantity
        total = total + fill.quantity

    lines = []
    for slot in sorted(bought):
        percent = round((bought[slot] + sold[slot]) * 100 / total, 2)
        lines.append([slot, bought[slot], sold[slot], percent])
    return lines
