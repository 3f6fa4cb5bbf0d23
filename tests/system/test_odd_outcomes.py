"""What a job raises or saves may be huge or unstorable, and still gets a plain answer."""

import pytest

import chunkwise


def test_a_huge_exception_comes_whole_but_its_texts_are_cut(numbers):
    def job(rows):
        raise ValueError("\x01é" * (3 << 20))

    with pytest.raises(ValueError) as raised:
        numbers.run(job)
    assert raised.value.args == ("\x01é" * (3 << 20),)
    submitted = numbers.submit(job)
    assert submitted.receipt is not None
    described = submitted._outcome["exception"]
    assert described["message"].endswith("[the rest of the message was dropped]")
    assert len(described["message"]) + len(described["traceback"]) < 2 << 20


@pytest.mark.parametrize("result", ['{"a\\ud800": 1}', '[(1, "\\udc80")]', '{1: ["\\udc80"]}'])
def test_a_lone_surrogate_is_not_saved(db, numbers, result):
    with pytest.raises(chunkwise.InvalidInput, match="cannot be saved.*lone surrogate"):
        numbers.save(chunkwise.Source(f"def job(rows): return {result}", "job"), to="surrogates")
