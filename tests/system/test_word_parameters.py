"""However a word of `--param` reaches a column, the job gets the value that was meant."""

from datetime import UTC, datetime
from decimal import Decimal

import pytest

COLUMNS = {"id": "int", "mcc": "str", "price": "decimal", "score": "float", "at": "timestamp"}
RECORDS = [
    dict(
        id=i,
        mcc=["5411", "5812", "1.10"][i % 3],
        price=Decimal(1330 + i).scaleb(-2),
        score=i / 10,
        at=datetime(2024, 7, 26 + i, tzinfo=UTC),
    )
    for i in range(6)
]
HEAD = """
import bisect, dataclasses, functools, heapq, itertools, json, math, operator, statistics
from collections import Counter, defaultdict, namedtuple
from datetime import date
from decimal import Decimal
COLUMN = {column!r}
Week = namedtuple("Week", "week price")
def day(r): return r["at"].strftime("%F")
def same(value): return value
def cells(t):
    for r in t: yield r["id"], r[COLUMN]
@dataclasses.dataclass
class Rule:
    wanted: object
    def takes(self, r): return r[COLUMN] == self.wanted
class Row:
    def __init__(self, r): self.cell = r[COLUMN]
    @property
    def value(self): return self.cell
class Child(Row):
    def __init__(self, r): super().__init__(r)
class Bag:
    def __init__(self, r): self.cells = {{r["mcc"], r["id"]}}
    def __contains__(self, value): return value in self.cells
    def __getattr__(self, name): return min(self.cells, key=str)
def f(t, p):
    {body}
"""
# Each is run on every column of MEANT.
ROUTES = [
    "return sum(r[COLUMN] == p for r in t)",
    "return sum(r[COLUMN] <= p for r in t)",
    "return sum({**r, 'fee': 1}[COLUMN] == p for r in t)",
    "return sum(dict(r, fee=1).get(COLUMN) == p for r in t)",
    "return sum(v == p for v in map(operator.itemgetter(COLUMN), t))",
    "return sum(map(functools.partial(operator.eq, p), (r[COLUMN] for r in t)))",
    "return [i for i, v in cells(t) if v == same(p)]",
    "return sum(Rule(p).takes(r) for r in t)",
    "return sum(Child(r).value == p for r in t)",
    "wanted = {'v': p}; return sum(r[COLUMN] == wanted['v'] for r in t)",
    "return len({p} & {r[COLUMN] for r in t})",
    "return (3, p) in set(cells(t))",
    "return Counter(v for _, v in cells(t))[p]",
    "d = defaultdict(list); [d[v].append(i) for i, v in cells(t)]; return d[p]",
    "return bisect.bisect(sorted(r[COLUMN] for r in t), p)",
    "return [k == p for k, _ in itertools.groupby(t, lambda r: r[COLUMN])]",
    "return sum(max(r[COLUMN], p) == p for r in t)",
    "return len({p, *(r[COLUMN] for r in t)})",
    "return len(set([p] + [r[COLUMN] for r in t]))",
    "return max(Counter([p] + [r[COLUMN] for r in t]).values())",
    "return sum(Week._make((1, r[COLUMN])).price == p for r in t)",
    "return sum(Week(1, r[COLUMN]).price == p for r in t)",
]
MEANT = [("mcc", "5411", "5411"), ("price", "13.33", Decimal("13.33")), ("score", "0.3", 0.3)]
OTHERS = [
    (
        "s = {'price': 0}; s['price'] += list(t)[3]['price']; return s['price'] == p",
        Decimal("13.33"),
    ),
    ("return sum(r['price'] for r in t) / len(t) == p", Decimal("13.325")),
    ("return statistics.mean(r['price'] for r in t) == p", Decimal("13.325")),
    ("return sum(r['price'] == Decimal(p) for r in t)", Decimal("13.33")),
    ("return [n for _, n in sorted([(r['price'], 0) for r in t] + [(p, -1)])]", Decimal("13.33")),
    ("d = {}; d[f'from {p}'] = sum(r['price'] >= p for r in t); return d", Decimal("13.30")),
    ("return sorted({'channel': p, 'count': len(t)}.items())", "web"),
    ("return [v if isinstance(v, str) else v * 2 for v in (p, len(t))]", "web"),
    ("return [a[0] == p for a, _ in itertools.combinations(cells(t), 2)]", 2),
    ("return sum(r['mcc'].endswith(str(p)) for r in t)", "1.10"),
    ("import re; return sum(bool(re.search(f'{p}$', r['mcc'])) for r in t)", "1.10"),
    ("return sum(r['mcc'] == str(p) for r in t)", "1.10"),
    ("return sum(day(r) == p for r in t)", "2024-07-29"),
    ("return sum(Week(r['at'].strftime('%G-W%V'), 1).week == p for r in t)", "2024-W31"),
    ("p = date.fromisoformat(p); return sum(r['at'].date() == p for r in t)", "2024-07-29"),
    ("return [str(r['price']) for r in t if round(r['score'], 1) == p]", 0.3),
    ("return sum(r['price'] > 13 for r in t) / 20 == p", 0.3),
    ("return [str(r['price']) for r in t if math.log(r['price']) > p]", 2.59),
    ("return [k for k, n in Counter(r['mcc'] for r in t).items() if n == p]", 2),
    ("return [r['mcc'] for r in t if p == 'all' or r['id'] == p]", 2),
    ("return [r['mcc'] for r in t if p == 'all' or r['id'] == p]", "all"),
    ("return [r['mcc'] for r in itertools.islice(t, p)]", 2),
    ("return heapq.nlargest(p, (r['mcc'] for r in t))", 2),
    ("return {'limit': p, 'codes': [r['mcc'] for r in t]}", 10),
]
IN_DOUBT = [
    ("return sum(p in r.values() for r in t)", "5411"),
    ("return sum(r['mcc'] == p or r['id'] == p for r in t)", "5411"),
    ("return sum(json.loads(r['mcc']) == p for r in t)", "5411"),
    ("return sum(r['price'] <= p or r['score'] <= p for r in t)", "13.33"),
    ("return functools.reduce(lambda a, r: r[COLUMN], t) + json.loads('0') <= p", "13.33"),
    ("return sum({'mcc': p}.items() <= r.items() for r in t)", "5411"),
    ("return sum(p in Bag(r) for r in t)", "5411"),
    ("return sum(Bag(r).mcc == p for r in t)", "5411"),
    ("return sum(r['price'] in p for r in t)", "13.33,13.34"),
    ("return sum(r['at'].date() == p for r in t)", "2024-07-29T00:00Z"),
]


@pytest.fixture
def run(shared_cluster, table, tmp_path):
    name = table(COLUMNS, ["id"], RECORDS).name

    def run(text, *words):
        (path := tmp_path / "job.py").write_text(text)
        line = ["run", f"{path}:f", "--table", name, *(f"--param={word}" for word in words)]
        return shared_cluster.command(*line, check=False)

    return run


def in_cpython(text, value):
    exec(text, space := {"__name__": __name__})
    return f"{space['f'](RECORDS, value)!r}\n"


@pytest.mark.parametrize("body", ROUTES)
def test_a_word_gets_the_type_of_the_column_that_it_meets(run, body):
    for column, word, value in MEANT:
        text = HEAD.format(column=column, body=body)
        finished = run(text, f"p={word}")
        assert finished.stdout == in_cpython(text, value), (column, finished.stderr)


@pytest.mark.parametrize("body, value", OTHERS)
def test_a_word_gets_the_type_of_what_the_job_computes(run, body, value):
    text = HEAD.format(column="mcc", body=body)
    finished = run(text, f"p={value}")
    assert finished.stdout == in_cpython(text, value), finished.stderr


@pytest.mark.parametrize("body, word", IN_DOUBT)
def test_a_word_with_two_readings_is_refused(run, body, word):
    finished = run(HEAD.format(column="price", body=body), f"p={word}")
    assert finished.returncode == 1 and f"InvalidInput: p={word} " in finished.stderr


@pytest.mark.parametrize("column, word, count", [("mcc", "5411", 2), ("price", "13.33", 1)])
def test_another_word_may_name_the_column(run, column, word, count):
    text = "def f(t, column, p): return sum(getattr(r, column) == p for r in t)"
    assert run(text, f"column={column}", f"p={word}").stdout == f"{count}\n"
