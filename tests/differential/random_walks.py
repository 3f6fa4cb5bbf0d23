"""Random walks of a held graph, by queues and by frontiers that start in the driver.

random_walks.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_walks.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
from random_collections import indent, table

# The graph's start, how an edge from {a} to {b} is added, and how neighbours are read.
GRAPHS = [
    ("defaultdict(list)", "near[{a}].append({b})", ["near[node]", "near.get(node, [])"]),
    ("defaultdict(set)", "near[{a}].add({b})", ["near[node]", "sorted(near.get(node, ()))"]),
    ("{}", "near.setdefault({a}, {{}})[{b}] = t.small", ["near.get(node, {})", "near[node]"]),
    ("{}", "near[{a}] = {b}", ["[near.get(node, 0), near.get(near.get(node), 1)]"]),
]
ENDS = [("t.other", "t.seq % 23"), ("t.seq * 8 % 50", "t.seq * 3 % 50"), ("t.seq // 2", "t.seq")]
VISITS = [
    "if other not in seen:\n    seen.add(other)\n    {push}",
    "if other not in depth:\n    depth[other] = depth[node] + 1\n    {push}",
    "if other in depth:\n    continue\ndepth[other] = depth[node] + 1\n{push}",
    "if other not in depth:\n    depth[other] = depth[node] + depth[{far}]\n    {push}",
    "if other not in depth:\n    depth[other] = node\n    {push}\n    out.append(depth[other])",
    "if depth.get(other, 99) > depth[node] + 1:\n    depth[other] = depth[node] + 1\n    {push}",
    "counts[other] += 1\nif counts[other] == 1:\n    {push}",
]
EXTRAS = [
    "if depth[node] == 2:\n    continue",
    "if node == 7:\n    break",
    "if node == 9:\n    return out, list({items})",
    "1 // (node - 11)",
    "out.append(node)",
    "out.append(len({items}))",
    "out.append(len(seen))",
    "total += node / 3",
    "if node == 5:\n    {items}.clear()",
    "if node == 4:\n    {items}.append(3)\n    near.pop(4, 0)",
    "if node == 6:\n    box[0].reverse()",
    "if node == 8:\n    depth[node] = 0",
    "if node == 2:\n    near[3] = near.get(2, ())",
    "try:\n    total += depth[node + 1]\nexcept KeyError:\n    total -= 1",
    "out.append(near.get(node))",
]
FRONTIERS = ["list", "list", "set", "dict.fromkeys", "tuple", "sorted"]
AFTER = [
    "see(depth)",
    "see(seen)",
    "see((len(near), total, sorted(counts.items())))",
    "see(sum(len(repr(near.get(node))) for node in range(30)))",
    "see({node: node in near for node in {8, 0, 16, 3}})",
    "later = (node in near for node in starts)\nstarts.append(1)\nsee(list(later))",
    "it = (near.get(node) is None for node in starts)\nsee(next(it))\nstarts.pop()\nsee(list(it))",
]


def write(seed):
    r = random.Random(seed)
    start, add, reads = r.choice(GRAPHS)
    a, b = r.choice(ENDS)
    by_queue = r.random() < 0.5
    items = "queue" if by_queue else "frontier"
    push = f"{'queue' if by_queue else 'reached'}.append(other)"
    visit = r.choice(VISITS).format(push=push, far=r.choice(["0", "node + 1", "other - 1"]))
    steps = [f"for other in {r.choice(reads)}:\n{indent(visit)}"]
    for extra in r.sample(EXTRAS, r.choice([0, 0, 1, 1, 2])):
        steps.insert(r.randrange(len(steps) + 1), extra.replace("{items}", items))
    body = "\n".join(steps)
    if by_queue:
        walk = "queue = deque(starts)\nbox = [queue]\nwhile queue:\n"
        walk += indent("node = queue.popleft()\n" + body)
        walk += r.choice(["", "\nelse:\n    see('empty')"]) + "\nsee((list(queue), node))"
    else:
        level = f"frontier, reached = {r.choice(FRONTIERS)}(reached), []\nbox = [frontier]\n"
        level += f"for node in frontier:\n{indent(body)}\nsee(len(reached))"
        walk = f"reached = starts\nfor _ in range(4):\n{indent(level)}"
    job = f"""\
near, out, counts, total = {start}, [], Counter(), 0
for t in txns:
    {add.format(a=a, b=b)}
len(near)
starts = {r.sample(range(14), r.choice([1, 3, 9]))}
seen, depth = set(starts), dict.fromkeys(starts, 0)
try:
{indent(walk)}
except Exception as error:
    see(repr(error))
{chr(10).join(r.sample(AFTER, 3))}
return out""".replace(
        "see(", "out.append("
    )
    return f"from collections import Counter, defaultdict, deque\ndef job(txns):\n{indent(job)}\n"


def check(source, seed):
    """Asserts CPython's answer, and says whether the walk ran as passes with everything held."""
    rows = table(random.Random(seed).choice([30, 100]), seed // 500 % 50)
    harness.check(source, rows, seed=seed, cuts=[3, 20])
    run = harness.split(source, rows, threshold=0, native=True, piece_records=20)
    walked = any(each["source"] in ("queue", "frontier") for each in run.passes)
    return "as passes" if walked else "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
