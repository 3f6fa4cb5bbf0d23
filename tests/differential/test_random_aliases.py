import random_aliases
from seeds import outcomes_of


def test_nested_and_copied_objects_keep_cpythons_aliasing():
    outcomes = outcomes_of(random_aliases, 240)
    # A fallback passes trivially, so many of them must really have been split.
    assert outcomes.count("parallel") >= 48
