"""Native code's stand-ins for CPython, on edge values, and inner loops that leave values behind."""

import random_columns
import random_layouts
import random_leftovers
import random_operations
import random_values
from seeds import outcomes_of


def test_operations_on_numbers_text_decimals_and_times():
    assert outcomes_of(random_operations, 600).count("parallel native") >= 500


def test_edge_values_as_keys_addends_ranks_and_held_items():
    assert outcomes_of(random_values, 100).count("held") >= 50


def test_variables_that_keep_what_an_earlier_turn_gave_them():
    assert outcomes_of(random_leftovers, 200).count("parallel") >= 120


def test_kept_values_that_change_their_kind():
    assert outcomes_of(random_columns, 150).count("native") >= 75


def test_state_that_changes_its_layout_late_in_a_piece():
    assert outcomes_of(random_layouts, 100).count("native") >= 75
