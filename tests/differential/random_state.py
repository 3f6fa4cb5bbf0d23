"""Random pieces of loop state. Each function is given the expressions and a variable's name, and
returns what sets the state up, what the loop does with it, and numeric reads of it."""

import dataclasses

KINDS = []


@dataclasses.dataclass
class State:
    setup: str
    body: str
    reads: tuple = ()
    result: str = None  # The variable itself, by default.


def kind(weight):
    def register(function):
        KINDS.extend([function] * weight)
        return function

    return register


def start(e):
    return e.pick("0", "0", "0.0", "5", "0.5", "-0.0" if e.wild() else "0")


@kind(3)
def total(e, v):
    x = e.addend()
    body = e.pick(
        f"{v} += {x}",
        f"{v} = {v} + {x}",
        f"{v} = {x} + {v}",
        f"{v} -= {x}",
        f"{v} = add({v}, {x})",
        f"if {e.condition()}:\n    {v} += {x}\nelse:\n    {v} -= {e.number()}",
        f"{v} += {x}\n{v} += {e.number()}",
        f"{v} = {v} + {x} + {e.number()}",
        f"{v} = {x} - {v}",
        f"{v} *= {e.pick('-1', '1.01', 't.flag or 2')}",
        f"{v} |= {e.integer()}",
    )
    return State(f"{v} = {'0' if 'price' in x or '|' in body else start(e)}", body, (v,))


@kind(5)
def grouped_total(e, v):
    k, x = e.key(), e.addend()
    s = "0" if "price" in x else start(e)
    plain = e.pick("{}", "{}", "{}", "{1: 10, 'a': 2}", "OrderedDict()")
    setup, body = e.pick(
        (plain, f"{v}[{k}] = {v}.get({k}, {s}) + {x}"),
        (plain, f"if {k} not in {v}:\n    {v}[{k}] = {s}\n{v}[{k}] += {x}"),
        (plain, f"if {k} in {v}:\n    {v}[{k}] += {x}\nelse:\n    {v}[{k}] = {x}"),
        (plain, f"if {k} in {v}:\n    {v}[{k}] += {x}\nelse:\n    {v}[{k}] = {e.number()}"),
        (plain, f"try:\n    {v}[{k}] += {x}\nexcept KeyError:\n    {v}[{k}] = {x}"),
        (plain, f"{v}.setdefault({k}, {s})\n{v}[{k}] -= {x}"),
        (plain, f"bump({v}, {k}, {x})"),
        (plain, f"{v}[{k}] = ({v}.get({k}) or 0) + {x}"),
        ("Counter()", f"{v}[{k}] += {x}"),
        ("Counter()", f"{v}.update([{k}, {e.key()}])"),
        ("defaultdict(int)", f"{v}[{k}] += {x}\n{v}[{e.key()}] -= {x}"),
        (f"defaultdict(lambda: {s})", f"{v}[{k}] += {x}"),
        ("defaultdict(int)", f"{v}[{k}]\nif {e.condition()}:\n    {v}[{e.key()}] += {x}"),
        ("Counter()", f"{v}[{k}] += {x}\nif {e.condition()}:\n    del {v}[{e.pick(k, e.key())}]"),
        ("Counter()", f"if {e.condition()}:\n    {v}[{k}] = 0\nelse:\n    {v}[{k}] += {x}"),
    )
    return State(f"{v} = {setup}", body, (f"{v}.get({k}, 0)", f"len({v})"))


@kind(2)
def bins(e, v):
    index = e.pick("t.small", f"{e.integer()} % 8", "min(int(abs(t.x) / 9), 7)", e.integer(1))
    return State(f"{v} = [{start(e)}] * 8", f"{v}[{index}] += {e.number()}", (f"{v}[0]",))


@kind(4)
def nested(e, v):
    k, j, x = e.key(), e.key(), e.number()
    setup, body = e.pick(
        ("defaultdict(Counter)", f"{v}[{k}][{j}] += {x}"),
        ("defaultdict(lambda: defaultdict(float))", f"{v}[{k}][{j}] += {x}"),
        ("{}", f"inner = {v}.setdefault({k}, {{}})\ninner[{j}] = inner.get({j}, 0) + {x}"),
        ("defaultdict(list)", f"{v}[{k}].append({e.item()})"),
        ("{}", f"{v}.setdefault({k}, set()).add({j})"),
        ("defaultdict(lambda: [0, 0.0])", f"pair = {v}[{k}]\npair[0] += 1\npair[1] += {x}"),
        ("{}", f"c, s = {v}.get({k}, (0, 0))\n{v}[{k}] = (c + 1, s + {x})"),
        (
            "{}",
            f"if {k} not in {v}:\n    {v}[{k}] = {{'n': 0, 'top': {x}, 'first': t.seq}}\n"
            f"entry = {v}[{k}]\nentry['n'] += 1\nentry['top'] = max(entry['top'], {x})\n"
            f"if {e.condition()}:\n    entry['last'] = {e.item()}",
        ),
        ("defaultdict(Stats)", f"{v}[{k}].see({x})"),
        ("Stats()", f"{v}.see({x})"),
        ("{'n': 0, 'rows': []}", f"{v}['n'] += 1\n{v}['rows'].append({e.item()})"),
        ("dict.fromkeys(range(-3, 8), [])", f"{v}[t.small].append(t.seq)"),
        ("{}", f"row = [t.seq]\n{v}[{k}] = row\n{v}[{j}] = row\nrow.append({x})"),
        ("defaultdict(lambda: deque(maxlen=2))", f"{v}[{k}].append({x})"),
    )
    return State(f"{v} = {setup}", body)


@kind(4)
def best(e, v):
    k, r, x, op = e.key(), e.rank(), e.number(), e.pick("<", ">", "<=", ">=")
    choose = e.pick("min", "max")
    setup, body = e.pick(
        (start(e), f"{v} = {choose}({v}, {x})"),
        ("math.inf", f"{v} = {choose}({x}, {v})"),
        ("None", f"if {v} is None or {r} {op} {v}:\n    {v} = {r}"),
        (f"{v}_at = 0", f"if {x} {op} {v}:\n    {v} = {x}\n    {v}_at = {e.item()}"),
        ("None", f"if {v} is None or t.x {op} {v}.x:\n    {v} = t"),
        ("{}", f"if {k} not in {v} or {r} {op} {v}[{k}][0]:\n    {v}[{k}] = ({r}, t.seq)"),
        ("{}", f"{v}[{k}] = {choose}({v}.get({k}, {x}), {x})"),
        ("defaultdict(int)", f"if {x} {op} {v}[{k}]:\n    {v}[{k}] = {x}"),
        ("0", f"if {x} {op} {v}:\n    {v} = {e.number()}"),
    )
    return State(f"{v} = {setup}", body, result=f"({v}, {v}_at)" if "_at" in body else None)


@kind(3)
def heap(e, v):
    r, size = e.rank(), e.pick("3", "n", "1")
    h = e.pick(v, v, f"{v}[{e.key()}]")
    push = f"if len({h}) < {size}:\n    heapq.heappush({h}, {r})\n"
    body = e.pick(
        push + f"elif {r} > {h}[0]:\n    heapq.heapreplace({h}, {r})",
        push + f"else:\n    heapq.heappushpop({h}, {r})",
        f"heapq.heappush({h}, {r})\nif len({h}) > {size}:\n    heapq.heappop({h})",
        f"if len({h}) < {size}:\n    heapq.heappush({h}, (t.small, t.seq))\n"
        f"elif t.small > {h}[0][0]:\n    heapq.heapreplace({h}, (t.small, t.seq))",
    )
    if h != v:
        return State(f"{v} = defaultdict(list)", body)
    return State(f"{v} = []", body, result=e.pick(v, f"sorted({v})"))


@kind(4)
def collection(e, v):
    k, item = e.key(), e.item()
    setup, body, result = e.pick(
        ("[]", f"{v}.append({item})", v),
        ("[]", f"{v} += [{item}]", v),
        ("[]", f"if len({v}) < n:\n    {v}.append({item})", v),
        ("deque(maxlen=3)", f"{v}.append({item})", v),
        ("set()", f"{v}.add({k})", v),
        ("set()", f"{v}.add({e.pick('t.big', 't.tag', 't.seq * 8')})", f"list({v})"),
        ("set()", f"if {e.condition()}:\n    {v}.add({k})\nelse:\n    {v}.discard({k})", v),
        ("{}", f"{v}[{k}] = {item}", v),
        ("{}", f"{v}.setdefault({k}, {item})", v),
        ("{}", f"{v}.pop({k}, None)\n{v}[{k}] = t.seq", v),
        ("''", f"{v} += t.tag", v),
        (
            f"set()\n{v}_new = []",
            f"if {k} not in {v}:\n    {v}.add({k})\n    {v}_new.append({item})",
            f"{v}_new",
        ),
    )
    return State(f"{v} = {setup}", body, (f"len({v})",), result)


@kind(2)
def scalar(e, v):
    setup, body = e.pick(
        ("None", f"{v} = {e.item()}"),
        ("None", f"if {v} is None:\n    {v} = {e.item()}"),
        ("False", f"{v} = {v} or {e.condition()}"),
        ("True", f"if {e.condition()}:\n    {v} = False"),
        ("False", f"{v} = not {v}"),
    )
    return State(f"{v} = {setup}", body)


@kind(5)
def keyed(e, v):
    k, x = e.pick("t.k", "t.k", "t.k", "(t.k, t.flag)", e.key()), e.number()
    out = e.pick(f"{v}_out.append((t.seq, seen))", f"{v}_out.append(t.k)")
    setup, body = e.pick(
        (e.pick("{}", "{0: 4, 3: 1.5, 99: 0}"), f"seen = {v}.get({k}, 0)\n{v}[{k}] = {x}"),
        ("{}", f"seen = {v}.get({k}, {x})\n{v}[{k}] = 0.5 * seen + 0.5 * {x}"),
        ("Counter()", f"{v}[{k}] += 1\nseen = {v}[{k}]"),
        ("defaultdict(float)", f"{v}[{k}] += {x}\nseen = {v}[{k}]"),
        ("{}", f"seen = {v}.pop({k}, 0)\nif {e.condition()}:\n    {v}[{k}] = seen + 1"),
        (
            "defaultdict(deque)",
            f"q = {v}[{k}]\nq.append(t.seq)\nwhile q[0] < t.seq - 12:\n    q.popleft()\n"
            "seen = len(q)",
        ),
        ("defaultdict(set)", f"{v}[{k}].add({e.key()})\nseen = len({v}[{k}])"),
        ("defaultdict(list)", f"{v}[{k}].append({x})\nseen = sum({v}[{k}][-3:])"),
        ("defaultdict(Stats)", f"{v}[{k}].see({x})\nseen = {v}[{k}].mean"),
        ("{}", f"seen = t.x - {v}[{k}].x if {k} in {v} else 0\n{v}[{k}] = t"),
    )
    return State(
        f"{v} = {setup}\n{v}_out = []",
        f"{body}\nif seen > {e.pick('1', '2', 'rate')}:\n    {out}",
        result=e.pick(f"{v}_out", f"({v}, {v}_out)"),
    )


@kind(5)
def carried(e, v):
    x, c = e.number(), e.condition()
    setup, body = e.pick(
        ("0", f"{v} = {v} + 1 if {c} else 0\nseen = {v}"),
        ("None", f"seen = 0 if {v} is None else t.x - {v}.x\n{v} = t"),
        ("None", f"seen = {v} != t.k\n{v} = t.k"),
        ("0.0", f"{v} = 0.9 * {x} + 0.1 * {v}\nseen = {v}"),
        ("deque(maxlen=3)", f"{v}.append({x})\nseen = sum({v}) / len({v})"),
        ("[]", f"{v}.append({x})\n{v} = {v}[-2:]\nseen = max({v})"),
        (
            "'idle'",
            f"seen = 3 * ({v} == 'armed')\n{v} = 'armed' if {v} == 'idle' and {c} else 'idle'",
        ),
        ("0", f"{v} += 1\nseen = {v} % 4"),
        (start(e), f"{v} += {x}\nseen = {v}"),
        ("0", f"{v} = max({v}, {x})\nseen = {v} - {x}"),
        ("0", f"{v} = ({v} * 31 + t.small) % 1009\nseen = {v}"),
        (
            f"0\n{v}_key = None",
            f"seen = 0\nif t.k != {v}_key:\n    seen, {v}, {v}_key = {v}, 0, t.k\n{v} += {x}",
        ),
    )
    use, first = e.pick(
        (f"if seen > 1:\n    {v}_out.append((t.seq, seen))", "[]"),
        (f"{v}_out = max({v}_out, seen)", "0"),
        (f"{v}_out += seen", "0"),
    )
    return State(
        f"{v} = {setup}\n{v}_out = {first}",
        f"{body}\n{use}",
        result=e.pick(f"{v}_out", f"({v}, {v}_out)"),
    )


@kind(1)
def tangled(e, v):
    return State(f"{v} = {{}}", f"{v}[find({v}, t.k)] = find({v}, t.small)")
