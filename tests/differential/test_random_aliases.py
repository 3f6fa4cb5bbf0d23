from random_aliases import check, write


def test_nested_and_copied_objects_keep_cpythons_aliasing():
    outcomes = [check(write(seed), seed) for seed in range(240)]
    # A fallback passes trivially, so many of them must really have been split.
    assert outcomes.count("parallel") >= 48
