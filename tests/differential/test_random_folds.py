import random_folds
import random_state
from random_programs import check_seed


def test_less_common_state_gives_cpythons_answer(monkeypatch):
    monkeypatch.setattr(random_state, "KINDS", random_folds.KINDS)
    outcomes = [check_seed(seed) for seed in range(200)]
    # A fallback passes trivially, so many of them must really have been split.
    assert sum(kind.startswith("parallel") for kind in outcomes) >= 80
