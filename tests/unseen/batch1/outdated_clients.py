import re

CLIENT = re.compile(r"(Chrome|Safari|Firefox|PayApp)/(\d+)")


def job(records, minimum):
    summary = {}
    unknown = set()
    for r in records:
        if (m := CLIENT.search(r.user_agent)) is None:
            unknown.add(r.user_agent)
            continue
        family, major = m.group(1), int(m.group(2))
        row = summary.setdefault(family, {"current": 0, "outdated": 0})
        row["outdated" if major < minimum[family] else "current"] += 1
    return summary, sorted(unknown)
