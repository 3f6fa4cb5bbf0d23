"""Open bugs in which a job does not get CPython's answer."""

import pytest


@pytest.mark.known_issue("wrong-48")
def test_a_record_cannot_be_a_key(numbers):
    with pytest.raises(TypeError, match="unhashable"):
        numbers.run(lambda rows: [{1: 2}[r] for r in rows])
