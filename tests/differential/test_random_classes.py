import random_classes
from seeds import outcomes_of


def test_the_jobs_own_classes_act_as_in_cpython():
    # A fallback passes trivially, so many of them must really have been split.
    assert outcomes_of(random_classes, 400).count("parallel") >= 50
