def is_blank(value):
    if value is None:
        return True
    return isinstance(value, str) and value.strip() == ""


def job(records, fields):
    result = {}
    for field in fields:
        missing = 0
        for r in records:
            if is_blank(getattr(r, field)):
                missing += 1
        result[field] = "%d missing (%.2f%%)" % (missing, 100 * missing / len(records))
    return result
