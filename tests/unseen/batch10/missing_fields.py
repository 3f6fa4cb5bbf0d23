def job(records, fields):
    empty = dict.fromkeys(fields, 0)
    rows = 0
    for rows, a in enumerate(records, 1):
        for field in fields:
            if getattr(a, field) is None:
                empty[field] += 1
    return {field: f"{n / rows:.2%}" for field, n in empty.items()}
