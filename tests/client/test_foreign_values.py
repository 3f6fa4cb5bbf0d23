"""A job with a NumPy number or a pandas time gets the answer that it has here, or is refused."""

import operator
import sys
import textwrap

import pytest

import chunkwise
from chunkwise.packing.foreign import plain_value

numpy, pandas = map(pytest.importorskip, ["numpy", "pandas"])

VALUES = """
import datetime, functools, heapq, io, itertools, json, numpy, operator, pandas, statistics
import zoneinfo
LIMIT, RATES = numpy.float64(5), {"n1": numpy.float64(1.5)}
COUNT, SMALL, SINGLE, YES = numpy.int64(5), numpy.int8(100), numpy.float32(0.101), numpy.bool_(1)
WEEK, START = pandas.Timedelta("7D"), pandas.Timestamp("2026-01-01")
WINTER, NY = pandas.Timestamp("2026-02-01", tz="UTC"), zoneinfo.ZoneInfo("America/New_York")
EXACT, EXACT_DAY = pandas.Timestamp(1767225600 * 10**9), pandas.Timedelta(86400 * 10**9)
YEAR, MONTHS = numpy.int32(2026), list(numpy.arange(4, dtype="int32"))
WEIGHTS, SETTINGS = list(numpy.array([0.3, 1e-9, -0.2])), {"floor": LIMIT, "fee": 0.15}
BIG_ID, IDS = numpy.int64(2**56), set(numpy.arange(0, 90, 7))
MEANS = dict(pandas.Series([0.3, 0.4, 0.5, 0.6, 0.7], [f"n{n}" for n in range(5)]))
@dataclass
class Options:
    floor: float
    fee: float = 0.15
    def passes(self, t): return t.n > self.floor
OPTIONS = Options(LIMIT)
def scaled(x, by): return x * by
def cents(x): return round(x, 2)
def above(t, least=LIMIT): return t.n > least
def root(x): return (x  # Not ** this one.
    ) ** 0.5
def ratio(above, below): return above / below
def guarded(first, second):
    try: return ratio(first, second)
    except ZeroDivisionError: return 0
def compounded(rows):
    product = 1
    for t in rows: product *= COUNT
    return product
def flags(rows):
    found = {}
    for t in rows:
        found[t.name] = found.get(t.name, False) + (t.n > LIMIT)
    return [int(each) for each in found.values()]
def counts(rows):
    by_name = {}
    for t in rows:
        by_name[t.name] = by_name.get(t.name, 0) + (t.n > LIMIT)
    return [int(each) for each in by_name.values()]
"""


@pytest.mark.parametrize(
    "expression",
    [
        "sum(1 for t in rows if t.n > LIMIT and not t.n >= COUNT * 2)",
        "int(sum(t.n > LIMIT for t in rows))",
        "[float(t.x * RATES.get(t.name, 1) / LIMIT) for t in rows]",
        "[round(t.x, 2) for t in rows if OPTIONS.passes(t)][:COUNT]",
        "[round(float(t.x * LIMIT), 2) for t in rows if t.id < SMALL and YES]",
        "f'{LIMIT:.2f} {COUNT} {WEEK.days} {(START + WEEK).date()}'",
        "counts(rows)",
        "[float((t.x - COUNT) ** 2) for t in rows], int(2**COUNT), int(1 << COUNT)",
        "[f'{key}' for key, _ in {('a', 1): LIMIT}.items()]",
        "[float(round(t.x * RATES['n1'], 2)) for t in rows]",
        "float(round(sum(t.x * LIMIT for t in rows) / 7, 3))",
        "[float(t.x / LIMIT ** (t.n / 3)) + int(t.n * COUNT % (t.n + 1)) for t in rows]",
        "f'{LIMIT / COUNT:.2f} {(LIMIT) ** (0.5)} {LIMIT / COUNT = :.1f}' + '%d' % (COUNT - 5)",
        "[float(x) for x in divmod(LIMIT, 2)], float(pow(LIMIT, 0.5)), float(guarded(LIMIT, 2))",
        "[float(((t.n - LIMIT) ** 2) ** 0.5) for t in rows]",
        "float(statistics.mean(t.n * LIMIT for t in rows))",
    ],
)
def test_ordinary_uses_are_sent(notebook, expression):
    notebook.run(f"{VALUES}\ndef job(rows): return {expression}")
    notebook.compare()


def plainly(value):
    """As it comes back from the cluster."""
    if isinstance(value, dict):
        return {plainly(key): plainly(each) for key, each in value.items()}
    return type(value)(map(plainly, value)) if type(value) in (list, tuple) else plain_value(value)


def modes_of_right_answer(notebook):
    job = notebook.table.submit(notebook.module.job, {})
    assert repr(plainly(job.result())) == repr(plainly(notebook.module.job(notebook.rows)))
    return {each["mode"] for each in job.receipt["passes"]}


@pytest.mark.parametrize(
    "expression",
    [
        "sum(1 for t in rows if ~(t.n > LIMIT))",
        "sum(1 for t in rows if ~above(t))",
        "sum(1 for t in rows if OPTIONS.passes(t) is True)",
        "sum(1 for t in rows if (t.n > COUNT) + (t.id > 3) == 1)",
        "[cents(scaled(t.x, LIMIT)) for t in rows]",
        "isinstance(COUNT, int)",
        "YES is True",
        "f'{LIMIT!r}'",
        "f'last {WEEK}'",
        "str(START - START)",
        "flags(rows)",
        "float(statistics.mean([COUNT, COUNT + 1]))",
        "f'{[LIMIT]}'",
        "str({'limit': LIMIT})",
        "functools.partial(round, ndigits=2)(LIMIT)",
        "[(START + datetime.timedelta(0, 1, t.id) - START).total_seconds() for t in rows]",
        "[(WEEK * 0 + datetime.timedelta(0, 1, 1000 * t.id)).total_seconds() for t in rows]",
        "LIMIT, COUNT, YES, WEEK, START, {COUNT: [LIMIT]}, ~YES",
    ],
)
def test_uses_that_could_tell_get_the_librarys_answer(notebook, expression):
    notebook.run(f"{VALUES}\ndef job(rows): return {expression}")
    modes_of_right_answer(notebook)


def test_an_error_of_numpys_is_raised(notebook):
    notebook.module.allow_any_library()
    notebook.module.patch("chunkwise.packing.wording.IS_NEWER", False)
    with pytest.raises(TypeError, match="__round__"):
        notebook.table.run(lambda rows, limit: round(1 > limit), limit=numpy.float64(5))


@pytest.mark.parametrize(
    "expression",
    [
        "sum(1 for t in rows if t.x >= SINGLE)",
        "SMALL + SMALL",
        "[SMALL * SMALL for t in rows]",
        "float(SINGLE * 3)",
        "COUNT ** 30",
        "str((1 - LIMIT) ** 0.5)",
        "START.quarter",
        "[WEEK / (t.id + 1) for t in rows]",
        "(rows[1].x * LIMIT).round(2)",
        "[abs(each) for each in map(root, [-LIMIT])]",
        "int(math.prod([COUNT] * 30))",
        "[int(t.id * COUNT * 10**17 % 7) for t in rows]",
        "int(sum(COUNT * 10**17 for t in rows))",
        "int(compounded(rows))",
        "[float(t.x / (LIMIT - t.n)) for t in rows]",
        "[int(COUNT // t.n) for t in rows]",
        "float(guarded(LIMIT, 0))",
        "float(divmod(LIMIT, 0)[0])",
        "[abs(root(t.n - LIMIT)) for t in rows]",
        "float(LIMIT ** 1000.0)",
        "(START + WEEK).dayofweek",
        "EXACT_DAY * 181.17",
        "RATES['n1'].round(2)",
        "[each.quarter for each in [START]]",
        "getattr(START, 'dayofweek', None)",
    ],
)
def test_uses_that_could_tell_are_refused(notebook, expression):
    notebook.module.allow_any_library()
    notebook.run(f"{VALUES}\ndef job(rows): return {expression}")
    with notebook.refused_if_bare("holds a (NumPy|pandas)"):
        notebook.compare()


@pytest.mark.skipif(not hasattr(pandas.Timedelta, "as_unit"), reason="pandas 1 has one unit")
@pytest.mark.bare
def test_half_of_a_spans_unit_is_refused(notebook):
    with pytest.raises(chunkwise.Refused, match="holds a pandas"):
        notebook.table.run(lambda rows, span: span / 2, span=pandas.Timedelta(1, "s").as_unit("s"))


@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_timestamp_equals_a_date_as_in_the_clients_pandas(notebook):
    days = "[datetime.date(2026, 1, 1 + t.id % 3) for t in rows]"
    notebook.run(f"{VALUES}\ndef job(rows): return [day == START for day in {days}]")
    notebook.compare()


def test_the_items_of_an_array_are_numpys_too(txns):
    def job(rows, rates):
        return [round(t.x * rates[t.n % 2], 2) for t in rows]

    rates, rows = numpy.array([1.5, 2.5]), list(txns.scan())
    assert txns.run(job, rates=rates) == job(rows, rates) != job(rows, rates.tolist())


@pytest.mark.bare
def test_a_division_by_zero_is_not_caught_in_numpys_place(txns):
    def job(rows, rate):
        try:
            return rate / 0
        except ZeroDivisionError:
            return 0

    with pytest.raises(chunkwise.Refused, match=r"line \d+.*`2.0 / 0`.*holds a NumPy float"):
        txns.run(job, rate=numpy.float64(2))


@pytest.mark.skipif(sys.version_info < (3, 12), reason="sum treats all floats alike")
def test_a_sum_of_numpy_floats_has_no_compensation(notebook):
    notebook.run(
        f"{VALUES}\ndef job(rows): return float(sum(x * LIMIT for x in (1e16, 0.2, -1e16)))"
    )
    notebook.compare()
    notebook.run("def job(rows): return float(sum([LIMIT * 1e16, 1.0, -5e16]))")
    notebook.compare()


@pytest.mark.skipif(numpy.__version__ < "2", reason="its numbers read as Python's")
def test_the_text_of_a_container_in_a_variable_names_the_types(notebook):
    notebook.run(f"{VALUES}\ndef job(rows):\n    limits = [LIMIT]\n    return f'{{limits}}'")
    notebook.compare()


EVERYDAY = [
    "n = 0\nfor t in rows: n += t.n > LIMIT\nreturn int(n)",
    "c = collections.Counter()\nfor t in rows: c[t.name] += t.n > LIMIT\nreturn int(c['n1'])",
    "return json.dumps({'n': sum(1 for t in rows if t.n > LIMIT)})",
    "rate = float(RATES['n1'])\nreturn [round(t.x * rate, 2) for t in rows]",
    "def f(k):\n    k = k.item()\n    return [round(t.x * k, 2) for t in rows]\nreturn f(LIMIT)",
    "return f'top: {collections.Counter(t.name for t in rows).most_common(COUNT)}'",
    "import heapq\nreturn statistics.mean(heapq.nlargest(COUNT, (t.x for t in rows)))",
    "return float(statistics.mean(t.x / COUNT for t in rows))",
    "return [(float(round(t.id * LIMIT, -1)), int(round(t.id * COUNT, -1))) for t in rows]",
    "z = rows[0].x - LIMIT\nz **= 2\nreturn float(z)",
    "formats = ['%d items']\nreturn [formats[0] % (t.n * COUNT) for t in rows]",
    "return str(START + WEEK), f'{START - WEEK:%Y}', (WEEK / 7 * 0.5).seconds",
    "from math import pow\nreturn [pow(t.n, COUNT) for t in rows]",
    "try: return rows[1].x * LIMIT.item()\nexcept Exception: return None",
]
CENTS = "\nreturn [round(each, 2) for each in found]"
HIDDEN = [
    "class Sets:\n    def union(self, a, b): return a + b\n"
    "return Sets().union(3, MONTHS[COUNT - 4])",
    "def median(xs): return xs[len(xs) // 2]\nreturn median([t.x * LIMIT for t in rows][:9])",
    "import hashlib\nh = hashlib.md5()\nh.update(b'a')\nreturn h.hexdigest(), {5: 1}[COUNT]",
    "n = 0\nfor t in rows:\n    try: n += int((t.id > 150) + (t.n > LIMIT))\n"
    "    except BaseException: n -= 1000\nreturn n",
    "n = 0\nfor t in rows:\n    try: n += int((t.id > 150 or 0) + (t.n > LIMIT))\n"
    "    except Exception: n -= 1000\nreturn n",
    "n = 0\nfor t in rows: n += YEAR\nreturn n, repr(YEAR - 1)",
    "return float(SINGLE), repr(LIMIT)",
    "try: raise ValueError(f'{LIMIT!r}')\nexcept ValueError as error: return str(error)",
    "by = {k: LIMIT for k in MONTHS}\nreturn [round(t.x * by[1], 2) for t in rows]",
    "SETTINGS['fee'] = LIMIT\nreturn [round(t.x * SETTINGS['fee'], 2) for t in rows]",
    "OPTIONS.fee = LIMIT\nreturn [round(t.x * OPTIONS.fee, 2) for t in rows]",
    "def add(d, v): d.append(v)\nfound = []\nfor t in rows: add(found, t.x * LIMIT)" + CENTS,
    "found = []\nalias = found\nfor t in rows: alias.append(t.x * LIMIT)" + CENTS,
    "import heapq\nfound = []\nfor t in rows: heapq.heappush(found, t.x * LIMIT)" + CENTS,
    "def f(x, by=LIMIT): return x * by\nfound = [f(t.x) for t in rows]" + CENTS,
    "def f(): yield from [t.x * LIMIT for t in rows]\nfound = f()" + CENTS,
    "return [int((t.n > LIMIT) + t.name.endswith('1')) for t in rows]",
    "return statistics.mean(t.n * COUNT for t in rows)",
    "span = datetime.timedelta\nreturn [round(span(t.id) / (COUNT * span(40)), 2) for t in rows]",
    "return sum(datetime.timedelta(t.x) / (datetime.timedelta(1) * COUNT) for t in rows)",
    "from fractions import Fraction\n"
    "return [round(Fraction(t.id) * COUNT * 0.001, 2) for t in rows]",
    "class Box:\n    k = LIMIT\nreturn [round(t.x * Box.k, 2) for t in rows]",
    "found = {}\nfor t in rows: found[t.x * LIMIT] = 1" + CENTS,
    "found = collections.defaultdict(int)\nfor t in rows: found[t.x * LIMIT]" + CENTS,
    "found = {}\nfor t in rows: found.setdefault(t.x * LIMIT, 1)" + CENTS,
    "found = []\nadd = found.append\nfor t in rows: add(t.x * LIMIT)" + CENTS,
    "found = []\nboth = {'a': found}\nfor t in rows: both['a'].append(t.x * LIMIT)" + CENTS,
    "found = other = []\nfor t in rows: other.append(t.x * LIMIT)" + CENTS,
    "found = []\ndef same(): return found\nfor t in rows: same().append(t.x * LIMIT)" + CENTS,
    "def f(*all): return round(all[0] * all[1], 2)\nreturn [f(t.x, LIMIT) for t in rows]",
    "def f(**all): return round(all['a'], 2)\nreturn [f(a=t.x * LIMIT) for t in rows]",
    "rules = [cents]\nreturn [rules[0](t.x * LIMIT) for t in rows]",
    "return list(map(round, [t.x * LIMIT for t in rows], itertools.repeat(2)))",
    "return list(itertools.starmap(cents, [(t.x * LIMIT,) for t in rows]))",
    "xs = [t.x * LIMIT for t in rows]\nxs.sort(key=lambda v: round(v, 2) % 0.03)\nreturn xs",
    "def f(t):\n    match t.x * LIMIT:\n        case v: return round(v, 2)\n"
    "return list(map(f, rows))",
    "flags = [t.n > LIMIT for t in rows]\nreturn [int(~each) for each in flags]",
    "flags = [t.n > LIMIT for t in rows]\nreturn int(flags[1] + flags[4])",
    "return [int(operator.add(t.n > LIMIT, True)) for t in rows]",
    "return '%r' % LIMIT, '{!r}'.format(COUNT)",
    "return str(Options(LIMIT * 2))",
    "o = Options(0)\no.floor = LIMIT\nreturn f'{o}', [cents(v * 0.101) for v in vars(o).values()]",
    "@dataclass\nclass Box:\n    v: float\n    def cents(self): return round(self.v, 2)\n"
    "return [Box(t.x * LIMIT).cents() for t in rows]",
    "class Cents:\n    def __mul__(self, v): return round(v, 2)\n"
    "return [Cents() * (t.x * LIMIT) for t in rows]",
    "return [f'{round(t.x * LIMIT, 2) = }' for t in rows]",
    "c = collections.Counter({t.id: t.x * LIMIT for t in rows})\nreturn c.total()",
    "def odd(t): return t.id % 2 == 1\nn = 0\nfor t in rows:\n    a = odd(t)\n"
    "    b = t.n > LIMIT\n    if a + b >= 2: n += 1\nreturn n",
    "found = []\nfor t in rows:\n    a = t.name.endswith('1')\n    a += t.n > LIMIT\n"
    "    found.append(int(a))\nreturn found",
    "found = []\nfor t in rows:\n    a = t.n > LIMIT\n    a += t.name.endswith('1')\n"
    "    found.append(int(a))\nreturn found",
    "return [int((t.id > 3 and t.x > 0) + (t.n > LIMIT)) for t in rows]",
    "return [int([t.name.endswith('1')][0] + (t.n > LIMIT)) for t in rows]",
    "return (WINTER.astimezone(NY) + datetime.timedelta(60)).isoformat()",
    "return (WINTER.replace(tzinfo=NY) + datetime.timedelta(35, 9000)).isoformat()",
    "day = WINTER.astimezone(NY)\nday -= datetime.timedelta(200)\nreturn day.isoformat()",
    "return (datetime.datetime(2026, 7, 1, tzinfo=NY) - WINTER.astimezone(NY)).total_seconds()",
    "return repr(LIMIT), (datetime.datetime(2026, 7, 1, tzinfo=NY) - WINTER).total_seconds()",
    "return f'{WEEK!s:>20}'",
    "return (WEEK + datetime.datetime(2026, 3, 7, 2, 30, tzinfo=NY)).isoformat()",
    "return [round(number=t.x * LIMIT, ndigits=2) for t in rows]",
    "day = datetime.timedelta(1)\n"
    "return [(datetime.datetime(2036, 1, 1, 0, 0, 0, t.id) - EXACT) / day for t in rows]",
    "text = '%s ago'\nreturn text % WEEK",
    "out = io.StringIO()\nprint(RATES, file=out)\nreturn out.getvalue()",
]


def define(notebook, body):
    notebook.run(f"{VALUES}\ndef job(rows):\n{textwrap.indent(body, '    ')}")


@pytest.mark.parametrize("body", EVERYDAY)
def test_jobs_in_which_both_agree_run(notebook, body):
    define(notebook, body)
    notebook.compare()
    assert not notebook.raised


@pytest.mark.parametrize("body", HIDDEN)
def test_a_value_is_followed_to_where_it_differs(notebook, body):
    define(notebook, body)
    modes_of_right_answer(notebook)


def test_a_value_is_followed_out_of_a_function_that_is_sent_in_a_list(notebook):
    notebook.run(f"{VALUES}\nRULES = [lambda t: t.x * LIMIT]")
    notebook.run("def job(rows): return [round(RULES[0](t), 2) for t in rows]")
    modes_of_right_answer(notebook)


@pytest.mark.skipif(numpy.__version__ < "2", reason="a Python integer widens its numbers")
@pytest.mark.parametrize("value", ["sum(SMALL for t in rows)", "[YEAR * 10**7 for t in rows]"])
def test_an_overflow_of_a_short_integer_is_refused(notebook, value):
    define(notebook, f"return {value}")
    with notebook.refused_if_bare("holds a NumPy integer"):
        notebook.compare()


@pytest.mark.skipif(numpy.__version__ < "2", reason="a Python integer widens its numbers")
@pytest.mark.parametrize(
    "value",
    [
        *(f"t.id {sign} SMALL" for sign in ("%", "//", "-", "&")),
        "-t.id + SMALL",
        "t.id * 10**10 // YEAR",
        "2**70 % COUNT",
    ],
)
def test_an_operand_that_numpy_cannot_take_is_refused(notebook, value):
    define(notebook, f"return [{value} for t in rows]")
    with pytest.raises(OverflowError):
        notebook.module.job(notebook.rows)
    with notebook.refused_if_bare("holds a NumPy integer"):
        notebook.compare()


@pytest.mark.parametrize("value", ["{} % COUNT", "{} // COUNT", "divmod({}, COUNT)"])
def test_a_hash_of_64_bits_that_numpy_rounds_or_rejects_is_refused(notebook, value):
    define(notebook, f"return [{value.format('(2**63 + t.id)')} for t in rows]")
    with notebook.refused_if_bare("holds a NumPy integer"):
        notebook.compare()


def test_short_integers_of_two_widths_are_held_to_the_narrower(notebook):
    define(notebook, "return [t.n % SMALL + MONTHS[1] for t in rows]")
    assert modes_of_right_answer(notebook) == {"parallel"}
    define(notebook, "return [(2000 + t.n) % SMALL + MONTHS[1] + YEAR * 1000 for t in rows]")
    if numpy.__version__ < "2":  # A Python integer widens its numbers.
        modes_of_right_answer(notebook)
    else:
        with notebook.refused_if_bare("holds a NumPy integer"):
            notebook.compare()


def test_a_model_takes_features_that_numpy_has_scaled(notebook):
    linear = pytest.importorskip("sklearn.linear_model")
    trained = linear.LinearRegression().fit([[0.0, 1.0], [1.0, 0.0], [2.0, 2.0]], [1.0, 2.0, 4.0])
    notebook.module.SCORE = chunkwise.model(trained)
    define(notebook, "return sum(1 for t in rows if SCORE([t.x / LIMIT, t.n]) > 2)")
    assert modes_of_right_answer(notebook) == {"parallel"}


def test_an_overflow_in_the_library_is_refused(notebook):
    define(notebook, "return int(functools.reduce(operator.mul, [COUNT] * 30))")
    with notebook.refused_if_bare("holds a NumPy integer"):
        notebook.compare()


PARALLEL = [
    "n = 0\nfor _, group in itertools.groupby(rows, lambda t: t.id):\n    run = 0\n"
    "    for t in group:\n        run += t.n\n        if run >= COUNT: n += 1\nreturn n",
    "n = 0\nfor t in rows: n += YEAR\nreturn n",
    "n = 0\nfor t in rows: n += (t.n - COUNT) ** 2\nreturn n",
    "c = collections.Counter()\nfor t in rows: c[t.name.upper()] += t.n * COUNT\nreturn c",
    "return [t.x for t in rows if t.id == COUNT or t.id * 2**50 == BIG_ID]",
    "return sum(t.amount for t in rows if t.id in IDS and t.n not in MONTHS)",
    "return sum(t.amount * COUNT for t in rows if t.amount > LIMIT)",
    "return [t.x - MEANS[t.name] for t in rows if t.x > MEANS.get(t.name, 0)]",
    "day = datetime.datetime(2025, 12, 1)\n"
    "return [t.id for t in rows if START <= day + datetime.timedelta(t.id) < START + WEEK]",
    "best = 0\nfor t in rows:\n    if t.x * LIMIT > best: best = t.x * LIMIT\nreturn best",
    "by = collections.defaultdict(Decimal)\nfor t in rows: by[t.id % COUNT] += t.amount\n"
    "return sorted(by.items())",
    "return sum(1 for t in rows if t.id + 2000 >= YEAR - 1 and abs(t.n - MONTHS[2]) <= 1)",
    "return collections.Counter((t.id - YEAR) * 12 + t.n for t in rows)",
    "return sum(t.x * SMALL for t in rows)",
    "return [t.id * 1000 - SMALL / 3 for t in rows]",
    "return collections.Counter((t.id % COUNT, t.id // COUNT) for t in rows)",
    "n = 0\nfor t in rows: n += t.id + 2000 >= YEAR - 1\nreturn n",
    "cut = float(SINGLE)\nreturn sum(1 for t in rows if t.x > cut)",
    "by = {m: 0 for m in MONTHS}\nfor t in rows:\n    if t.n in by: by[t.n] += 1\nreturn by",
    "return statistics.quantiles([t.x / LIMIT for t in rows])",
    "if LIMIT < 0: raise ValueError(f'{LIMIT!r}')\nreturn [t.id for t in rows if t.n > LIMIT]",
    "assert isinstance(LIMIT, (int, float))\nreturn [t.id for t in rows if t.n > LIMIT]",
    "def add(d, k, v): d[k] = d.get(k, 0) + v\nby = {}\n"
    "for t in rows: add(by, t.name, t.x / LIMIT)\nreturn by",
    "return [round(t.x * OPTIONS.fee, 2) for t in rows if t.n > OPTIONS.floor]",
    "return [round(t.x * SETTINGS['fee'], 2) for t in rows if t.n > SETTINGS['floor']]",
    "return ','.join(map(str, WEIGHTS)), sum(1 for t in rows if t.x > WEIGHTS[0])",
    "return [sum(a * b for a, b in zip(WEIGHTS, (1, t.x, t.n))) for t in rows]",
    "return sum(max(0, t.x - LIMIT / 9) for t in rows)",
    "n = 0\nfor t in rows: n += t.n > LIMIT\nreturn int(n)",
    "return counts(rows)",
    "c = collections.Counter()\nfor t in rows: c[t.name] += t.n > LIMIT\nreturn int(c['n1'])",
    "end = WINTER.astimezone(NY) + WEEK\nreturn sum(1 for t in rows if t.n < end.day)",
    "return [t.id for t in rows if t.x > LIMIT / 5]",
    "return collections.Counter(t.name for t in rows if t.x * RATES.get(t.name, 1) > 1)",
    "return collections.Counter(t.n > LIMIT for t in rows).most_common()",
    "by = collections.defaultdict(float)\nfor t in rows: by[t.name] += t.x * LIMIT\n"
    "return sorted(by.items(), key=lambda kv: -kv[1])[:COUNT]",
    "by = collections.defaultdict(list)\nfor t in rows: by[t.name].append(t.x / LIMIT)\n"
    "return {k: (max(v), statistics.median(v)) for k, v in by.items()}",
    "by = {}\nfor t in rows:\n    s = by.setdefault(t.name, [0, 0.0])\n    s[0] += 1\n"
    "    s[1] += t.x * LIMIT\nreturn {k: s[1] / s[0] for k, s in by.items()}",
    "bins = collections.Counter()\nfor t in rows: bins[t.x // (LIMIT / 50)] += 1\n"
    "return dict(bins)",
    "return heapq.nlargest(COUNT, ((t.x * LIMIT, t.id) for t in rows))",
    "return sum(1 for t in rows if OPTIONS.passes(t) and above(t) and isinstance(t.name, str))",
    "return [f'{t.name}: {math.log1p(t.x / LIMIT):.2f}' for t in rows if abs(t.x - LIMIT) < 4]",
    "return max((t for t in rows), key=lambda t: scaled(t.x, LIMIT)).id",
    "return sum(1 for t in rows if datetime.timedelta(t.n) > WEEK)",
    "return [datetime.timedelta(t.id * 9, t.n) / EXACT_DAY for t in rows]",
    "x = LIMIT\nreturn [round(t.x * 5, 2) for t in rows if t.n > x]",
    "return ['%d: %.2f' % row for row in [(t.id, t.x * LIMIT) for t in rows]]",
    "by = collections.defaultdict(list)\nfor t in rows: by[t.n].append(t.x)\n"
    "return statistics.mean(by.get(COUNT, [0.0]))",
]


@pytest.mark.parametrize("body", PARALLEL)
def test_ordinary_jobs_have_plain_values_and_so_are_parallel(notebook, body):
    define(notebook, body)
    assert modes_of_right_answer(notebook) == {"parallel"}


def test_the_plain_parts_of_parameters_keep_a_job_parallel(txns):
    def job(rows, settings, edges):
        fees = [round(t.x * settings["fee"], 2) for t in rows if t.n > settings["floor"]]
        return fees, list(map(str, edges))

    params = {"settings": {"floor": numpy.float64(1), "fee": 1.5}, "edges": [numpy.float64(2)]}
    submitted = txns.submit(job, params)
    assert submitted.result() == job(list(txns.scan()), **params)
    assert {each["mode"] for each in submitted.receipt["passes"]} == {"parallel"}


def test_a_loop_that_has_no_stand_in_is_still_a_pass(notebook):
    define(notebook, "n = sum(t.n for t in rows)\nreturn operator.mul(n, COUNT)")
    assert modes_of_right_answer(notebook) == {"parallel"}


def test_stand_ins_are_saved_as_plain_values(cluster, txns):
    def job(rows, rate, count):
        return {operator.mul(t.id, count): (t.x * rate, t.n > rate) for t in rows}

    params = {"rate": numpy.float64(1.5), "count": numpy.int64(3)}
    txns.save(job, params, to="scaled")
    saved = {
        key: (x, flag) for key, x, flag in (r.values() for r in cluster.table("scaled").scan())
    }
    assert saved == job(list(txns.scan()), **params)


CERTAIN = """
def by_name(rows, rates):
    totals = collections.defaultdict(float)
    for t in rows:
        if t.name in rates:
            totals[t.name] += t.x * rates[t.name]
    return sum(totals.values()), round(totals["n1"], 2), totals
def looked_up(rows, rates):
    return sum(abs(t.x * rates.get(t.name, 0)) if t.n else 0.0 for t in rows)
def converted(t, by): return t.x * by
def through_a_helper(rows, rates):
    each = [round(converted(t, rates["n1"]), 2) for t in rows]
    return sum(converted(t, rates["n1"]) for t in rows), each
def priced(t, factor): return round(t.x * factor, 2)
RULES = [priced]
def through_a_list(rows, rates):
    return priced(rows[0], rates["n1"]), [RULES[0](t, 1.5) for t in rows]
def mixed(rows, rates):
    return [round(t.x * rates.get(t.name, 1.5), 2) for t in rows]
"""


@pytest.mark.skipif(sys.version_info < (3, 12), reason="sum treats all floats alike")
@pytest.mark.parametrize(
    "total",
    [
        "sum(min(t.n / 4, LIMIT) * max(t.n, COUNT) for t in rows)",
        "sum(min(t.x, LIMIT) * 1e15 ** (t.id % 2) for t in rows)",
        "sum(t.x * RATES.get(t.name, 1.0) for t in rows)",
        "sum([*(t.x for t in rows), LIMIT])",
        "sum((t.x for t in rows), start=LIMIT)",
        "[sum([*(t.x for t in rows[:n]), LIMIT, 0.1, 0.7]) for n in range(40)]",
    ],
)
def test_a_sum_that_mixes_floats_compensates_up_to_the_first_of_numpys(notebook, total):
    define(notebook, f"return {total}")
    modes_of_right_answer(notebook)


def test_what_is_surely_numpys_gets_its_digits(notebook):
    notebook.run(CERTAIN)
    rates = {f"n{n}": numpy.float64(1.5) for n in range(1, 5)}
    for name in "by_name", "looked_up", "through_a_helper", "mixed", "through_a_list":
        job = getattr(notebook.module, name)
        assert notebook.table.run(job, rates=rates) == job(notebook.rows, rates), name


CHECKED = """
def job(rows, rate, count):
    total, by_name = 0.0, {}
    for t in rows:
        total += round(t.x * rate, 2) + t.x / rate + (t.x * rate) ** 0.5
        by_name[t.name] = by_name.get(t.name, 0) + t.n * count
    return total, by_name, sum(t.x * rate for t in rows)
"""


def test_checked_arithmetic_stays_parallel_and_native(notebook):
    notebook.run(CHECKED)
    params = {"rate": numpy.float64(1.5), "count": numpy.int64(3)}
    for job in notebook.module.job, chunkwise.Source(CHECKED, "job"):
        submitted = notebook.table.submit(job, params)
        assert submitted.result() == notebook.module.job(notebook.rows, **params)
        ways = {(each["mode"], each["engine"]) for each in submitted.receipt["passes"]}
        assert ways == {("parallel", "native")}


@pytest.mark.parametrize(
    "body",
    [
        "return int(COUNT * 10**18 + COUNT * 10**18)",
        "n = 0\nfor t in rows: n += COUNT * 10**16\nreturn int(n)",
        "c = collections.Counter()\nfor t in rows: c[t.name.upper()] += COUNT * 10**17\nreturn c",
        "by = {}\nfor t in rows: by[t.n] = by.get(t.n, 0) + (t.x > -LIMIT) * 2**60\nreturn by",
        "return int(1 >> -COUNT)",
        "return [float((1 + t.x) ** COUNT) for t in rows]",
    ],
)
def test_a_total_that_wraps_or_an_operation_off_the_list_is_refused(notebook, body):
    define(notebook, body)
    with notebook.refused_if_bare(r"holds a NumPy .*pass its item\(\)"):
        notebook.compare()


def test_a_total_that_starts_as_a_bool_in_a_list_stops_at_true(notebook):
    define(notebook, "s = [rows[1].name.startswith('n')]\ns[0] += 9 > LIMIT\nreturn int(s[0])")
    notebook.compare()


@pytest.mark.parametrize(
    "value",
    [
        "bool(COUNT * 2**51 + 1 > 5.0 * 2**51)",
        "float((2**53 + 3) / COUNT)",
    ],
)
def test_a_rare_operand_meets_a_numpy_integer(notebook, value):
    define(notebook, f"return {value}")
    notebook.compare()


@pytest.mark.parametrize(
    "value", ["rows[1].amount > COUNT", "{t.amount: t.id for t in rows}[COUNT * 4 + 1]"]
)
def test_a_decimal_is_not_compared_with_a_numpy_integer(notebook, value):
    notebook.module.allow_any_library()
    notebook.module.patch("chunkwise.packing.wording.IS_NEWER", False)
    define(notebook, f"return {value}")
    notebook.compare()
    assert notebook.raised[0] == "TypeError"


@pytest.mark.parametrize(
    "body",
    [
        "return int((9 > LIMIT) * rows[1].name.startswith('n') + True)",
        "c = collections.Counter()\nfor _ in 'ab': c.update({1: 9 > LIMIT})\nreturn int(c[1])",
    ],
)
def test_a_numpy_bool_that_is_not_followed_stops_at_true(notebook, body):
    define(notebook, body)
    notebook.compare()


@pytest.mark.bare
def test_a_numpy_number_is_not_sorted_with_a_tuple(txns):
    def ordered(rows, limit):
        return sorted([limit, (1, 2)])

    def caught(rows, limit):
        try:
            return ordered(rows, limit)
        except TypeError:
            return None

    for job in ordered, caught:
        with pytest.raises(chunkwise.Refused, match="NumPy"):
            txns.run(job, limit=numpy.float64(1))


@pytest.mark.bare
def test_a_tuple_is_not_sought_in_an_array(txns):
    known = numpy.array([1, 2])
    with pytest.raises(chunkwise.Refused, match=r"pass known.tolist\(\)"):
        txns.run(lambda rows, known: (1, 5) in known, known=known)
    with pytest.raises(chunkwise.Refused, match="holds a NumPy integer"):
        txns.run(lambda rows, known, pair: pair in known, known=known, pair=(1, 5))


def test_a_timestamps_fixed_zone_keeps_its_name(notebook):
    notebook.run(f"{VALUES}\nTOKYO = WINTER.tz_convert(zoneinfo.ZoneInfo('Etc/GMT-9'))")
    notebook.run("def job(rows): return TOKYO.tzname()")
    notebook.compare()


@pytest.mark.known_issue("hang-50")
@pytest.mark.parametrize(
    "body",
    [
        "return [repr(t.x * LIMIT) for t in rows]",
        "return [t.id for t in rows if t.amount > COUNT * Decimal('9.5')]",
        "out = io.StringIO()\nwriter = csv.writer(out)\n"
        "for t in rows: writer.writerow([t.x * LIMIT])\nreturn out.getvalue()",
    ],
)
@pytest.mark.bare
def test_a_use_that_is_not_known_leaves_its_loop_parallel(notebook, body):
    define(notebook, f"import csv\n{body}")
    assert modes_of_right_answer(notebook) == {"parallel"}


@pytest.mark.known_issue("hang-50")
@pytest.mark.bare
def test_a_numpy_number_in_a_partial_leaves_its_loop_parallel(notebook):
    above = "above = functools.partial(operator.lt, LIMIT)"
    define(notebook, f"{above}\nreturn sum(1 for t in rows if above(t.x))")
    assert notebook.compare() == {"parallel"}


@pytest.mark.parametrize(
    "body",
    [
        "return [sum([t.n > LIMIT, t.x < LIMIT], False) for t in rows]",
        "return sum((t.n > LIMIT for t in rows), rows[0].n == 0)",
        "return f'{WINTER:%F}', WINTER.strftime('%F %z'), str(WEEK)",
        "try: return pow(COUNT, 2, 5)\nexcept TypeError: return None",
    ],
)
def test_rarer_forms_of_listed_calls(notebook, body):
    define(notebook, body)
    modes_of_right_answer(notebook)


@pytest.mark.parametrize(
    "value",
    ["list(itertools.islice(itertools.count(SMALL, SMALL), 3))", "EXACT.replace(year=2500)"],
)
def test_a_call_that_leaves_the_librarys_range_is_refused(notebook, value):
    define(notebook, f"return {value}")
    with notebook.refused_if_bare("while it holds"):
        notebook.compare()


@pytest.mark.parametrize("dtype", [float, object])
@pytest.mark.bare
def test_an_array_takes_only_an_integer_as_an_index(txns, dtype):
    given = {"rates": numpy.array([0.5, 2.0], dtype)}
    job = txns.submit(lambda rows, rates: max(t.id * rates[t.n % 2] for t in rows), given)
    assert job.result() > 0 and {each["engine"] for each in job.receipt["passes"]} == {"native"}
    with pytest.raises(chunkwise.Refused, match="index a NumPy array"):
        txns.run(lambda rows, rates: [rates[t.n > 5] for t in rows], **given)


@pytest.mark.parametrize("sent", ["TEXT", "[numpy.str_('b'), TEXT]", "{1: TEXT}"])
def test_a_numpy_string_does_not_lose_its_last_nul(notebook, sent):
    notebook.run(f"import numpy\nTEXT = numpy.str_('a\\0')\nSENT = {sent}")
    notebook.run(f"def job(rows): return len(SENT{'' if sent == 'TEXT' else '[1]'})")
    with notebook.refused_if_bare("numpy"):
        notebook.compare()
