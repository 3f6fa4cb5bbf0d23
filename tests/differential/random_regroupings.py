"""Random loops whose state is at keys other than the leading one, and feeds folds and exits.

    python3 random_regroupings.py FIRST_SEED COUNT
"""

import random
import sys
import textwrap

import harness
import tables

PRELUDE = "import heapq\nfrom collections import Counter, defaultdict\n"
PRELUDE += "from datetime import date, datetime, timedelta\n"
KEYS = ["t.tag", "t.small", "t.maybe", "(t.tag, t.flag)", "t.note", "t.k", "(t.k, t.small % 2)"]
KEYS += ["t.price // 20", "t.blob", "t.small / 2"]
DAY = "date(2026, 1, 9) + timedelta(days=t.small)"
KEYS += [DAY, f"(t.tag, {DAY})", "timedelta(hours=t.small) if t.flag else None"]
KEYS += ["datetime(2026, 1, 1, t.seq % 7)", "(t.maybe, (t.blob, t.flag))"]
# Each belongs to one leading key, or nearly does.
LOCAL_KEYS = ["t.k * 4 + t.small % 3", "f'{t.k}-{t.flag}'", "str(t.k * 2 + t.seq % 2)"]
LOCAL_KEYS += ["t.k * 2 + t.flag if t.k < 9 else t.seq % 2", "t.k * 3 + t.seq % 3 + t.k // 11"]
LOCAL_KEYS += ["t.k - t.k // 10 * t.flag", "t.k * 2 + t.flag if t.k < 10 else None"]

# Each reads and writes `d` at key `k`, takes in `x`, and leaves a small int in `v`.
STATES = [
    ("{}", "{v} = {d}[{k}] = ({d}.get({k}, 0) * 3 + {x}) % 7"),
    ("{'a': 2, 1: 3}", "{v} = {d}.pop({k}, 0)\nif t.flag or {v} < 2: {d}[{k}] = {v} + {x} % 3"),
    ("defaultdict(list)", "{v} = len({d}[{k}]) % 5\n{d}[{k}].append({x})"),
    ("defaultdict(set)", "{v} = int({x} * 8 in {d}[{k}])\n{d}[{k}].add({x} * 8)"),
    ("set()", "{v} = int({k} in {d})\nif {x} > 0: {d}.add({k})"),
    (
        "{}",
        "{v} = 0\nif ({k}) in {d} and {d}[{k}][1] < t.seq - 3: n{d} += {d}[{k}][2] + len(t.tag)\n"
        "{d}[{k}] = (t.tag, t.seq, {x})",
    ),
    ("set()", "{v} = 1\nif ({k}) in {d}: n{d} = n{d} * 3 % 101 + t.seq\n{d}.add({k})"),
    ("Counter()", "{d}[{k}] += {x}\n{v} = {d}[{k}] % 4"),
    ("defaultdict(dict)", "{v} = {d}[{k}].get(t.k, 0)\n{d}[{k}][t.k] = ({v} + {x}) % 5"),
]

# Each takes `v` into `s`, perhaps at key `k`.
FOLDS = [
    ("0", "{s} += {v}"),
    ("0.0", "{s} += {v} * t.x"),
    ("0.5", "{s} += {v}"),
    ("0", "{s} ^= {v} * t.seq"),
    ("0", "{s} = {s} + 1 if {v} else 0"),
    ("None", "{s} = t.seq + {v}"),
    ("False", "{s} = {s} or {v} == 3"),
    ("(-1, 0)", "{s} = ({v}, t.seq) if {v} > {s}[0] else {s}"),
    ("(9, 0)", "{s} = ({v}, t.seq) if {v} <= {s}[0] else {s}"),
    ("[0] * 9", "{s}[{v} - 4] += 1"),
    ("[]", "{s}.append([t.seq, {v}])"),
    ("[]", "if len({s}) < 5: {s}.append(t.seq + {v})"),
    ("[]", "(heapq.heappush if len({s}) < 3 else heapq.heappushpop)({s}, {v} * t.small)"),
    ("set()", "{s}.add(({v}, t.small))"),
    ("Counter()", "{s}[{k}] += {v}"),
    ("{}", "{s}[{k}] = ({v}, t.seq)"),
    ("{}", "{s}.setdefault({k}, (t.seq, {v}))"),
    ("{}", f"{{s}}[{{k}}] = (t.note, ({DAY}, t.maybe), t.price, {{v}} if t.flag else None)"),
    ("Counter()", "{s}[{k}] += t.price"),
    ("{}", "{s}[{k}] = max({s}.get({k}, 0), {v} if t.flag else float({v}))"),
    ("{}", "{s}[{k}] = {s}[{k}] - {v} if ({k}) in {s} else {v}"),
    ("defaultdict(list)", "{s}[{k}].append({v})"),
    ("defaultdict(lambda: [0, None])", "{s}[{k}][0] += 1\n{s}[{k}][1] = {v}"),
]

JOB = """\
def job(txns):
{setup}
    try:
        for t in txns:
{body}
    except ZeroDivisionError:
        pass
    return [{results}]
"""


def result_of(r, name, start):
    if start == "defaultdict(set)":
        return f"[(key, list(members)) for key, members in {name}.items()]"
    is_dict = start.startswith(("{", "Counter", "defaultdict"))
    return f"(len({name}), list({name}.items()))" if is_dict and r.random() < 0.6 else name


def make_job(r, state_keys=KEYS):
    starts, body, v = {}, [], "t.small"
    keys = r.sample(state_keys, 2)
    for i in range(r.choice([1, 1, 2])):
        starts[f"d{i}"], code = r.choice(STATES)
        starts[f"nd{i}"] = "0"
        body.append(code.format(d=f"d{i}", k=r.choice(keys[: i + 1]), x=v, v=f"v{i}"))
        v = f"v{i}"
    for i in range(r.randrange(1, 4)):
        starts[f"s{i}"], code = r.choice(FOLDS)
        key = r.choice([*KEYS, v, f"float({v}) if t.flag else {v}"])
        code = code.format(s=f"s{i}", k=key, v=v)
        test = r.choice(["True", "True", "True", f"{v} > 0", f"{v} != 1", f"{v} < 3"])
        body.append(f"if {test}:\n" + textwrap.indent(code, "    "))
    late = f"t.seq > {r.randrange(100)}"
    exits = [f"if {v} == 2 and {late}: break", f"1 // ({v} - 2 if {late} else 1)"]
    body.insert(len(body) - r.randrange(2), r.choice(exits) if r.random() < 0.3 else "pass")
    return PRELUDE + JOB.format(
        setup="\n".join(f"    {name} = {start}" for name, start in starts.items()),
        body=textwrap.indent("\n".join(body), " " * 12),
        results=", ".join(result_of(r, *each) for each in starts.items() if r.random() < 0.85),
    )


def check_seed(seed, state_keys=KEYS, probe="a log was replayed in the cluster"):
    """Returns the count of the probe so far."""
    r = random.Random(seed)
    source, table = make_job(r, state_keys), tables.awkward(120, seed % 5)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        for threshold in (0, r.choice([16, 40, 100, 400])):
            options = dict(native=r.random() < 0.3, piece_records=r.choice([1, 5, 40]))
            run = harness.split(source, table, seed=seed, threshold=threshold, **options)
            assert harness.answer_of(run) == expected, f"seed {seed}:\n{source}"
    return run.probes.get(probe, 0)


def check_local_seed(seed):
    return check_seed(seed, LOCAL_KEYS, "a loop was planned again for local keys")


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    replayed = max(map(check_seed, range(first, first + count)))
    print(f"{count} jobs were right, with {replayed} logs replayed in the cluster")
    kept = max(map(check_local_seed, range(first, first + count)))
    print(f"{count} more were right, and {kept} runs kept their state in place")
