"""A load that the cluster has given up on."""

import dataclasses

import pytest

import chunkwise
from chunkwise.transport import Transport


@pytest.mark.known_issue("hang-72", raises=AssertionError)
def test_its_commit_is_not_tried_again(table, monkeypatch):
    numbers = table({"n": "int"}, "n")
    send, commits = Transport.send, []

    def abandon_first(transport, attempt, request):
        if request.path.endswith("/commit"):
            commits.append(request)
            path = request.path.removesuffix("commit") + "abandon"
            query = {name: request.query[name] for name in ("id", "load")}
            send(transport, attempt, dataclasses.replace(request, path=path, query=query))
        return send(transport, attempt, request)

    monkeypatch.setattr(Transport, "send", abandon_first)
    with pytest.raises(chunkwise.Unavailable, match="was abandoned"):
        numbers.load([{"n": 1}], timeout=2)
    assert len(commits) == 1
