"""A load that the cluster has given up on."""

import dataclasses

import pytest

import chunkwise
from chunkwise.transport import NodeFailure, Transport


@pytest.mark.parametrize("step", ["stage", "commit"])
def test_its_requests_are_not_tried_again(table, monkeypatch, step):
    numbers = table({"n": "int"}, "n")
    send, attempts = Transport.send, []

    def abandon_during_first(transport, attempt, request):
        if request.path.endswith(f"/{step}"):
            attempts.append(request)
            if len(attempts) == 1:
                path = request.path.removesuffix(step) + "abandon"
                query = {name: request.query[name] for name in ("id", "load")}
                abandon = dataclasses.replace(request, path=path, query=query, body=None)
                send(transport, attempt, abandon)
                raise NodeFailure(attempt.address, TimeoutError(), sent=True)
        return send(transport, attempt, request)

    monkeypatch.setattr(Transport, "send", abandon_during_first)
    with pytest.raises(chunkwise.Unavailable, match="was abandoned"):
        numbers.load([{"n": 1}], timeout=10)
    assert len(attempts) == 2
    assert list(numbers.scan()) == []
