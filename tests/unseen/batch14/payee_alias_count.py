import re
from collections import Counter, defaultdict
from functools import lru_cache

TITLES = {"mr", "mrs", "ms", "dr"}


@lru_cache(maxsize=50000)
def name_key(name):
    """'Mr John Smith' and 'J. Smith' are the same person for this purpose."""
    words = [w for w in re.findall(r"[a-z]+", name.lower()) if w not in TITLES]
    return f"{words[0][0]} {words[-1]}" if words else "?"


def job(records, min_aliases=3, top=30):
    names = defaultdict(Counter)
    payers = defaultdict(set)
    for p in records:
        names[p.payee_id][name_key(p.payee_name)] += 1
        payers[p.payee_id].add(p.payer_id)

    many = [payee for payee in names if len(names[payee]) >= min_aliases]
    many.sort(key=lambda payee: (-len(names[payee]), payee))
    result = []
    for payee in many[:top]:
        usual, times = min(names[payee].items(), key=lambda kv: (-kv[1], kv[0]))
        result.append(
            {
                "payee": payee,
                "aliases": len(names[payee]),
                "usual_name": usual,
                "usual_share": round(times / names[payee].total(), 3),
                "payers": len(payers[payee]),
            }
        )
    return result
