"""The usual ways of organising code split, natively, and give CPython's answer."""

from harness import check


def test_dict_with_keywords_is_a_display():
    job = "def job(txns): return [{} for t in txns if t.declined]"
    called = check(job.format("dict(id=t.txn_id, big=t.declined)"), cuts=(300,))
    assert called.modes == {"parallel"} and called.engines == {"native"}
    assert "builtins.dict" not in called.programs[0]
