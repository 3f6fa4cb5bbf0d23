"""What a job saves may be unstorable, or what it raises huge, and it still gets a plain answer."""

import contextlib
import functools
import io
import json

import pytest
from ledgers import transport_to

import chunkwise
from chunkwise.transport import Request


@pytest.mark.parametrize("result", ['{"a\\ud800": 1}', '[(1, "\\udc80")]', '{1: ["\\udc80"]}'])
def test_a_lone_surrogate_is_not_saved(db, numbers, result):
    with pytest.raises(chunkwise.InvalidInput, match="cannot be saved.*lone surrogate"):
        numbers.save(chunkwise.Source(f"def job(rows): return {result}", "job"), to="surrogates")


@pytest.mark.parametrize("unit", ["é\x01", '"€\\', "😀a"])
def test_long_texts_of_wide_characters_come_whole(shared_cluster, numbers, unit):
    def outcome(statement):
        job = {"source": f"def f(t): {statement}", "function": "f", "result_format": "repr"}
        request = Request("POST", f"/v1/tables/{numbers.name}/jobs", json.dumps(job).encode())
        with contextlib.closing(transport_to(shared_cluster, 0)) as transport:
            return json.loads(transport.call(request, 60, 60)[0])

    text = unit * 500_000
    raised = outcome(f"raise ValueError({unit!r} * 500_000)")["exception"]
    assert raised["message"] == text
    assert raised["traceback"].startswith("Traceback")
    assert raised["traceback"].endswith(f"\nValueError: {text}\n")
    assert outcome(f"return {unit!r} * 500_000")["value"] == repr(text)


@pytest.mark.parametrize("keys", [(0, 1, 2), ("a", "b", "c")])
def test_a_warm_cache_prints_only_for_new_calls(numbers, keys):
    @functools.cache
    def noisy(key):
        print("miss", key)
        return 2

    noisy(keys[0])
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        numbers.run(lambda rows, keys: sum(noisy(keys[r.n % 3]) for r in rows), keys=keys)
    assert printed.getvalue() == f"miss {keys[1]}\nmiss {keys[2]}\n"


def test_sorting_a_table_in_place_is_refused_even_in_a_try(numbers):
    def first(rows, accounts):
        try:
            accounts.sort(reverse=True)
        except Exception:
            pass
        return accounts[0].n

    with pytest.raises(chunkwise.Refused, match=r"`.sort\(\)` on a table.*use sorted\(\)"):
        numbers.run(first, accounts=numbers)
