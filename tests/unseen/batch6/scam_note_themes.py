import re

THEMES = {
    "pressure": r"\burgent|\basap\b",
    "investment": r"crypto|invest",
    "purchase": r"deposit|tickets?",
    "vouchers": r"gift\s*card",
}


def job(records):
    hits = {theme: {"notes": 0, "reported": 0} for theme in THEMES}
    for t in records:
        if not t.note:
            continue
        for theme, pattern in THEMES.items():
            if re.search(pattern, t.note, re.IGNORECASE):
                hits[theme]["notes"] += 1
                hits[theme]["reported"] += int(t.reported)
    return hits
