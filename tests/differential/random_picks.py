"""Writes loops that only the driver can run, whose code may change what their guards read.

random_picks.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_picks.py SEED                            prints and checks one
"""

import random
import sys
import textwrap

import harness
import soak
import tables

PRELUDE = """\
import collections, csv, decimal, io, itertools, random
LIMIT = 3
def is_small(t): return t.small < LIMIT
def is_odd(t, by=2): return t.seq % by == 1
class Rule:
    level = 2
    def __init__(self): self.floor, self.tags = 0, ["a"]
    def passes(self, t): return t.small >= self.floor
class Tee:
    def __init__(self, file): self.write = file.write
def unseen(action):
    return next(iter(random.Random(1).sample([action], 1)))()
"""

# Each guard, with changes to what it reads.
GUARDS = {
    "t.small > floor": ["floor += 1", "floor = 3 - floor", "floor = None"],
    "t.k == floor": ["floor += 1"],
    "t.small in chosen": ["chosen.add(t.seq % 8)", "alias ^= {2, 3}", "chosen.clear()"],
    "t.maybe not in chosen": ["alias.add(t.maybe)"],
    "t.tag in weights": ["weights['b'] = 1", "weights.pop('a', 0)"],
    "t.small in nested['in'][0]": ["nested['in'][0].append(5)", "nested['in'].reverse()"],
    "t.small == next(iter(order))": ["order.move_to_end(next(iter(order)))"],
    "t.small in recent": ["recent.append(t.seq % 5)"],
    "counts[t.small] > 1": ["counts[t.seq % 4] += 1"],
    "filled[t.tag] == 0": ["filled['a'] = 1"],
    "is_small(t)": ["set_limit(t.seq % 6)", "replace_test()"],
    "is_odd(t)": ["setattr(is_odd, '__defaults__', (3,))"],
    "test(t)": ["test = is_odd"],
    "rule.passes(t)": [
        "rule.floor += 1",
        "rule.passes = is_odd",
        "Rule.passes = lambda self, t: t.flag",
    ],
    "t.small > rule.level": ["Rule.level = 5", "rule.level = 0"],
    "t.tag in rule.tags": ["rule.tags[0] = 'c'"],
    "decimal.Decimal(t.seq) / 7 * 7 != t.seq": ["decimal.getcontext().prec = 2"],
    "t.small in own": ["own.add(t.seq % 8)", "own |= {5}", "[own][0].clear()"],
    "t.small in given": ["given.append(4)", "given = [6]", "(lambda: given.pop())()"],
    "t.maybe > 2": [],
    "t.wild != t.wild": [],
    "(last := t.small) > 4": [],
    "any(c in t.tag for c in 'ab')": [],
}
ACTIONS = [
    "writer.writerow([t.seq, t.tag, t.wild])",
    "writer.writerow([getattr(t, 'n' + 'ote'.strip()), rng.random()])",
    "kept.append((rng.randrange(9), t))",
    "writer.writerow([t.seq])\nif len(out.getvalue()) > 60: break",
    "writer.writerow([t.seq, next(records, t).seq])",
]
LOOPS = [
    "for t in records:\n    if {guard}:\n{deeper}",
    "for t in records:\n    if not ({guard}): continue\n{body}",
    "for t in records:\n    if t.k > 9: break\n    if {guard}:\n{deeper}",
    "for t in records:\n    try:\n        if not ({guard}): continue\n"
    "    except TypeError:\n        continue\n{body}",
    "for i, t in enumerate(t for t in records if {guard}):\n{body}\n    kept.append(i)",
    "for t in random.Random(1).choice([iter])(t for t in records if {guard}):\n{body}",
    "for (t,) in zip(t for t in records if {guard}):\n{body}",
]
JOB = """
def set_limit(limit):
    global LIMIT
    LIMIT = limit
def replace_test():
    global is_small
    is_small = is_odd
def job(txns, given):
    out, rng, kept, records = io.StringIO(), random.Random(7), [], iter(txns)
    writer = csv.writer({file})
    floor, last, test, rule = 1, 0, is_small, Rule()
    own = {{0, 3}}
    alias = chosen = {{1, 2}}
    weights, nested = {{'a': 1, 'c': 2}}, {{'in': [[1], [2]]}}
    order, recent = collections.OrderedDict.fromkeys([1, 2, 3]), collections.deque([1], 2)
    counts, filled = collections.Counter([1, 1]), collections.defaultdict(int)
{loop}
    return out.getvalue(), [x if type(x) is int else (x[0], x[1].seq) for x in kept], last, filled
"""


def write(seed):
    r = random.Random(seed)
    guards = r.sample(sorted(GUARDS), r.choice([1, 1, 2]))
    lines = [r.choice(ACTIONS)]
    changes = [change for guard in guards for change in GUARDS[guard]]
    if changes and r.random() < 0.75:
        change = r.choice(changes)
        if "=" not in change and r.random() < 0.5:
            change = f"unseen(lambda t=t: {change})"
        lines.append(f"if rng.random() < {r.choice([0.05, 0.3, 1])}: {change}")
    body = "\n".join(lines)
    loop = r.choice(LOOPS).format(
        guard=r.choice([" and ", " or "]).join(guards),
        body=textwrap.indent(body, " " * 4),
        deeper=textwrap.indent(body, " " * 8),
    )
    return PRELUDE + JOB.format(
        loop=textwrap.indent(loop, " " * 4), file=r.choice(["Tee(out)", "Tee(out)", "out"])
    )


def check(source, seed):
    table = tables.awkward(150, seed // 1000 % 50)
    harness.check(source, table, seed=seed, cuts=[9], thresholds=[0, 20, 100], given=[1, 2, 5])
    run = harness.split(source, table, parameters={"given": [1, 2, 5]}, threshold=100)
    return "picked" if "partly" in run.modes else "read"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
