def job(records):
    user = -1
    known = []
    by_country = {}
    for row in records:
        if row.user_id != user:
            user = row.user_id
            known = []
        if row.event == "login" and row.success == True and row.device_id != None:
            if row.device_id not in known:
                if len(known) > 0 and row.mfa == None:
                    if row.country in by_country:
                        by_country[row.country] += 1
                    else:
                        by_country[row.country] = 1
                known.append(row.device_id)
    return by_country
