"""Functions and partials act in pieces as they do in CPython."""

import pytest
from test_facts import agree

RULES = """
    def flat(t):
        return 1
    def scaled(rate, t):
        return rate * t.k
    class Fee:
        def of(self, t):
            return 2
    RULES = [flat, functools.partial(scaled, 2), operator.attrgetter("k"), Fee().of, "none"]
    def job(txns):
        seen = Counter()
        for t in txns:
            rule = RULES[t.seq % 5]
            seen[t.seq % 5, {}] += 1
        return seen
    """


@pytest.mark.parametrize(
    "question",
    [
        "isinstance(rule, functools.partial)",
        "isinstance(rule, (str, operator.attrgetter))",
        "type(rule).__name__",
        "rule.__class__.__name__",
        "type(rule) is type(RULES[t.k % 2])",
        "hasattr(rule, 'func')",
        "getattr(rule, '__name__', None)",
    ],
)
def test_a_function_keeps_its_class(question):
    agree(RULES.format(question))


def test_telling_functions_from_data_stays_parallel():
    assert agree(RULES.format("isinstance(rule, str)")).modes == {"parallel"}


@pytest.mark.parametrize("maker", ["dict", "lambda **fields: fields"])
def test_a_partials_own_keywords_come_first(maker):
    agree(
        f"""
        row = functools.partial({maker}, source="card", rate=1, last=None)
        def job(txns):
            return [list(row(k=t.k, rate=t.seq).items()) for t in txns]
        """
    )
