"""A job that runs for over a second is recorded twice, and on a busy machine any job may."""

from collections.abc import Sequence
from typing import Any


def less_running(events: Sequence[Any]) -> list[Any]:
    """Leaves out the one extra event that each slow job may have beside that of its end."""
    rest = [event for event in events if event.get("state") != "running"]
    running = [event for event in events if event.get("state") == "running"]
    ids = {event["id"] for event in running}
    assert len(ids) == len(running) and ids <= {event.get("id") for event in rest}, events
    assert all(event["seconds"] >= 1 for event in running), events
    return rest
