"""However a word of `--param` reaches a column, the job gets the value that was meant."""

import json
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
import bisect, copy, dataclasses, functools, heapq, itertools, json, math, operator, re
import statistics, types, urllib.parse
from collections import Counter, defaultdict, namedtuple
from datetime import date
from decimal import Decimal
COLUMN = {column!r}
Week = namedtuple("Week", "week price")
def day(r): return r["at"].strftime("%F")
def doc(r): return json.dumps(dict(r, price=None, at=None, ids=[0, r["id"]], year="2024"))
def spread(members): return types.SimpleNamespace(**members)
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
    def __getattr__(self, name): return max(self.cells, key=str)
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
    ("return sum(json.loads(r['mcc']) == p for r in t)", 5411),
    ("return [p, f'{p}', p + 1, sum(json.loads(doc(r))['id'] == p for r in t)]", 2),
    ("return sum(json.loads(doc(r)).get('score') != p for r in t)", 0.3),
    ("return sum(p in json.loads(doc(r))['ids'] for r in t)", 2),
    ("return sum(json.loads(doc(r))['ids'][p] for r in t)", 1),
    ("return sum(urllib.parse.urlparse(f'//h:{r.get(\"id\")}').port == p for r in t)", 2),
    ("return [re.match('(.)(.)', r['mcc'])[p] for r in t]", 1),
    ("return sum(re.search('1', r['mcc']).start() == p for r in t)", 2),
    ("return sum(r['mcc'].encode()[0] == p for r in t)", 53),
    ("return sum(r['mcc'].isalnum() == p for r in t)", True),
    ("return functools.reduce(lambda n, r: n + len(r['mcc']), t, 0) == p", 24),
]
IN_DOUBT = [
    ("return sum(p in r.values() for r in t)", "5411"),
    ("return sum(r['mcc'] == p or r['id'] == p for r in t)", "5411"),
    ("return sum(json.loads(doc(r))['mcc'] == p for r in t)", "5411"),
    ("return sum(json.loads(doc(r))['mcc'] != p for r in t)", "1.10"),
    ("return sum(json.loads(doc(r))['mcc'] in p for r in t)", "5411,5812"),
    ("return sum(json.loads(doc(r))['mcc'] in {p} for r in t)", "5411"),
    ("return Counter(json.loads(doc(r))['mcc'] for r in t)[p]", "5411"),
    ("return sum(json.loads(doc(r), object_hook=spread).year == p for r in t)", "2024"),
    ("return sum(json.loads(doc(r))['mcc'] == copy.deepcopy(p) for r in t)", "5411"),
    ("return sum(type(p)(json.loads(doc(r))['id']) == p == json.loads('1') for r in t)", "1"),
    ("try: return sum(json.loads(doc(r))['mcc'] == p for r in t)\n    except: return 0", "5411"),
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


@pytest.mark.known_issue("promise-50")
def test_a_word_is_a_key_among_numbers_from_json(run):
    body = "return Counter(json.loads(doc(r))['id'] for r in t)[p]"
    text = HEAD.format(column="mcc", body=body)
    finished = run(text, "p=1")
    assert finished.stdout == in_cpython(text, 1), finished.stderr


@pytest.mark.parametrize("body, word", IN_DOUBT)
def test_a_word_with_two_readings_is_refused(run, body, word):
    finished = run(HEAD.format(column="price", body=body), f"p={word}")
    assert finished.returncode == 1 and f"InvalidInput: p={word} " in finished.stderr


@pytest.mark.parametrize("column, word, count", [("mcc", "5411", 2), ("price", "13.33", 1)])
def test_another_word_may_name_the_column(run, column, word, count):
    text = "def f(t, column, p): return sum(getattr(r, column) == p for r in t)"
    assert run(text, f"column={column}", f"p={word}").stdout == f"{count}\n"


def test_a_word_beside_json_is_a_plain_number_in_the_result(
    shared_cluster, db, table, tmp_path, run
):
    text = HEAD.format(
        column="mcc", body="return [(r['id'], p[0]) for r in t if json.loads(doc(r))['id'] in p]"
    )
    assert run(text, "p=1,2").stdout == "[(1, 1), (2, 1)]\n"
    name = table(COLUMNS, ["id"], RECORDS).name
    line = ["run", f"{tmp_path}/job.py:f", "--table", name, "--param=p=1,2"]
    assert json.loads(shared_cluster.command(*line, "--json").stdout) == [[1, 1], [2, 1]]
    shared_cluster.command(*line, f"--save-as={name}_saved", "--columns=id,p", "--key=id,p")
    assert list(db.table(f"{name}_saved").scan()) == [{"id": 1, "p": 1}, {"id": 2, "p": 1}]
