import re
from collections import defaultdict

CODE = re.compile(r"^(E\d{3})\b", re.IGNORECASE)


def job(records):
    table = defaultdict(lambda: {"faults": 0, "retries": 0, "cassettes": set()})
    for r in records:
        if not r.journal:
            continue
        head, *rest = r.journal.split("; ")
        fields = dict(part.split("=") for part in rest)
        code = m.group(1).upper() if (m := CODE.match(head)) else "UNCODED"
        table[code]["faults"] += 1
        table[code]["retries"] += int(fields["retries"])
        table[code]["cassettes"].add(int(fields["cassette"]))
    return [
        (c, v["faults"], v["retries"], sorted(v["cassettes"])) for c, v in sorted(table.items())
    ]
