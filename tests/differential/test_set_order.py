import os
import pickle
import subprocess
import sys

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


class NoneOfPython312:
    def __hash__(self):
        return 0xFCA86420


def test_a_set_that_holds_none_has_the_order_of_python_3_12_in_every_piece():
    source = "def job(txns): return [list({None, *range(t.seq % 1 + 40)}) for t in txns]"
    orders = pickle.loads(split(source, tables.awkward(60), cuts=[20]).value)
    none = NoneOfPython312()
    assert orders == [[None if each is none else each for each in {none, *range(40)}]] * 60


def test_a_set_of_strings_has_the_order_of_hash_seed_zero():
    words = "list({str(n) for n in range(40)})"
    client = subprocess.run(
        [sys.executable, "-c", f"print({words})"],
        env={**os.environ, "PYTHONHASHSEED": "0"},
        capture_output=True,
        text=True,
        check=True,
    )
    assert str(pickle.loads(split(f"def job(txns): return {words}").value)) == client.stdout.strip()
