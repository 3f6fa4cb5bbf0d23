"""What a job saves may be unstorable, and still gets a plain answer."""

import pytest

import chunkwise


@pytest.mark.parametrize("result", ['{"a\\ud800": 1}', '[(1, "\\udc80")]', '{1: ["\\udc80"]}'])
def test_a_lone_surrogate_is_not_saved(db, numbers, result):
    with pytest.raises(chunkwise.InvalidInput, match="cannot be saved.*lone surrogate"):
        numbers.save(chunkwise.Source(f"def job(rows): return {result}", "job"), to="surrogates")
