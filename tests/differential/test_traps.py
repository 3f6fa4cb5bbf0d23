"""Awkward but legal jobs that once got a wrong answer or hung; see journal/exactness-review.md."""

import pytest
from test_language import load, run


@pytest.mark.parametrize("source", load("exactness.txt"))
def test_gets_the_answer_of_cpython(source):
    assert run("import decimal\n" + source).passes
