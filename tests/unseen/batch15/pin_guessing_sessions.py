"""Cut terminal logs into card sessions and match each against known bad sequences."""
import re
from collections import Counter

PATTERNS = {
    "pin guessed": re.compile(r"P{2,}.*W"),
    "peek and drain": re.compile(r"BW+"),
    "stepping down": re.compile(r"F+W"),
    "gave up": re.compile(r"P{2,}$"),
}


def letter(t):
    match t.result, t.kind:
        case "bad_pin", _:
            return "P"
        case "no_funds", _:
            return "F"
        case "ok", "withdrawal":
            return "W"
        case "ok", "balance":
            return "B"
        case _:
            return "-"


def sessions(records, gap_seconds):
    batch = []
    for t in records:
        if batch:
            last = batch[-1]
            same = (t.terminal_id, t.card_id) == (last.terminal_id, last.card_id)
            if not same or (t.at - last.at).total_seconds() > gap_seconds:
                yield batch
                batch = []
        batch.append(t)
    if batch:
        yield batch


def job(records, gap_seconds=420):
    found = {name: Counter() for name in PATTERNS}
    for session in sessions(records, gap_seconds):
        text = "".join(map(letter, session))
        for name, pattern in PATTERNS.items():
            if pattern.search(text):
                found[name][session[0].region] += 1
    return {name: dict(sorted(regions.items())) for name, regions in found.items()}
