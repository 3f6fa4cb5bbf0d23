import re
from functools import lru_cache


@lru_cache(maxsize=None)
def parse(agent):
    if any(word in agent.lower() for word in ("headless", "python", "curl")):
        return "bot", 0
    found = re.search(r"(Chrome|Safari|Firefox|PayApp)/(\d+)", agent)
    return (found.group(1), int(found.group(2))) if found else ("other", 0)


def job(records, oldest_supported):
    report = {}
    for e in records:
        family, version = parse(e.user_agent)
        row = report.setdefault(family, [0, 0, 0])
        row[0] += 1
        row[1] += not e.success
        row[2] += 0 < version < oldest_supported
    return {
        k: {"events": n, "fail_rate": round(f / n, 4), "outdated": o}
        for k, (n, f, o) in report.items()
    }
