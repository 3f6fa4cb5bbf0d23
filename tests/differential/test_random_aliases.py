from random_aliases import check_seed


def test_nested_and_copied_objects_keep_cpythons_aliasing():
    outcomes = [check_seed(seed) for seed in range(200)]
    # A fallback passes trivially, so many of them must really have been split.
    assert outcomes.count("parallel") >= 40
