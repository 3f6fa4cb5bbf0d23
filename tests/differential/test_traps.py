"""Awkward but legal jobs that once got a wrong answer or hung; see journal/exactness-review.md."""

import pytest
import tables
from harness import check, split
from test_language import load, run


@pytest.mark.parametrize(
    "source", load("exactness.txt") + load("rebuilt_classes.txt") + load("caught.txt")
)
def test_gets_the_answer_of_cpython(source):
    assert run("import decimal\n" + source).passes


@pytest.mark.parametrize(
    "work",
    [
        "3 ** n % 7",
        "(1 << n) % 7",
        "len([0] * n)",
        "len('x' * n)",
        "sum(range(n))",
        "sum(i % 3 for i in range(n))",
        "math.factorial(n) % 7",
        "spin(n, 1)",
        "max([n, 1], key=lambda x: spin(x, 0))",
    ],
)
def test_a_piece_leaves_huge_work_past_a_break(work):
    source = f"""
        import math
        def spin(n, depth):
            while n > 3:
                n ^= 1
            return spin(n, depth - 1) if depth else n
        def job(txns, last):
            total = 0
            for t in txns:
                n = 2 if t.seq <= last else 10**13
                total += {work}
                if t.seq * 2 == last * 2:
                    break
            return total
    """
    table = tables.awkward()
    assert check(source, table, cuts=[40], last=table.records()[5].seq).passes


@pytest.mark.parametrize(
    "statement",
    [
        "import builtins; builtins.len = abs",
        "import builtins as b; setattr(b, 'len', abs)",
        "__import__('builtins').len = abs",
        "b = __import__('buil' + 'tins'); del b.len",
    ],
)
def test_changing_builtins_is_refused(statement):
    error, message = split(f"def job(txns):\n    {statement}\n").failure
    assert error == "Refused" and "line 2" in message and "builtins" in message


def test_changing_builtins_through_their_dict_is_refused():
    run = split(
        "def job(txns):\n    names = vars(len.__self__)\n    names['x'] = 1; del names['x']"
    )
    assert run.failure[0] == "Refused" and "builtins" in run.failure[1]


def test_the_receipt_names_a_rare_feature():
    result = run("def job(txns):\n    return sum(t.k for t in txns), len(globals()) > 0\n")
    assert result.modes == {"sequential"} and "line 2 uses globals" in result.reasons
