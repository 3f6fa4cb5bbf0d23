"""A stand-in gets only to code that the flow has followed it into."""

import pytest
import random_handovers
from random_handovers import EXPRESSIONS, LOOKS, MAKERS, STATEMENTS, check, job_of
from seeds import outcomes_of

STEPS = [f"v = {expression}" for expression in EXPRESSIONS] + STATEMENTS


@pytest.mark.parametrize("maker", [MAKERS[0], MAKERS[1]])
def test_every_way_to_hand_it_on_gives_the_real_collection(maker):
    outcomes = [check(job_of(maker, [step], LOOKS[0]), 1) for step in STEPS]
    assert "raised" not in outcomes and outcomes.count("held") > len(STEPS) * 0.7


@pytest.mark.parametrize("look", LOOKS)
def test_every_look_sees_the_real_collection(look):
    assert "held" in [check(job_of(maker, [], look), 1) for maker in MAKERS]


def test_random_chains():
    assert outcomes_of(random_handovers, 200).count("held") >= 120
