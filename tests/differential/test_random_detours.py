import collections

import random_detours
from seeds import outcomes_of


def test_a_written_case_gives_cpythons_answer_after_detours():
    ways = collections.Counter(outcomes_of(random_detours, 400))
    assert ways["parallel"] >= 120, ways
