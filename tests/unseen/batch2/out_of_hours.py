def job(records):
    weekend = 0
    night = 0
    office = 0
    evening = 0
    night_value = 0
    for x in records:
        if x.channel == "api":
            continue  # automated, runs all the time
        day = x.booked_at.strftime("%a")
        hour = x.booked_at.hour
        if day == "Sat" or day == "Sun":
            weekend = weekend + 1
        elif hour >= 22 or hour < 6:
            night = night + 1
            night_value = night_value + float(x.amount)
        elif hour >= 9 and hour < 17:
            office = office + 1
        else:
            evening = evening + 1
    lines = []
    lines.append("Weekend: " + str(weekend))
    lines.append("Night: " + str(night) + " worth " + str(round(night_value, 2)))
    lines.append("Office hours: " + str(office))
    lines.append("Early or late: " + str(evening))
    return "\n".join(lines)
