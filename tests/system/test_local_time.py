"""Local time in a job is what it is in the client."""

import time
from datetime import datetime

import pytest

import chunkwise


def days(rows):
    return [datetime.fromtimestamp(row.at).day for row in rows]


@pytest.fixture
def in_new_york(db):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "America/New_York")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.known_issue("wrong-1909", raises=AssertionError)
def test_local_time_is_the_clients(table, in_new_york):
    rows = table({"at": "int"}, "at", [{"at": 1_790_000_000 + 3600 * hour} for hour in range(30)])
    try:
        answer = rows.run(days)
    except chunkwise.Refused as refusal:
        assert "zone" in str(refusal)
    else:
        assert answer == days(rows.scan())
