import re

WATCHLIST = ["AL HASSAN, Mohammed", "OKAFOR, Chidi", "REYES, Jose"]
TITLES = {"mr", "mrs", "ms", "dr"}


def tokens(name):
    return frozenset(re.findall(r"[a-z]+", name.casefold())) - TITLES


def job(records):
    listed = {tokens(name): name for name in WATCHLIST}
    hits = {name: {"hits": 0, "not_flagged": 0, "first": None} for name in WATCHLIST}
    for t in records:
        name = listed.get(tokens(t.beneficiary_name))
        if name is None:
            continue
        entry = hits[name]
        entry["hits"] += 1
        if not t.flagged:
            entry["not_flagged"] += 1
        if entry["first"] is None:
            entry["first"] = (t.sender_id, t.transfer_no)
    return hits
