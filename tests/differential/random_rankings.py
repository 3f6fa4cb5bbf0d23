"""Jobs that keep the best of scores which tie without being the same: Decimals and signed zeros.

    python3 random_rankings.py FIRST_SEED COUNT PROCESSES
"""

import random
import sys

import harness
import soak
import tables

PROBE = "optimisation.best_by_columns"
NUMBERS = [
    "t.seq * 37 % 11",
    "Decimal(t.seq * 37 % 11)",
    "Decimal(t.seq * 37 % 11 * 10 ** (t.seq % 3)).scaleb(-(t.seq % 3))",
    "Decimal(t.seq * 37 % 11 - 5).scaleb(t.seq % 5 * 9 - 18)",
    "Decimal(t.seq // 20 * 10 ** (t.seq // 50 % 3)).scaleb(-(t.seq // 50 % 3))",
    "Decimal(t.seq * 37 % 11) / (1 + t.seq % 4)",
    "Decimal(t.seq % 3) * (t.seq % 2 * 2 - 1)",
    "(Decimal(t.seq % 7) if t.seq % 90 < 60 else t.seq % 7)",
    "float(t.seq % 3) * (t.seq % 2 * 2 - 1)",
    "-float(t.seq * 37 % 5)",
    "(t.seq % 2 - 0.5) * 0.0",
    "str(t.seq * 37 % 11)",
]
SECONDS = ["t.seq", "t.seq % 3", "str(t.seq % 4)", "(None if t.seq % 97 == 50 else t.seq)"]
SECONDS += [f"Decimal('{odd}' if t.seq == 250 else t.seq % 9)" for odd in ("NaN", "sNaN", "Inf")]
SECONDS += ["t.price", "(t.price if t.flag else 0)", "(None if t.seq == 250 else t.price)"]
KEYS = [
    "t.k",
    "t.seq % 13",
    "str(t.seq % 40)",
    "(t.seq % 5, t.flag)",
    "t.seq % 6 * [1, 1.0][t.flag]",
]
ITEMS = ["t.seq", "{'seq': t.seq, 'tag': t.tag}", "[t.seq] * (t.seq % 3)", "(t.tag, {t.seq: []})"]
BODIES = [
    "return sorted((SCORE for t in rows), reverse=FLAG)[:COUNT]",
    "return heapq.nlargest(COUNT, (SCORE for t in rows))",
    "return [t.seq for t in heapq.nsmallest(COUNT, rows, key=lambda t: SCORE)]",
    "return BEST(SCORE for t in rows)",
    """found = []
    for t in rows:
        found.append((SCORE, ITEM))
    found.sort(key=lambda pair: pair[0], reverse=FLAG)
    return found[:COUNT]""",
    """best = {}
    for t in rows:
        key, score = KEY, SCORE
        if key not in best or score SIGN best[key]:
            best[key] = score
    return best""",
    """best = {}
    for t in rows:
        key, score = KEY, SCORE
        if key not in best or score SIGN best[key][0]:
            best[key] = (score, ITEM)
    return best""",
    """heaps = defaultdict(list)
    for t in rows:
        heap = heaps[KEY]
        if len(heap) < COUNT:
            heapq.heappush(heap, SCORE)
        else:
            heapq.heappushpop(heap, SCORE)
    return {key: sorted(heap) for key, heap in heaps.items()}""",
    """last = {}
    for t in rows:
        last[KEY] = SCORE
    return sorted(last.items(), key=lambda pair: pair[1], reverse=FLAG)[:COUNT]""",
]


def write(seed):
    choice = random.Random(seed).choice
    first, second = choice(NUMBERS), choice(SECONDS + NUMBERS[:3])
    parts = {
        "SCORE": choice([f"({first})", f"({first}, {second})"]),
        "KEY": choice(KEYS),
        "ITEM": choice(ITEMS),
        "COUNT": choice(["1", "3", "25"]),
        "FLAG": choice(["True", "False"]),
        "BEST": choice(["min", "max"]),
        "SIGN": choice(["<", "<=", ">", ">="]),
    }
    body = choice(BODIES)
    for name, text in parts.items():
        body = body.replace(name, text)
    imports = "import heapq\nfrom collections import defaultdict\nfrom decimal import Decimal\n"
    return f"{imports}def job(rows):\n    {body}\n"


def check(source, seed):
    before = harness.split("def job(rows): pass", tables.awkward()).probes.get(PROBE, 0)
    run = harness.check(source, tables.awkward(), seed=seed)
    return "by columns" if run.probes.get(PROBE, 0) > before else "otherwise"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
