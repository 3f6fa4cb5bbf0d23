"""Random jobs that keep several folds at one key, in one object or in several dicts.

    random_profiles.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_profiles.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
import tables
from random_demands import guarded, indent
from random_heavy_hitters import BESIDE, CONTEXTS, KEYS, ODD_KEYS, SUMS

PRELUDE = """\
import dataclasses, decimal
from collections import Counter, defaultdict
from decimal import Decimal
@dataclasses.dataclass
class Profile:
    a: object
    b: object
    c: object
"""
PROBE = "optimisation.unfolded_logs"

# A start and an update.
TOTALS = [
    ("{start}", "{slot} += {x}"),
    ("{start}", "if t.flag:\n    {slot} -= {x}\nelse:\n    {slot} += {x}"),
]
FOLDS = TOTALS + [
    ("0", "{slot} += 1"),
    ("0", "{slot} += t.flag"),
    ("0", "if t.small > 4:\n    {slot} += t.big"),
    ("0.0", "{slot} = max({slot}, t.x)"),
    ("None", "if {slot} is None or t.at < {slot}:\n    {slot} = t.at"),
    ("None", "{slot} = (t.note, t.price)"),
    ("set()", "{slot}.add(t.seq % 100)"),
    ("[]", "{slot}.append(t.tag)"),
    ("Counter()", "{slot}[t.tag] += 1"),
]
# How the state is made, how a record finds its entry, a slot of that, and what the job returns.
FORMS = [
    ("d = defaultdict(lambda: Profile({a}, {b}, {c}))", "p = d[{key}]", "p.{name}", "d"),
    ("d = {{}}", "p = d.setdefault({key}, dict(a={a}, b={b}, c={c}))", "p['{name}']", "d"),
    (
        "d = {{}}",
        "p = d.get({key})\nif p is None:\n    p = d[{key}] = Profile({a}, {b}, {c})",
        "p.{name}",
        "[(k, p.a, p.b, p.c) for k, p in d.items()]",
    ),
    (
        "d = {{3: Profile({a}, {b}, {c})}}",
        "if {key} not in d:\n    d[{key}] = Profile({a}, {b}, {c})",
        "d[{key}].{name}",
        "d",
    ),
    *[
        (
            "\n".join(f"{name} = defaultdict(lambda: {{{name}}})" for name in "abc"),
            "k = {key}",
            "{name}[k]",
            result,
        )
        for result in ("a, b, c", "[(k, v, b[k], c.get(k)) for k, v in a.items()]")
    ],
]


def write(seed):
    r = random.Random(seed)
    wildness = r.choice([0, 0.1, 0.3])

    def pick(usual, odd):
        return r.choice(odd if r.random() < wildness else usual)

    making, finding, slot, result = r.choice(FORMS)
    words, updates = dict(key=pick(KEYS, ODD_KEYS)), []
    for name, (start, update) in zip("abc", [r.choice(TOTALS), *r.choices(FOLDS, k=2)]):
        sums = r.choice(SUMS)
        words[name] = start.format(start=pick(*sums[:2]))
        updates.append(update.format(slot=slot.format(name=name, **words), x=pick(*sums[2:])))
    updates.append(pick(["pass"], BESIDE))
    r.shuffle(updates)
    loop = "for t in txns:\n" + indent("\n".join([finding.format(**words), *updates]))
    lines = [pick(["pass"], ["decimal.getcontext()." + each for each in CONTEXTS])]
    lines += [making.format(**words), "total = 0.0", pick([loop], [guarded(loop)])]
    lines.append(f"return {result}, total")
    return f"{PRELUDE}def job(txns):\n" + indent("\n".join(lines)).replace("see(", "print(") + "\n"


def check(source, seed):
    """Asserts CPython's answer, and says whether a log was unfolded."""
    r = random.Random(seed)
    table = tables.awkward(300, seed % 5)
    before = harness.split("def job(txns): pass", table).probes
    options = dict(native=r.random() < 0.6, piece_records=r.choice([5, 25, 150]), seed=seed)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table, threshold=r.choice([0, 4]), **options)
        answer = harness.answer_of(run)
    assert answer == expected, f"{options}\n{harness.first_difference(answer, expected)}"
    return "unfolded" if run.probes.get(PROBE) != before.get(PROBE) else "folded"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
