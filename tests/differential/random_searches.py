"""Random searches of a held graph that cannot be split: by stacks, heaps and union-find.

random_searches.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
random_searches.py SEED                            prints and checks one
"""

import random
import sys

import harness
import soak
from random_collections import indent, table
from random_walks import ENDS

# The graph's start, how an edge from {a} to {b} is added, and how neighbours are read.
GRAPHS = [
    ("defaultdict(list)", "near[{a}].append({b})", ["near[node]", "near.get(node, [])"]),
    ("defaultdict(list)", "near[{a}].append({b})", ["near.pop(node, ())", "reversed(near[node])"]),
    ("defaultdict(set)", "near[{a}].add({b})", ["near[node]", "near[node] - seen"]),
    ("defaultdict(set)", "near[{a}].add({b})", ["near.get(node, ())", "sorted(near[node])"]),
    ("defaultdict(lambda: [1])", "near[{a}].append({b})", ["near[node]", "same[node]"]),
    ("{}", "near.setdefault({a}, {{}})[{b}] = t.small", ["near.get(node, {})", "near[node]"]),
    ("{}", "near[{a}] = ({b}, t.small)", ["near.get(node, ())", "same.get(node, (0,))[:1]"]),
]
# How the work list starts, gives a node and takes another.
ORDERS = [
    ("list({starts})", "node = todo.pop()", "todo.append(other)"),
    ("list({starts})", "node = todo.pop(0)", "todo.append(other)"),
    ("deque({starts})", "node = todo.pop()", "todo.appendleft(other)"),
    ("deque({starts})", "node = todo.popleft()", "todo.appendleft(other)"),
    ("deque({starts})", "node = todo.popleft()", "todo.append(other); total += len(todo)"),
    ("set({starts})", "node = todo.pop()", "todo.add(other)"),
    (
        "sorted((0, s) for s in {starts})",
        "cost, node = heapq.heappop(todo)",
        "heapq.heappush(todo, (cost + other % 3, other))",
    ),
    (
        "sorted((0.0, s, [s]) for s in {starts})",
        "cost, node, path = heapq.heappop(todo)\npaths[node] = path",
        "heapq.heappush(todo, (cost + other / 7, other, path + [other]))",
    ),
]
VISITS = [
    "if other not in seen:\n    seen.add(other)\n    {push}",
    "if other not in depth:\n    depth[other] = depth.get(node, 0) + 1\n    {push}",
    "counts[other] += 1\nif counts[other] == 1:\n    {push}",
    "a, b = find(depth, node), find(depth, other)\nif a != b:\n    depth[max(a, b)] = min(a, b)\n"
    "    {push}",
]
EXTRAS = [
    "if node % 5 == 2:\n    continue",
    "if len(seen) + len(depth) + len(counts) > 30:\n    break",
    "if node == 19:\n    return out, node",
    "1 // (node - 21)",
    "out.append(node)",
    "out.append(list(seen))",
    "out.append((len(todo), len(near)))",
    "total += node / 3",
    "total += 2**62",
    "print(node)",
    "paths[node] = near.get(node)",
    "paths[node] = held",
    "paths[node] = paths.get(node - 1, [node])",
    "box[0].append(node)",
    "box[1].add(node)",
    "held = near.get(node)",
    "if node == 8:\n    near.pop(3, None)",
    "if node in near and node % 4 == 0:\n    near[node].clear()",
    "if node % 7 == 3 and held:\n    held.clear()",
    "if node % 7 == 3:\n    near[node + 1] = near.get(node, ())",
    "out.append(near.get(node) is held)",
    "try:\n    total += depth[node + 1]\nexcept KeyError:\n    total -= 1",
    "if node == 6 and not paths:\n    counts, paths = Counter(), {0: 0}",
    "if node == 12:\n    paths[node] = float('nan')",
]
BEFORE = ["", "", "held = near.get(2)", "near.get(5)", "twin = dict(near)", "near.pop(1, None)"]
BEFORE += ["seen = {key for key in near if key % 4 == 0}"] * 2
AFTER = [
    "see(depth)",
    "see(seen)",
    "see(sorted(seen))",
    "see((list(near.keys() - seen), list(set(range(60)) - seen)))",
    "see(near)",
    "see((len(near), 30 in near, near.get(4)))",
    "see((total, counts))",
    "see((paths, held, box, twin))",
    "see([paths[key] is near.get(key) for key in paths if isinstance(paths[key], list)])",
    "see(node)",
    "see(list(todo))",
]
FIND = """\
def find(up, x):
    while up.get(x, x) < x:
        up[x] = min(up[x], up.get(up[x], up[x]))
        x = up[x]
    return x
"""


def search(r, reads):
    start, take, push = r.choice(ORDERS)
    steps = [f"for other in {r.choice(reads)}:\n{indent(r.choice(VISITS).format(push=push))}"]
    for extra in r.sample(EXTRAS, r.choice([0, 0, 1, 1, 2])):
        steps.insert(r.randrange(len(steps) + 1), extra)
    test = r.choice(["todo", "todo", "len(todo) > 0", "todo and total < 40"])
    loop = f"while {test}:\n" + indent("\n".join([take, *steps]))
    if start == "list({starts})" and r.random() < 0.5:
        return f"todo = [key for key in near if key in starts]\n{loop}"
    if r.random() < 0.55:
        return f"todo = {start.format(starts='starts')}\n{loop}"
    source = r.choice(["near", "near", "near.keys()", "list(starts)", "range(20)", "firsts()"])
    head = r.choice([f"for first in {source}:"] * 3 + ["for first, mine in near.items():"])
    skip = r.choice(["", "if first in seen:\n    continue\n", "if first == 9:\n    break\n"])
    turn = f"{skip}todo = {start.format(starts='[first]')}\n{loop}\nout.append(len(seen))"
    return f"{head}\n{indent(turn)}" + r.choice(["", "", "\nelse:\n    out.append('all')"])


def write(seed):
    r = random.Random(seed)
    start, add, reads = r.choice(GRAPHS)
    a, b = r.choice(ENDS)
    loop = search(r, reads)
    if r.random() < 0.3:
        loop = f"try:\n{indent(loop)}\nexcept Exception as error:\n    out.append(repr(error))"
    firsts = "def firsts():\n    for key in near:\n        if key % 3:\n            yield key"
    job = f"""\
near, out, counts, total = {start}, [], Counter(), 0
for t in txns:
    {add.format(a=a, b=b)}
len(near)
{"same = near" if "same" in loop else ""}
{firsts if "firsts" in loop else ""}
starts = {r.sample(range(14), r.choice([1, 3, 9]))}
seen, depth, paths, held, twin, todo, node = set(), {{}}, {{}}, None, None, [], None
box = {r.choice(["[[], set()]", "[[], set()]", "[out, seen]"])}
{r.choice(BEFORE)}
{loop}
{chr(10).join(r.sample(AFTER, r.choice([1, 2, 3])))}
return out""".replace(
        "see(", "out.append("
    )
    imports = "import heapq\nfrom collections import Counter, defaultdict, deque\n"
    return f"{imports}{FIND}def job(txns):\n{indent(job)}\n"


def check(source, seed):
    """Asserts CPython's answer, and says whether native code ran the search."""
    rows = table(random.Random(seed).choice([30, 100]), seed // 500 % 50)
    harness.check(source, rows, seed=seed, cuts=[20])
    run = harness.split(source, rows, threshold=0, native=True, piece_records=20)
    natively = any("alone in native code" in note for note in run.collections)
    return "natively" if natively else "in CPython"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
