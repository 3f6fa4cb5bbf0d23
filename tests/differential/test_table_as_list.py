"""What a list would allow, a table answers or refuses. It raises no error of its own."""

import harness
import pytest
import tables


def job(body):
    return "import copy, functools, operator, random\ndef job(txns):\n    " + body.replace(
        "\n", "\n    "
    )


@pytest.mark.parametrize(
    "body",
    [
        "return sum(t.small for t in txns + txns)",
        "return [t.seq for t in txns[-2:] + txns][:5], len(txns + [None])",
        "return sum(a is None or a.k != b.k for a, b in zip([None] + txns, txns))",
        "rows = [t for t in txns if t.small > 0]\nreturn [t.seq for t in rows + txns][::50]",
        "both = [txns, txns]\nreturn len([] + both[0]), len(functools.reduce(operator.add, both))",
        "return len(txns * 2), len(3 * txns), (txns * 2)[len(txns)] is txns[0]",
        "rows = txns.copy()\nrows.sort(key=lambda t: -t.seq)\nreturn rows[0].seq, txns[0].seq",
        "rows = same = [0]\nrows += txns\nreturn len(same)",
        "rows = [0]\nfunctools.reduce(operator.iadd, [txns], rows)\nreturn len(rows)",
        "rows = [0]\noperator.__iadd__(rows, txns)\nreturn len(rows)",
        "rows = [0]\ngetattr(operator, 'i%s' % 'add')(rows, txns)\nreturn len(rows)",
        "rows = operator.iadd([], txns)\nreturn len(operator.add(rows, txns)), len(rows)",
        "class Rows(list): pass\nrows = same = Rows()\nrows += txns\nreturn len(same + txns)",
        "return txns + (1,)",
        "return len(sum([txns, txns], [])), len(functools.reduce(operator.add, [txns] * 3))",
        "return copy.copy(txns).pop().seq, copy.deepcopy(txns).pop().seq, len(txns)",
        "rows = xs = []\nfor t in txns:\n    if t.seq == 3:\n        rows += txns\nreturn len(xs)",
    ],
)
def test_a_table_is_added_repeated_and_copied(body):
    harness.check(job(body), tables.awkward(), cuts=[1, 12])


@pytest.mark.parametrize(
    "change",
    [
        "txns[0] = None",
        "del txns[:5]",
        "txns += [0]",
        "txns *= 2",
        "random.Random(1).shuffle(txns)",
    ],
)
def test_no_handler_hides_a_change(change):
    run = harness.split(job(f"try:\n    {change}\nexcept Exception:\n    return 0"))
    assert run.failure[0] == "Refused" and "which it can only read" in run.failure[1]


def test_an_error_that_only_a_table_causes_is_a_refusal():
    run = harness.split(job("return len(operator.concat([], txns))"))
    assert run.failure[0] == "Refused" and "a table is no list" in run.failure[1]


@pytest.mark.parametrize("line", ["rows += txns", "rows = [rows][0] + [txns][0]"])
def test_adding_a_table_to_a_list_leaves_other_loops_parallel(line):
    run = harness.split(
        job(f"rows = []\n{line}\nreturn sum(t.small for t in txns)"), tables.awkward()
    )
    assert run.passes[-1]["mode"] == "parallel"


TEXTS = """\
import dataclasses, json, pprint, reprlib, string
@dataclasses.dataclass
class Report:
    rows: object = None
def job(txns):
    r = Report()
    r.rows = %s
    try:
        return %s
    except TypeError as error:
        return str(error)
"""


@pytest.mark.parametrize(
    "rows",
    [
        "txns",
        "txns[20:]",
        "list(txns)",
        "[t.seq for t in txns]",
        "sorted(t.seq for t in txns)",
        "{t.seq: t.small for t in txns}",
        "{t.seq: t.small for t in txns}.items()",
        "{t.seq for t in txns}",
    ],
)
@pytest.mark.parametrize(
    "text",
    [
        "print(r.rows)",
        "f'{r.rows}', f'{r.rows!a:.50}', '%s' % (r.rows,)",
        "f'{r.rows:>9}'",
        "'{0.rows}'.format(r), repr(r)",
        "string.Template('$rows').substitute(vars(r))",
        # The reference's records are no dicts, so only what is around them is compared.
        "json.dumps(r.rows, default=str)[0]",
        "json.dumps(vars(r), default=str)[:10]",
        "json.dumps(r, default=lambda o: getattr(o, '__dict__', None) or str(o))[:10]",
        "pprint.pformat(r.rows, width=5).count('},\\n')",
        "pprint.pformat(r, width=5).count('},\\n')",
        "reprlib.repr(r.rows)",
        "[].index(r)",
    ],
)
def test_its_text_is_that_of_what_it_stands_for(rows, text):
    harness.check(TEXTS % (rows, text), tables.awkward(60), cuts=[4], thresholds=(0,))


JSON = """\
import io, json
def plain(value):
    return getattr(value, "seq", None)
class Encoder(json.JSONEncoder):
    def default(self, value):
        return plain(value)
def dumped(value):
    json.dump(value, out := io.StringIO(), default=plain)
    return out.getvalue()
def job(txns):
    # The reference's records are no dicts, so they go through `plain`.
    return [t["seq"] if isinstance(t, dict) else t for t in json.loads(%s)]
"""


@pytest.mark.parametrize("rows", ["txns", "txns[20:]", "list(txns)", "[t for t in txns]"])
@pytest.mark.parametrize(
    "text",
    [
        "json.dumps(%s, default=plain)",
        "json.dumps(%s, default=plain, indent=1)",
        "json.dumps({'a': %s}, default=plain)[5:-1]",
        "json.dumps(%s, cls=Encoder)",
        "''.join(Encoder().iterencode(%s))",
        "dumped(%s)",
    ],
)
def test_json_does_not_give_it_to_default(rows, text):
    harness.check(JSON % (text % rows), tables.awkward(60), cuts=[4], thresholds=(0,))
