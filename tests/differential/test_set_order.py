import os
import pickle
import subprocess
import sys

import pytest
import tables
from harness import check, split


def test_a_set_made_by_set_algebra_keeps_its_order():
    source = """
        def job(txns):
            kept = []
            for t in txns:
                kept.append({t.big, t.seq * 8, t.k * 16, t.small * 32, 64, 128} - {64})
            return [list(members) for members in kept]
    """
    assert check(source, tables.awkward(40)).passes


@pytest.mark.known_issue("wrong-21")
def test_a_set_that_holds_none_has_the_clients_order():
    source = "def job(txns): return [list({None, *range(t.seq)}) for t in txns]"
    check(source, tables.awkward(60), cuts=[20])


@pytest.mark.known_issue("wrong-21")
def test_a_set_of_strings_has_the_order_of_the_clients_hash_seed():
    words = "list({str(n) for n in range(40)})"
    client = subprocess.run(
        [sys.executable, "-c", f"print({words})"],
        env={**os.environ, "PYTHONHASHSEED": "1"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert str(pickle.loads(split(f"def job(txns): return {words}").value)) == client.stdout.strip()
