import pytest
from random_programs import check_seed

BATCH = 100


@pytest.mark.parametrize("seed", [500391, 500624, 1006098, 1042962, 1739191])
def test_seeds_that_once_gave_a_wrong_answer(seed):
    assert check_seed(seed)


@pytest.mark.parametrize("first", range(0, 10 * BATCH, BATCH))
def test_random_programs_give_cpythons_answer(first):
    outcomes = [check_seed(seed) for seed in range(first, first + BATCH)]
    # A fallback passes trivially, so most of them must really have been split.
    assert sum(kind.startswith("parallel") for kind in outcomes) >= BATCH / 2
