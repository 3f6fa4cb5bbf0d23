"""A collection that stays in the driver passes trivially, so tests count those that did not."""

import random_collections
import random_demands
import random_picks
import random_searches
import random_sets
import random_sources
import random_timings
import random_views
import random_walks
from seeds import outcomes_of


def test_views_and_held_collections_serve_every_use():
    outcomes = outcomes_of(random_collections, 250)
    assert sum("view" in outcome for outcome in outcomes) >= 15
    assert sum("held" in outcome for outcome in outcomes) >= 100


def test_only_a_loop_that_cannot_raise_becomes_a_view():
    outcomes = outcomes_of(random_views, 250)
    assert outcomes.count("view") >= 40 and outcomes.count("raised") >= 40


def test_a_loop_over_a_held_collection_has_every_class_of_state():
    assert outcomes_of(random_sources, 150).count("held") >= 50


def test_pieces_go_through_sets_in_cpythons_order():
    assert outcomes_of(random_sets, 60).count("parallel native") >= 20


def test_searches_that_cannot_be_split_run_natively_in_the_driver():
    assert outcomes_of(random_searches, 100).count("natively") >= 15


def test_picked_records_count_only_while_their_guards_stand():
    assert outcomes_of(random_picks, 200).count("picked") >= 50


def test_queues_and_frontiers_become_passes():
    assert outcomes_of(random_walks, 40).count("as passes") >= 15


def test_lazy_iterators_and_sort_keys_see_changes_when_cpython_does():
    assert outcomes_of(random_timings, 300).count("held") >= 60


def test_a_reader_that_wants_little_sees_what_cpythons_would():
    assert sum("held" in outcome for outcome in outcomes_of(random_demands, 250)) >= 100
