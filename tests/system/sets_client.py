"""A client that runs jobs on sets that it already has, in the cluster and in its own process, and
prints those that differ. test_sent_sets.py starts it under several hash seeds."""

import copy
import dataclasses
import enum
import functools
import itertools
import json
import random
import sys
from collections import Counter, defaultdict
from datetime import date, datetime

import chunkwise

CODES = [a + b for a in "ABCDEFG" for b in "UVWXYZ"]
RISKY = set(CODES[:17])
FROZEN = frozenset(CODES[5:30])
Colour = enum.Enum("Colour", "RED GREEN BLUE BLACK WHITE GREY")


class Rule:
    def __init__(self, number):
        self.number = number


class Codes(frozenset):
    pass


@dataclasses.dataclass(frozen=True)
class Policy:
    blocked: frozenset
    WATCHED = set(CODES[20:])


def shown(members):
    return [getattr(m, "number", None) or getattr(m, "__name__", None) or repr(m) for m in members]


def gone_through(rows, s):
    first, *rest = s
    stepped = iter(s)
    next(stepped)
    ways = [s, [first, *rest], tuple(s), dict.fromkeys(s), Counter(s), copy.copy(stepped)]
    ways += [itertools.islice(s, 3), sorted(s, key=lambda _: 0), [max(s, key=lambda _: 0)]]
    return [shown(way) for way in ways], len(s), all(member in s for member in list(s))


def derived(rows, s, t):
    made = [set(s), frozenset(s), s.copy(), s | t, s & t, t & s, s - t, s ^ t, (s | t) - (s & t)]
    made += [s.union(t), s.intersection(t), s.difference(t), s.symmetric_difference(t)]
    made.append(s - {next(iter(s))})
    many = set(range(100, 30_000)) | {x for x in list(s)[::3]}
    some, most = list(t)[::2], list(s)[2:]
    made += [s.difference(some), s.difference(iter(most)), s.difference(dict.fromkeys(most))]
    made += [s.difference(some[:1], t, most[::2]), s - many, s.intersection(some + some)]
    made += [copy.copy(s), set(some), frozenset(tuple(most))]
    for other in some, most, many:
        made.append(set(s))
        made[-1].difference_update(other)
    gathered = set()
    gathered |= s
    gathered.update(t)
    gathered -= s & t
    return [shown(each) for each in [*made, gathered]]


def emptied(rows, s):
    s = set(s) if isinstance(s, frozenset) else s
    s.discard(list(s)[1])
    after = shown(s)
    return after, shown([s.pop() for _ in range(len(s))]), shown(s)


def copied_deeply(rows, s):
    return shown(copy.deepcopy({"codes": s})["codes"])


def changed_meanwhile(rows, s):
    try:
        for code in s:
            s.add(code + "!")
    except RuntimeError as error:
        return str(error), sorted(s)


def refilled(rows, s):
    s.remove(min(s))
    s.add("new")
    swapped = sorted(s)
    s.clear()
    s.update(range(0, 900, 37))
    return swapped, list(s)


def of_globals(rows):
    weights = {code: 0.1 * 7**n for n, code in enumerate(sorted(RISKY))}
    return ", ".join(RISKY), f"{FROZEN}", sum(weights[c] for c in RISKY), list(Policy.WATCHED)


def of_a_default(rows, policies=({"a": Policy(FROZEN - RISKY)},)):
    return list(policies[0]["a"].blocked)


def closure_over(codes):
    return lambda rows: list(codes)


def seeded(rows):
    out = {}
    for code in RISKY:
        out[code] = 0
    for r in rows:
        if r.code in RISKY:
            out[r.code] += r.n
    return list(out.items())


def a_pass_for_each(rows, s):
    return [(code, sum(r.n for r in rows if r.code == code)) for code in s]


def inner_loop(rows, s):
    out = defaultdict(int)
    for r in rows:
        for code in s:
            if code[0] == r.code[0]:
                out[code] += r.n
    return list(out.items())


def inner_frozen(rows):
    out = []
    for r in rows:
        for code in FROZEN:
            if code[0] == r.code[0]:
                out.append(code)
                break
    return out


def inner_calls(rows):
    return [
        Counter("".join(FROZEN) + r.code for r in rows),
        Counter(next(iter(FROZEN)) + r.code for r in rows),
        Counter(list(RISKY)[r.n % 7] for r in rows),
        Counter(tuple(FROZEN)[r.n % 7] for r in rows),
        Counter(str(RISKY) for r in rows),
        Counter(f"{FROZEN}{r.code}" for r in rows),
        Counter("%s" % FROZEN for r in rows),
        Counter(max(FROZEN, key=lambda c: c[0] == r.code[0]) for r in rows),
        Counter(sorted(RISKY, key=len)[r.n % 5] for r in rows),
        Counter(list(dict.fromkeys(RISKY))[r.n % 5] for r in rows),
        Counter("".join(RISKY - {r.code}) for r in rows),
        Counter("".join(set(FROZEN)) for r in rows),
        Counter("".join(RISKY & FROZEN) for r in rows),
        Counter(functools.reduce(lambda a, b: b + a, FROZEN, r.code) for r in rows),
    ]


def picked_by_record(rows, groups):
    last = {}
    for r in rows:
        last[r.code] = groups[r.n % 2]
    return [list(s) for s in last.values()], Counter("".join(groups[r.n % 2]) for r in rows)


def struck_off(rows, s):
    for r in rows:
        if r.n % 50 == 0:
            s.discard(r.code)
    return list(s)


def only_looked_up(rows):
    total = 0
    for r in rows:
        if r.code in RISKY and r.code not in FROZEN:
            total += len(RISKY)
    return total, sorted(RISKY)


def cases(draw):
    kinds = [
        CODES,
        [code.encode() for code in CODES],
        [None, *range(1, 30)],
        [datetime(2024, 1, day) for day in range(1, 20)] + [date(2024, 2, 1)],
        list(Colour),
        [Rule(number) for number in range(1, 25)],
        [shown, seeded, refilled, int, Rule, Policy],
        [(code, 1, None) for code in CODES],
        [frozenset(pair) for pair in zip(CODES, CODES[1:])],
        [f"card {number}" for number in range(3000)],
    ]

    def some(members):
        made = set(members)
        if draw.random() < 0.5:
            made = set(draw.sample(members, draw.randint(4, len(members))))
        made.discard(draw.choice(members))
        return made if draw.random() < 0.6 else frozenset(made)

    for members in kinds:
        yield gone_through, {"s": some(members)}
        yield derived, {"s": some(members), "t": some(members)}
        yield emptied, {"s": some(members)}
    yield gone_through, {"s": Codes(CODES)}
    for job in copied_deeply, changed_meanwhile, refilled, struck_off, inner_loop, a_pass_for_each:
        yield job, {"s": set(CODES[:12])}
    yield picked_by_record, {"groups": [set(CODES[:9]), frozenset(CODES[9:])]}
    for job in of_globals, of_a_default, closure_over(some(CODES)), seeded:
        yield job, {}
    for job in inner_frozen, inner_calls, only_looked_up:
        yield job, {}


def main(folder, name):
    table = chunkwise.connect(folder).table(name)
    rows = list(table.scan())
    wrong, count = [], 0
    for count, (job, params) in enumerate(cases(random.Random(1)), 1):
        answer, expected = table.run(job, **params), job(rows, **params)
        if answer != expected:
            wrong.append(f"{count}, {job.__name__}: {answer!r:.300} for {expected!r:.300}")
    passes = []
    for job in map(table.submit, (seeded, only_looked_up)):
        job.result()
        passes += job.receipt["passes"]
    print(json.dumps([count, wrong, [[each["mode"], each["engine"]] for each in passes]]))


if __name__ == "__main__":
    main(*sys.argv[1:])
