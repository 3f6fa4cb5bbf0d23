"""Lists that native code sorts by words: long ones by radix, and short ones by counting."""

import harness
import pytest
import tables

SOURCE = """
def job(txns):
    found = []
    for t in txns:
        if t.seq % 9 == 0 or t.seq % 2:
            n = 130 + t.seq * 40 if t.seq % 9 == 0 else t.seq * 37 % 131
            items = []
            for i in range(n):
                h = (i * 7919 + t.seq) % 211 - 100
                items.append(({key}, i))
            items.sort(key=lambda item: item[0], reverse=t.flag)
            digest = 0
            for _, i in items:
                digest = (digest * 31 + i) % 1000003
            found.append(digest)
    return found
"""


def radix_sorts(source, table):
    return harness.split(source, table).probes.get("codegen.radix_sort", 0)


@pytest.mark.parametrize(
    "key",
    [
        "h",
        "i // 3",
        "n - i",
        "h * 2**55",
        "h * -0.0 if i % 3 else h / 7",
        "(h % 3, h % 5 - 2, h)",
        "(h % 2, h % 3, h % 5, h)",
        "'a long shared start ' + str(h)",
        "(h % 4, str(h % 11), h)",
        "('abcdefgh'[: h % 8] + chr(0) * (h % 3 // 2), h % 5, -h)",
        "('é' * (h % 4), h)",
        "(h * 2**55 + i % 3, i % 2)",
        "h if i % 2 else h / 2",
        "(h,) if i % 2 else (h, 1)",
        "(h, None if i == 300 else i % 2)",
        "t.wild * h",
    ],
)
def test_order_and_ties(key):
    source, table = SOURCE.format(key=key), tables.awkward(40)
    harness.check(source, table, cuts=[15], thresholds=[300])
    assert key != "h" or radix_sorts(source, table) < radix_sorts(source, table)
