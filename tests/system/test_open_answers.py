"""Open bugs in which a job does not get CPython's answer."""

import pytest


class Basket:
    def __init__(self):
        self.items = [1]


@pytest.mark.known_issue("wrong-14")
def test_a_part_of_a_sent_object_comes_back_as_that_part(numbers):
    basket, items = numbers.run(lambda rows, basket: (basket, basket.items), basket=Basket())
    assert items is basket.items


@pytest.mark.known_issue("wrong-48")
def test_a_record_cannot_be_a_key(numbers):
    with pytest.raises(TypeError, match="unhashable"):
        numbers.run(lambda rows: [{1: 2}[r] for r in rows])
