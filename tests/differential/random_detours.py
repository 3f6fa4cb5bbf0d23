"""The written cases, with some of their values, tests, statements and state sent on a detour.

Other generators vary a loop. This one keeps what a case computes, and varies how it gets there:
through special methods, handlers, caches, copied containers, second names and odd constants.

    random_detours.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_detours.py SEED                            prints and checks one
"""

import ast
import functools
import random
import re
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import harness
import soak
import tables
from test_language import load

FILES = """statements functions classes consumers pipelines lists iterators groups walks ends ranks
    held checked stops special_methods copies caches near/still_parallel near/timing""".split()

# A job gets those that it names, each in one of its variants.
HELPERS = {
    "Truth_": [
        "class Truth_:\n def __init__(s, v): s.v = v\n def __bool__(s): return bool(s.v)",
        "class Truth_:\n def __init__(s, v): s.v = v\n def __len__(s): return 2 * bool(s.v)",
    ],
    "Rank_": [
        "class Rank_:\n def __init__(s, n, v): s.n, s.v = n, v\n"
        f" def __lt__(s, o): return {less}"
        for less in ("s.n < o.n", "Truth_(s.n < o.n)")
    ],
    "Shy_": [
        "class Shy_:\n def __eq__(s, o): return True if isinstance(o, Shy_) else NotImplemented"
    ],
    "View_": [
        "class View_:\n def __init__(s, v): s.v = v\n"
        f" def __iter__(s): {walk}\n def __getitem__(s, i): return s.v[i]{more}"
        for walk in ("return iter(s.v)", "yield from s.v")
        for more in ("", "\n def __len__(s): return 1")
    ],
    "Carrier_": [
        f"class Carrier_({base}):\n {body}"
        for base in ("Exception", "LookupError")
        for body in ("pass", "def __init__(s, *parts): super().__init__(*parts)")
    ],
    "throw_": ["def throw_(v): raise Carrier_(v)"],
    "demand_": ["def demand_(v):\n if not v: raise Carrier_(v)\n return v"],
    "some_": ["def some_(v):\n yield v\n demand_(v)\n yield 0"],
    "Manager_": [
        "class Manager_:\n def __enter__(s): return s\n"
        f" def __exit__(s, kind, *rest): return {verdict}"
        for verdict in ("False", "kind is Carrier_")
    ],
    "memo_": [
        f"@functools.{cache}\ndef memo_(v, other=0): return v"
        for cache in ("cache", "lru_cache(3)", "lru_cache(None, typed=True)")
    ],
    "tally_": ["def tally_(v):\n tally_.n += 1\n return v\ntally_.n = 0"],
    "RULES_": [
        f"class Rule_:\n n = 0\n def __call__(s, v):\n  {count}\n  return v\n"
        "RULES_ = [Rule_(), Rule_()]"
        for count in ("s.n += 1", "Rule_.n += 1", "s.n = s.n + 1 if v else 0")
    ],
    "Bit_": [f"class Bit_(enum.{base}):\n A = 1\n B = 2" for base in ("Flag", "IntFlag")],
    "Small_": ["class Small_(enum.IntEnum):\n N0 = 0\n N1 = 1\n N2 = 2\n N3 = 3"],
    "Dict_": [
        f"class Dict_(dict):\n {body}"
        for body in (
            "pass",
            "def __missing__(s, k): raise KeyError(k)",
            "@classmethod\n def __missing__(c, k): return 0",
        )
    ],
    "Counter_": ["class Counter_(Counter): pass"],
    "defaultdict_": ["class defaultdict_(defaultdict): pass"],
    "Holder_": ["class Holder_: pass"],
    "SEEN_": ["SEEN_ = []"],
    "COUNTS_": ["COUNTS_ = defaultdict(Counter)"],
    "look_": [
        "def look_(v):\n if type(v) in (list, deque, dict, defaultdict, Counter):\n"
        "  v = len(v), [x for x in list(v)[-2:] if type(x) in (int, str, float)]\n"
        " elif type(v) not in (int, str, float, bool): v = v is None\n SEEN_.append(v)"
    ],
}
# What the answer gains if the job has that helper.
SHOWN = {
    "tally_": "tally_.n",
    "RULES_": "[rule.n for rule in RULES_]",
    "SEEN_": "SEEN_",
    "COUNTS_": "dict(COUNTS_)",
}

VALUES = """tally_(X); RULES_[1](X); [rule_(X) for rule_ in RULES_][0]; View_([X])[0]; Truth_(X).v
    list(View_([X]))[0]; [*View_((X,))][0]; min([Rank_(2, 0), Rank_(1, X)]).v
    sorted([Rank_(2, 0), Rank_(1, X)])[0].v; (lambda *a_, **k_: k_["v"])(1, v=X)
    (X if isinstance(View_(0), collections.abc.Iterable) else None)"""
FIELDS = "memo_(X); memo_(X, 1); memo_(other=1, v=X); memo_(X, X)"
TESTS = """Truth_(X); not Truth_(not X); Bit_(1 if X else 0); Bit_(bool(X)); all([Truth_(X)])
    Bit_.A in (Bit_.A if X else ~Bit_.A); all(rule_(X) for rule_ in RULES_)"""
STATEMENTS = [
    "with Manager_():\n S",
    "try:\n S\nexcept Carrier_:\n pass",
    "try:\n S\nfinally:\n tally_(1)",
    "try:\n throw_(1)\nexcept Carrier_:\n S",
    "try:\n raise Carrier_(*[1, 2])\nexcept Carrier_ as error_:\n if len(error_.args) == 2:\n  S",
    "for rule_ in RULES_[:1]:\n rule_(1)\nS",
]
# Each leaves a few records to the driver, which then runs S.
STOPS = [
    "if t.seq % 67 == 9 and Shy_() != 0:\n S",
    "if t.seq % 67 == 9:\n Bit_.B & ~Bit_.A\n S",
    "if t.seq % 67 == 9:\n with Manager_():\n  raise Carrier_\n S",
    "try:\n if t.seq % 67 == 9:\n  return throw_(1)\nexcept Carrier_:\n S",
    "try:\n COUNTS_[t.flag].update(some_(t.seq % 67))\nexcept Carrier_:\n S",
    "if t.seq % 67 == 9:\n class Local_: pass\n S",
]
HOLDERS = [("h_.N", "Holder_()"), ("h_['N']", "{}"), ("h_['N']", "Dict_()"), ("h_.N", "Dict_()")]
SECOND_NAMES = ["N", "[N]", "{'v': N}", "(N, 1)", "lambda: N"]


class Site(NamedTuple):
    """Where a node is."""

    parent: ast.AST
    field: str
    node: Any
    in_loop: bool

    def replace(self, new: Any) -> None:
        old = getattr(self.parent, self.field)
        if isinstance(old, list):
            place = next(i for i, each in enumerate(old) if each is self.node)
            old[place : place + 1] = new if isinstance(new, list) else [new]
        else:
            setattr(self.parent, self.field, new)


def sites_in(parent: ast.AST, in_loop: bool = False) -> Iterator[Site]:
    if isinstance(parent, (ast.JoinedStr, ast.pattern, ast.ClassDef, ast.arguments)):
        return
    repeats = isinstance(parent, (ast.For, ast.comprehension)) or hasattr(parent, "generators")
    for field, value in ast.iter_fields(parent):
        inside = in_loop or repeats and field not in ("iter", "generators")
        for node in value if isinstance(value, list) else [value]:
            if isinstance(node, ast.AST) and field not in ("annotation", "type", "func"):
                yield Site(parent, field, node, inside)
                yield from sites_in(node, inside)


def filled(template: str, statements: list[Any] | None = None, value: Any = None) -> Any:
    """The template's statements, with these for S and X."""
    text = template.replace("X", f"({ast.unparse(value)})") if value else template
    tree = ast.parse(text)
    for site in list(sites_in(tree)):
        if isinstance(site.node, ast.Expr) and ast.unparse(site.node) == "S":
            site.replace(statements)
    return tree.body


def one_of(r: random.Random, forms: str) -> str:
    return r.choice([form.strip() for form in re.split("[;\n]", forms)])


class Detours:
    def __init__(self, job: ast.FunctionDef, r: random.Random) -> None:
        self.job, self.r = job, r

    def pick(self, test: Callable[[Site], Any]) -> Site:
        """Raises IndexError if the job has no such place."""
        return self.r.choice([site for site in sites_in(self.job) if test(site)])

    def wrap(self, site: Site, template: str) -> None:
        site.replace(filled(template, value=site.node)[0].value)

    def state(self) -> list[str]:
        set_up = (each for each in self.job.body if isinstance(each, ast.Assign))
        targets = (node for each in set_up for node in ast.walk(each.targets[0]))
        return sorted({n.id for n in targets if isinstance(n, ast.Name) and n.id[-1] != "_"})

    def value(self) -> None:
        kinds = ast.Name, ast.Attribute, ast.Subscript, ast.BinOp, ast.Call, ast.Constant
        site = self.pick(
            lambda s: s.in_loop
            and isinstance(s.node, kinds)
            and isinstance(getattr(s.node, "ctx", ast.Load()), ast.Load)
        )
        is_field = re.fullmatch(r"t\.\w+", ast.unparse(site.node))
        self.wrap(site, one_of(self.r, FIELDS if is_field and self.r.random() < 0.6 else VALUES))

    def test(self) -> None:
        site = self.pick(lambda s: s.in_loop and s.field in ("test", "ifs"))
        self.wrap(site, one_of(self.r, TESTS))

    def statement(self) -> None:
        site = self.pick(lambda s: s.in_loop and isinstance(s.node, ast.stmt))
        site.replace(filled(self.r.choice(STATEMENTS), [site.node]))

    def branch(self) -> None:
        site = self.pick(lambda s: s.in_loop and isinstance(s.node, ast.If))
        [attempt] = filled("try:\n demand_(X)\nexcept Carrier_:\n pass", value=site.node.test)
        attempt.handlers[0].body += site.node.orelse
        self.r.choice([attempt.body, attempt.orelse]).extend(site.node.body)
        site.replace(attempt)

    def stop(self) -> None:
        site = self.pick(
            lambda s: isinstance(s.parent, ast.For)
            and s.field == "body"
            and ast.unparse(s.parent.target) == "t"
        )
        added = filled(self.r.choice(STOPS), filled(f"look_({self.r.choice(self.state())})"))
        site.replace(self.r.choice([[site.node, *added], [*added, site.node]]))

    def forget(self) -> None:
        """Leaves the state to be read in the loop alone."""
        self.stop()
        self.pick(lambda s: s.parent is self.job and isinstance(s.node, ast.Return)).replace(
            filled("return 0")
        )

    def container(self) -> None:
        made = r"\{\}|(Counter|defaultdict)\(.*\)|\[0(\.0)?\] \* \d+"
        site = self.pick(lambda s: not s.in_loop and re.fullmatch(made, ast.unparse(s.node)))
        text = ast.unparse(site.node)
        if text[0] == "[":
            self.wrap(site, f"array_.array({self.r.choice('d' if '.' in text else 'bHq')!r}, X)")
        else:
            self.wrap(site, "Dict_()" if text == "{}" else text.replace("(", "_(", 1))

    def holder(self) -> None:
        name, (form, holder) = self.r.choice(self.state()), self.r.choice(HOLDERS)
        own = f"{name}_"
        for node in ast.walk(self.job):
            for field, value in ast.iter_fields(node):
                for each in value if isinstance(value, list) else [value]:
                    if isinstance(each, ast.Name) and each.id == name:
                        text = form.replace("N", name).replace("h_", own, 1)
                        Site(node, field, each, False).replace(filled(text)[0].value)
        self.job.body[:0] = filled(f"{own} = {holder}")

    def second_name(self) -> None:
        site = self.pick(lambda s: s.parent is self.job and isinstance(s.node, ast.Assign))
        names = [n.id for n in ast.walk(site.node.targets[0]) if isinstance(n, ast.Name)]
        form = self.r.choice(SECOND_NAMES)
        site.replace([site.node, *filled("other_ = " + form.replace("N", self.r.choice(names)))])
        reach = {"N": "", "{": "['v']", "l": "()"}.get(form[0], "[0]")
        self.job.body[-1:-1] = filled(f"look_(other_{reach})")

    def constant(self) -> None:
        site = self.pick(lambda s: re.fullmatch("[0-3]", ast.unparse(s.node)))
        n = int(ast.unparse(site.node))
        self.wrap(site, self.r.choice([f"Small_.N{n}", f"{n}.0", str(n > 0), f"-{n}.0 * -1"]))

    def source(self) -> None:
        site = self.pick(lambda s: s.field == "iter")
        self.wrap(site, one_of(self.r, "View_(X); map(tally_, X); (p_[1] for p_ in enumerate(X))"))


KINDS = """value value test statement statement branch stop stop forget container container holder
    second_name constant source""".split()


@functools.cache
def written_cases() -> list[str]:
    return [case.values[0] for name in FILES for case in load(f"{name}.txt")]


def helpers_for(text: str, r: random.Random) -> dict[str, str]:
    chosen: dict[str, str] = {}
    while wanted := [name for name in HELPERS if name in text and name not in chosen]:
        chosen.update({name: r.choice(HELPERS[name]) for name in wanted})
        text = "".join(chosen.values())
    return chosen


def draw(r: random.Random) -> str:
    tree = ast.parse(r.choice(written_cases()))
    for _ in range(r.randint(1, 4)):
        for _ in range(5):
            trial: Any = ast.parse(ast.unparse(tree))
            try:
                getattr(Detours(trial.body[-1], r), r.choice(KINDS))()
                compile(ast.unparse(trial), "job.py", "exec")
            except (IndexError, SyntaxError):
                continue
            tree = trial
            break
    text = ast.unparse(tree).replace("def job(", "def case_(")
    helpers = helpers_for(text, r)
    shown = "".join(f", {SHOWN[name]}" for name in helpers if name in SHOWN)
    job = f"def job(txns):\n    return [case_(txns){shown}]"
    return "\n".join(["import array as array_, collections.abc", text, *helpers.values(), job])


def write(seed: int) -> str:
    """Draws again while the job raises, but for a few, or its answer shows an address."""
    r = random.Random(seed)
    while True:
        source = draw(r)
        with harness.job_module() as module:
            answer, printed = harness.reference(module, source, tables.awkward(150), "job", {})
        # The table and its records are of other classes here.
        if re.search(
            r" at 0x|Record|'list'", f"{answer if answer[0] == 'raised' else ''}{printed}"
        ):
            continue
        if " at 0x" not in str(answer) and (answer[0] != "raised" or r.random() < 0.2):
            return source


def check(source: str, seed: int) -> str:
    with harness.varied(seed):
        run = harness.check(source, tables.awkward(150), seed=seed, cuts=[3 + seed % 40])
    return "parallel" if run.modes == {"parallel"} else "not parallel"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
