"""A stand-in gets only to code that the flow has followed it into."""

import harness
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


@pytest.mark.parametrize("holder", ["Shelf", "Box", "Slotted"])
@pytest.mark.parametrize(
    "step", ["assert hasattr(h, 'item')", "h = copy.copy(h)", "h.__setattr__, h.__init__"]
)
def test_a_reader_that_shows_it_to_nobody_leaves_it_in_the_cluster(holder, step):
    source = job_of(MAKERS[0], [f"h = {holder}($)\n{step}\nv = h.item"], "len(v)")
    run = harness.split(source, random_handovers.TABLE, threshold=0)
    assert check(source, 1) == "held" and not any("driver" in note for note in run.collections)


def test_random_chains():
    assert outcomes_of(random_handovers, 200).count("held") >= 120
