from unittest import mock

import random_folds
import random_state
from random_programs import check_seed
from seeds import side_by_side


def check_folds(seed):
    with mock.patch.object(random_state, "KINDS", random_folds.KINDS):
        return check_seed(seed)


def test_less_common_state_gives_cpythons_answer():
    outcomes = side_by_side(check_folds, 200)
    # A fallback passes trivially, so many of them must really have been split.
    assert sum(kind.startswith("parallel") for kind in outcomes) >= 80
