"""A collection that stays in the driver passes trivially, so tests count those that did not."""

import random_collections
import random_views


def outcomes_of(generator, count):
    return [generator.check(generator.write(seed), seed) for seed in range(count)]


def test_views_and_held_collections_serve_every_use():
    outcomes = outcomes_of(random_collections, 400)
    assert sum("view" in outcome for outcome in outcomes) >= 30


def test_only_a_loop_that_cannot_raise_becomes_a_view():
    outcomes = outcomes_of(random_views, 400)
    assert outcomes.count("view") >= 60 and outcomes.count("raised") >= 60
