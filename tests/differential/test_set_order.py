import tables
from harness import check


def test_a_set_made_by_set_algebra_keeps_its_order():
    source = """
        def job(txns):
            kept = []
            for t in txns:
                kept.append({t.big, t.seq * 8, t.k * 16, t.small * 32, 64, 128} - {64})
            return [list(members) for members in kept]
    """
    assert check(source, tables.awkward(40)).passes
