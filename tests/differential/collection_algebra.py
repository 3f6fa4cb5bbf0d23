"""What random_collections.py builds, and what it then does with it.

In a template, {c} is a collection and {d} another of its shape, {k} a key, {v} a value, {n} a small
number, and {key} and {value} are those of the record `t`.
"""

# By the kind of key: its expressions on a record, and some literals.
KEYS = dict(
    int=(["t.k"] * 4 + ["t.other", "t.small", "t.seq // 3", "t.seq"], "0 1 2 3 5 8 11 -1 40"),
    str=(["t.tag", "str(t.other)", "t.tag + str(t.k)"], "'a' 'b' '' '3' 'a1' 'zz'"),
    pair=(["(t.k, t.other)", "(t.small, t.k)", "(t.other, t.flag)"], "(0,1) (1,0) (2,3) (9,9)"),
    mixed=(["(t.k if t.flag else t.k / 1)", "(t.flag or t.other)"], "0 1 1.0 True 2.0 3 7.5"),
    # These collide in a set's table, so its order shows its history.
    sparse=(["t.seq * 8", "t.big", "t.other * 64 - t.small", "t.x"], "0 8 64 -1 7 2**53+1 2.5"),
    odd=(
        ["t.price", "t.at", "t.blob", "(t.x * 0 if t.flag else 1)", "Edge(t.k, t.flag)"]
        + ["t.big * t.big", "t.tag * 300", "(t.tag,) * t.k", "frozenset([t.small])", "t.at.date()"],
        "0 -0.0 b'' () '' (0,False) Decimal('0.0')",
    ),
)

ODD_KEYS = [
    "1.0",
    "True",
    "None",
    "'a'",
    "2**70",
    "[]",
    "(1, 2)",
    "Decimal(2)",
    "float('nan')",
]

NESTED = ["Edge(t.tag, (t.k, t.at))", "(t.small, (t.price, t.k))", "(t.seq % 7, t)", "Edge(t.k, t)"]
# By the kind of value: the same.
VALUES = dict(
    int=(["t.small", "t.other", "t.seq", "1"], "0 1 7"),
    float=(["t.x", "t.x / 3", "abs(t.x) * 1e-3"], "0.0 2.5 -1e9"),
    tuple=(["(t.x, t.other)", "(t.small, t.tag)", "Edge(t.other, t.x)"] + NESTED, "(0,0) (1,1)"),
    record=(["t"], "None"),
    wild=(
        ["t.wild", "t.big", "t.maybe", "t.price", "t.at", "t.tag + chr(t.k)", "t.blob", "t.flag"]
        + ["(t.big if t.flag else float(t.big))", "t.x * 0", "(t.small,) * (t.k % 3)", "t.big**2"]
        + ["(t.small, t.maybe)", "(t.small or 0.0)", "(t.tag, t.wild)", "t.note"],
        "0 -0.0 None 'a' 2**63",
    ),
    row=(
        ["[t.other, t.small]", "[t.other] * t.k", "shared", "[t.k, shared][t.flag:]"],
        "[] shared",
    ),
    list=(["t.other", "t.other", "t.small"], "[] [1] [3,2]"),
    floats=(["t.x"], "[] [0.5]"),
    set=(["t.other", "t.small"], "set() {1} {2,9}"),
    dict=(["t.other", "t.small"], "{} {1:2}"),
    nested=(["t.other", "t.x", "t"], "{} {1:[2]}"),
    card=(["t.other", "t.small"], "[0,0,set()] {'n':set(),'s':1}"),
)
NUMBERS = ("int", "float")
FLAT = (*NUMBERS, "tuple", "wild", "row")  # Placed whole, and not built up.

# The kinds of value, the collection's start, and the loop's statement.
SUMS = [
    ("{{}}", "{c}[{key}] = {c}.get({key}, 0) + {value}"),
    ("Counter()", "{c}[{key}] += {value}"),
    ("defaultdict(int)", "{c}[{key}] += {value}"),
    ("defaultdict(lambda: 10)", "{c}[{key}] -= {value}"),
    ("{{}}", "if {key} in {c}:\n    {c}[{key}] += {value}\nelse:\n    {c}[{key}] = {value}"),
    ("{{}}", "{c}[{key}] = max({c}.get({key}, 0), {value})"),
    ("{{}}", "{c}[{key}] = {c}.get({key}, 1) // 2 + {value}"),
    ("{{}}", "if {c}.get({key}, 0) > 4:\n    del {c}[{key}]\nelse:\n    {c}[{key}] = {value}"),
    ("{{1: 5, 'old': 1}}", "{c}[{key}] = {c}.get({key}, 0) + {value}"),
]
PLACEMENTS = [
    ("{{}}", "{c}[{key}] = {value}"),
    ("{{}}", "{c}.setdefault({key}, {value})"),
    ("{{}}", "if t.flag:\n    {c}.pop({key}, None)\nelse:\n    {c}[{key}] = {value}"),
]
APPENDS = [
    ("defaultdict(list)", "{c}[{key}].append({value})"),
    ("{{}}", "{c}.setdefault({key}, []).append({value})"),
    ("{{}}", "if {key} not in {c}:\n    {c}[{key}] = []\n{c}[{key}].append({value})"),
    ("{{}}", "{c}[{key}] = {c}.get({key}, [])[-1:] + [{value}]"),
    ("defaultdict(list)", "if len({c}[{key}]) < 2:\n    {c}[{key}].append({value})"),
]
CARD = "{{c}}[{{key}}][{0}] += 1\n{{c}}[{{key}}][{1}].add({{value}})"
DICTS = dict(
    int=SUMS + PLACEMENTS,
    float=SUMS + PLACEMENTS,
    tuple=PLACEMENTS,
    record=PLACEMENTS,
    wild=PLACEMENTS,
    row=PLACEMENTS,
    list=APPENDS,
    floats=APPENDS,
    set=[
        ("defaultdict(set)", "{c}[{key}].add({value})"),
        ("{{}}", "{c}.setdefault({key}, set()).add({value})"),
    ],
    dict=[
        ("defaultdict(Counter)", "{c}[{key}][{value}] += 1"),
        ("defaultdict(dict)", "{c}[{key}][{value}] = t.x"),
        ("defaultdict(lambda: defaultdict(float))", "{c}[{key}][{value}] += t.x"),
        ("{{}}", "{c}.setdefault({key}, Counter())[{value}] -= t.small"),
        ("defaultdict(dict)", "{c}[{key}][{value}] = max({c}[{key}].get({value}, 0), t.seq)"),
        ("{{}}", "if t.flag and {key} not in {c}:\n    {c}[{key}] = {{}}\n{c}[{key}][{value}] = 1"),
    ],
    nested=[
        ("defaultdict(lambda: defaultdict(list))", "{c}[{key}][t.flag].append({value})"),
        ("{{}}", "{c}.setdefault({key}, {{}}).setdefault(t.small % 3, []).append({value})"),
        ("defaultdict(dict)", "{c}[{key}].setdefault(t.flag, []).append({value})"),
        ("defaultdict(lambda: defaultdict(list))", "{c}[{key}][t.seq // 2].append({value})"),
    ],
    card=[
        ("defaultdict(lambda: {{'n': 0, 's': set()}})", CARD.format("'n'", "'s'")),
        ("defaultdict(lambda: [0, 0, set()])", CARD.format(0, 2)),
        ("defaultdict(lambda: [0, set(), 0])", CARD.format(2, 1)),
    ],
)
SETS = [
    ("set()", "{c}.add({key})"),
    ("set()", "if {key} not in {c}:\n    {c}.add({key})"),
    ("set()", "({c}.discard if t.flag else {c}.add)({key})"),
    ("set()", "if {key} in {c}:\n    {c}.remove({key})\nelse:\n    {c}.add({key})"),
]
LISTS = [("[]", "{c}.append({value})"), ("[]", "{c} += [{value}, {value}]")]

# Whole expressions, in which {over} is `for t in txns` and perhaps a condition.
GATHERED = dict(
    dict=["{{{key}: {value} {over}}}", "dict(({key}, {value}) {over})"],
    set=["{{{key} {over}}}", "set({key} {over})"],
    list=["[{value} {over}]", "list({value} {over})", "sorted({value} {over})"],
)

# Statements that leave a collection remote if it can be. `see` adds to the job's answer.
BY_KEY = dict(
    dict=[
        "see({c}[{k}])",
        "see({c}.get({k}))",
        "see({c}.get({k}, {v}))",
        "see({k} in {c})",
        "see([{c}.get(i) for i in range(-1, 14)])",
        "see([i for i in (0, 1, 2, 'a') if i not in {c}])",
        "{c}[{k}] = {v}",
        "see({c}.setdefault({k}, {v}))",
        "see({c}.get({k}) is {c}.get({k}))",
        "see(sorted([0, 1, 2], key={c}.get))",
    ],
    set=[
        "see({k} in {c})",
        "{c}.add({k})",
        "{c}.discard({k})",
        "see([i in {c} for i in range(9)])",
    ],
    list=["see({c}[{n}])", "see({c}[-{n}])", "see({c}[len({c}) // 2])", "{c}[{n}] = {v}"],
)
BY_VALUE = dict(
    int=["{c}[{k}] += 1"],
    float=["{c}[{k}] *= 2"],
    list=["{c}[{k}].append(4)", "{c}[{k}].sort()", "see(walk({c}, {k}))", "see(dive({c}, {k}, []))"]
    + ["row = {c}[{k}]\nrow.clear()\nsee({c}[{k}])", "{c}[{k}] = {c}[{k}]", "see(len({c}[{k}]))"],
    floats=["see(sorted({c}[{k}])[:{n}])", "see(sum({c}[{k}]))", "{c}[{k}] += [1.5]"],
    set=["{c}[{k}].add(4)", "see(list({c}[{k}]))", "see(walk({c}, {k}))"],
    dict=["{c}[{k}][1] = 0", "see(walk({c}, {k}))"],
    row=[
        "{c}[{k}].append(4)",
        "shared.append(1)",
        "see({c}[{k}] is {d}[{k}])",
        "shared = {c}[{k}]",
    ],
    wild=["see([{c}[{k}]] == [{d}[{k}]])"],
    record=["see({c}[{k}].note)", "see({c}[{k}] is txns[0])"],
)

ANY_KIND = [
    "see(len({c}))",
    "see(bool({c}))",
    "if {c}:\n    see(1)",
    "see(list({c}))",
    "see(sorted({c}))",
    "see(sorted({c}, reverse=True)[:{n}])",
    "see(max({c}))",
    "see(min({c}, default=None))",
    "see(heapq.nsmallest({n}, {c}))",
    "see(next(iter({c})))",
    "see(list(itertools.islice({c}, {n})))",
    "see([(i, x) for i, x in enumerate({c}) if i % 5 == 0])",
    "see(sum(1 for x in {c} if x == {k}))",
    "see(any(x == {k} for x in {c}))",
    "see(Counter(repr(x)[0] for x in {c}))",
    "for x in {c}:\n    if x == {k}:\n        break\n    see(x)\nelse:\n    see('end')",
    "x = None\nfor x in {c}:\n    pass\nsee(x)",
    "it = iter({c})\nsee(next(it, 0))\nsee(list(it))",
    "see(sum(1 for x in {c} for y in {d} if x == y))",
    "see(list(zip({c}, {d})))",
    "see({c} == {d})",
    "see({c} is {d})",
    "see({c} == {c}.copy())",
    "see(repr({c}).split(' at 0x')[0])",
    "see(f'{{{c}}}'.split('>')[-1])",
    "see(type({c}).__name__)",
    "see(isinstance({c}, (dict, list)))",
    "see([*{c}][:3])",
    "a, *rest = {c}\nsee((a, len(rest)))",
    "see(copy.deepcopy({c}))",
    "see(size({c}))",
    "see(size(thing={c}))",
    "see((lambda: len({c}))())",
    "see(Box({c}).size())",
    "see(Box({c}))",
    "see(same({c}) is {c})",
    "see(len({c} or {d}))",
    "see([len(x) for x in ({c}, {d})])",
    "match {c}:\n    case [a, *_]:\n        see(a)\n    case {{1: a}}:\n        see(a)",
    "see(sum(1 for t in txns if {key} in {c}))",
    "see(sum(len({c}) for t in txns))",
    "see([list({c})[t.k:t.k + 2] for t in txns if t.flag])",
    "see([(x in {d}, {k} in {d}) for x in {c} for _ in range(2)])",
    "see({c})",
    "{c}.clear()",
    "{c} //= 2",
    "{c} *= 2",
]
WHOLE = dict(
    dict=[
        "see(list({c}.items()))",
        "see(list({c}.values())[:{n}])",
        "see(list(reversed({c}))[:{n}])",
        "see(sorted({c}.items())[:{n}])",
        "see(len({c}.keys() & {d}.keys()))",
        "see(list({c}.keys() - {d}.keys()))",
        "see({k} in {c}.keys())",
        "see({v} in {c}.values())",
        "see(max({c}.items(), key=lambda e: e[1]))",
        "see(heapq.nlargest({n}, {c}.items(), key=lambda e: e[1]))",
        "see(sorted({c}, key={c}.get)[:{n}])",
        "see(min({c}, key=lambda k: {c}[k]))",
        "see([(k, v, {d}.get(k)) for k, v in {c}.items() if k in {d}])",
        "see([{c}.get({key}) for t in txns if t.flag])",
        "see([{c}[{key}] for t in txns if t.seq % 9 == 0])",
        "see([{c}.get({c}.get({key}, 1) and t.other) for t in txns if t.flag])",
        "see([len(repr({d}.get(j))) for k in {c} for j in (k, {k}, 2)])",
        "view = {c}.items()\n{c}[{k}] = {v}\nsee(list(view))",
        "del {c}[{k}]",
        "see({c}.pop({k}))",
        "see({c}.pop({k}, None))",
        "{c}.pop({k}, None)\n{c}[{k}] = {v}",
        "see({c}.popitem())",
        "{c}.update({d})",
        "mine = {{{k}: {v}}}\nmine.update({c})\nsee(mine)",
        "mine = Counter({{{k}: 2}})\nother = mine\nmine.update({c})\nsee(other)",
        "mine = {{{k}: {v}}}\n{c}.update(mine)",
        "{c} |= {{{k}: {v}}}",
        "for k in list({c}):\n    if k != {k} and len(repr(k)) % 2:\n        del {c}[k]",
        "for k in {c}:\n    {c}[k] = {v}",
        "for k in {c}:\n    {c}[{k}] = {v}",
        "for k in {d}:\n    {c}.pop(k, None)",
        "for t in txns:\n    if t.small > 5:\n        {c}.pop({key}, None)",
        "for t in txns:\n    if {key} not in {c}:\n        see(t.seq)\n        {c}[{key}] = {v}",
    ],
    set=[
        "see({c} <= {d})",
        "see({c}.isdisjoint({d}))",
        "see({c}.issuperset([{k}]))",
        "see(len({c} & {d}))",
        "see({c}.pop())",
        "{c}.remove({k})",
        "{c} |= {d}",
        "{c} -= {d}",
        "{c} &= {{{k}, {k}}}",
        "{c}.update({d})",
        "{c} -= {{{k}, {k}}}",
        "mine = {{{k}, {k}}}\nmine.update({c})\nsee(list(mine))",
        "mine = {{{k}}}\n{c}.update(mine)\nmine.add(8)",
        "mine = set(range(0, 99, 4))\nmine &= {c}\nsee(list(mine))",
        "see(list({c} | {d}))\n{c} |= {d}\nsee([x for x in {c}])\n{c} -= {d}",
        "for t in txns:\n    if {key} not in {c}:\n        see(t.seq)\n        {c}.add({key})",
    ],
    list=[
        "see({c}[:{n}])",
        "see({c}[-{n}:])",
        "see({c}[::7])",
        "see({c}[::-1][:{n}])",
        "see({c}.count({v}))",
        "see({c}.index({v}))",
        "see({v} in {c})",
        "see(sorted({c})[len({c}) * 9 // 10])",
        "see(sum(1 for a, b in zip({c}, {c}[1:]) if a == b))",
        "see([(k, len(list(g))) for k, g in itertools.groupby({c})])",
        "see(bisect.bisect({c}, {v}))",
        "see([bisect.bisect_left({c}, x, {n}) for x in ({v}, {v})])",
        "see([x for x in reversed({c})])",
        "see(sum(i for i, x in enumerate(reversed({c})) if x == {v}))",
        "for x in reversed({c}):\n    see(x)\n    {c}[0] = {v}",
        "see([x for x, y in zip({c}, {d}) if x != y])",
        "see(list(zip({c}[{n}:], {d}, {c}[::-1])))",
        "for x, y in zip({c}, {d}):\n    if len({c}) < 80:\n        {c}.append(y)",
        "see([x for i, x in zip(range({n}, 99, 2), {c}) if i % 3])",
        "mine = {{{k}}}\nmine.update({c})\nsee(len(mine))",
        "see({c} < {d})",
        "{c}.sort()",
        "{c}.sort(key=repr, reverse=True)",
        "{c}.reverse()",
        "{c}.append({v})",
        "see([{c}[t.small] for t in txns if t.flag])",
        "{c}.extend({d})",
        "mine = []\nmine.extend({c})\nmine.extend({d})\nsee(mine)",
        "mine = []\nother = mine\nmine.extend({c})\nsee(other)",
        "see({c}.pop())",
        "del {c}[:{n}]",
        "for i in range(len({c})):\n    {c}[i] = {c}[i - 1]",
        "for x in {c}:\n    {c}.pop()",
        "for t in txns:\n    if t.flag:\n        {c}.append({value})",
    ],
)
# Of a dict's or a list's numbers, which are {all}.
OF_NUMBERS = [
    "see(sum({all}))",
    "see(math.fsum({all}))",
    "see(max({all}))",
    "see(statistics.mean({all}))",
    "see(statistics.median({all}))",
    "see(statistics.quantiles({all}, n=4))",
    "see(sorted({all}, reverse=True)[{n}])",
    "see(len(set({all})))",
    "see(Counter({all}).most_common({n}))",
    "total = 0\nfor x in {all}:\n    total = total / 2 + x\nsee(total)",
]
# Of a dict's or a list's lists.
OF_LISTS = [
    "for v in {all}:\n    v.append(len(v))",
    "for v in {all}:\n    if len(v) > 2:\n        break\n    v.append(0)",
    "for v in {all}:\n    v.append(1 // (len(v) - 3))",
    "for v in {all}:\n    shared = v",
    "see([v for v in {all} if len(v) == 2])",
    "see([(v, v) for v in {all}][:2])",
    "max({all}, key=len).clear()",
    "sorted({all}, key=len)[0].append(9)",
    "next(iter({all})).append(9)",
    "see(sum(map(len, {all})))",
    "see(sum(1 for v in {all} if v is shared))",
    "{c}[1].append(5)",
    "{c}[0] = {d}[1]",
    "for t in txns:\n    if t.k < 3:\n        {c}[t.k].append(t.seq)",
    "for t in txns:\n    if t.seq % 20 == 0:\n        see({c}[t.k])",
]
WHOLE_BY_VALUE = dict(
    int=[
        "see({c}.most_common({n}))",
        "see({c}.total())",
        "see({c} + {d})",
        "see({c} - {d})",
        "see(Counter({{{k}: -2}}) + {c})",
        "mine = Counter({{{k}: 2}})\nmine.update({c})\nsee(mine)",
        "see(sum({c}[{key}] for t in txns))",
        "for t in txns:\n    {c}[{key}] = {c}.get({key}, 0) + 1",
        "for k, v in {d}.items():\n    {c}[k] = {c}.get(k, 0) + v",
    ],
    float=[
        "see(sum(t.x / ({c}[{key}] or 1) for t in txns))",
        "for k in {c}:\n    {c}[k] /= 3",
        "for t in txns:\n  if t.x > {c}.get({key}, 0):\n    {c}[{key}] = t.x\n    see(t.k)",
    ],
    list=[
        "see(sum(len(v) for v in {c}.values()))",
        "see([x for v in {c}.values() for x in v][:20])",
        "see([bisect.bisect(v, -{n}, key=lambda x: -x) for v in {c}.values()])",
        "see([bisect.bisect_left({d}.get(k, ()), 3, 1, {n}, key=abs) for k in {c}])",
        "for v in {c}.values():\n    v.sort()",
        "for k, v in {c}.items():\n    v.append(k)",
        "for t in txns:\n    {c}.setdefault({key}, []).append(t.seq)",
        "rows = list({c}.values())\nrows[0].append(1)",
    ],
    floats=[
        "for k, v in {c}.items():\n    v.sort()\n    see(v[len(v) // 2])",
        "see({{k: statistics.median(v) for k, v in sorted({c}.items())}})",
        "see([(max(v), sum(v), v[0]) for v in {c}.values()])",
    ],
    set=[
        "see([k for k, v in {c}.items() if len(v) > 2])",
        "see([list(v) for v in {c}.values()])",
        "see([x for v in {c}.values() for j in v for x in v & {d}.get(j, v)])",
        "see([x for t in txns if t.flag for j in {c}.get(t.k, ()) for x in {c}.get(j, ())])",
        "see(sum(1 for t in txns if t.small in {c}.get({key}, ())))",
    ],
    dict=[
        "see([(k, j, x) for k, v in {c}.items() for j, x in v.items()][:20])",
        "for k, v in {c}.items():\n    v[k] = len(v)\n    see(max(v.values()))",
    ],
    nested=[
        "see({{k: {{j: len(x) for j, x in v.items()}} for k, v in {c}.items()}})",
        "for v in {c}.values():\n    for j, x in sorted(v.items()):\n        see(x[-2:])",
        "for k in {c}:\n    for j in {c}[k]:\n        {c}[k][j].append(j)",
        "see([(len(v), list(v), v.get(1), v[0]) for v in {c}.values()])",
    ],
    card=[
        f"kept = [(k, v[{part}]) for k, v in {{c}}.items()]\nsee(kept)\n{change}"
        for part in ("'n'", "'s'", 0, 1, 2, -1)
        for change in ("", "kept[0][1].add(99)", "for _, x in kept:\n    x.add(99)")
    ],
    record=["see([t.seq for t in {c}.values() if t.flag])"],
)

# By the kind of {c}: an expression, the result's kind, and its keys' and values' if they change.
DERIVED = dict(
    dict=[
        ("{c}", "dict"),
        ("same({c})", "dict"),
        ("{c}.copy()", "dict"),
        ("dict({c})", "dict"),
        ("{{**{c}, **{d}}}", "dict"),
        ("{c} | {d}", "dict"),
        ("dict(sorted({c}.items(), key=lambda e: repr(e[1])))", "dict"),
        ("{{k: v for k, v in {c}.items() if k != {k}}}", "dict"),
        ("{{k: {d}.get(k, {v}) for k in {c}}}", "dict"),
        ("{{k: {c}[k] for k in {d} if k in {c}}}", "dict"),
        ("{{k: len(repr(v)) for k, v in {c}.items()}}", "dict", None, "int"),
        ("{{len(repr(k)): v for k, v in {c}.items()}}", "dict", "int", None),
        ("{{k: {c}.get(1, {v}) for k in {c}}}", "dict"),
        ("{{k: [v, 0] for k, v in {c}.items()}}", "dict", None, "row"),
        ("dict.fromkeys({c}, shared)", "dict", None, "row"),
        ("Counter({c})", "dict"),
        ("dict.fromkeys({c}, 0.5)", "dict", None, "float"),
        ("set({c})", "set"),
        ("{c}.keys() | {d}.keys()", "set"),
        ("list({c}.values())", "list"),
        ("sorted({c}.values())", "list"),
    ],
    set=[(f"{{c}} {sign} {{d}}", "set") for sign in "|&-^"]
    + [
        ("{c}", "set"),
        ("{c}.copy()", "set"),
        ("{c}.union({d})", "set"),
        ("{c}.intersection([{k}, {k}])", "set"),
        ("{{{k}}} | {c}", "set"),
        ("{c} - {{{k}, {k}}}", "set"),
        ("{c} & set(range(99))", "set"),
        ("{{x for x in {c} if x not in {d}}}", "set"),
        ("{{x: 1 for x in {c}}}", "dict", None, "int"),
        ("sorted(len(repr(x)) for x in {c})", "list", None, "int"),
    ],
    list=[
        ("{c}", "list"),
        ("{c}[:]", "list"),
        ("{c}[-{n}::-1]", "list"),
        ("{c}[{n}:]", "list"),
        ("{c} + {d}", "list"),
        ("sorted({c})", "list"),
        ("sorted({c}, key=lambda x: len(repr(x)), reverse=True)", "list"),
        ("[x for x in {c} if x != {v}]", "list"),
        ("[x for x in {c} for _ in range(2)]", "list"),
        ("sorted({c}, reverse=True)[1:]", "list"),
        ("dict(enumerate({c}))", "dict", "int", None),
    ],
)
