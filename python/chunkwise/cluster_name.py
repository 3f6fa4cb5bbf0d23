"""A cluster's name, by which a client keeps to it: the id of its secret, a dash, and the number of
its founding. A node that has yet to join gives only the id and the dash. The program does the same
in server/api/cluster_name.h."""

import http.client
import queue
import random
import threading
from collections.abc import Callable, Sequence

from .errors import InvalidInput

MOST_ASKED = 64
# Seconds to wait for the rest, once one node has answered, and once most have.
PATIENCE = 1.0
LAST_PATIENCE = 0.2

# Sends a GET of a path to an address, with the client's token. None if there is no answer.
Get = Callable[[str, str], http.client.HTTPResponse | None]


def named_in(response: http.client.HTTPResponse) -> str:
    """A proxy's own reply names none, nor does one in parts."""
    return response.getheader("Chunkwise-Cluster", "") or response.getheader(
        "Chunkwise-Joining", ""
    )


def is_open(name: str) -> bool:
    return not name or name.endswith("-")


def may_be_one(one: str, other: str) -> bool:
    if not one or not other or one == other:
        return True
    return (is_open(one) or is_open(other)) and one.split("-")[0] == other.split("-")[0]


def _ask_names(addresses: Sequence[str], get: Get) -> tuple[dict[str, str], int]:
    """An address of each cluster, by its name, and how many addresses gave a name."""
    answers = queue.SimpleQueue[tuple[str, str]]()

    def ask(address: str) -> None:
        name = ""
        try:
            response = get(address, "/health")
            name = named_in(response) if response else ""
        finally:
            answers.put((name, address))

    for address in addresses:
        threading.Thread(target=ask, args=[address], daemon=True).start()
    found: dict[str, str] = {}
    named = 0
    for _ in addresses:
        patience = LAST_PATIENCE if 2 * named > len(addresses) else PATIENCE
        try:
            name, address = answers.get(timeout=patience if named else None)
        except queue.Empty:
            break
        named += bool(name)
        same = next((each for each in found if may_be_one(each, name)), "")
        if name and is_open(same):
            found.pop(same, None)
            found[name] = address
    return found, named


def find_cluster_at(addresses: Sequence[str], get: Get) -> str:
    """The cluster that they lead to, if any says. One that refuses the token is passed over."""
    asked = random.SystemRandom().sample(addresses, min(len(addresses), MOST_ASKED))
    found, named = _ask_names(asked, get)
    if len(found) > 1 or named < len(asked):
        for name, address in list(found.items()):
            response = get(address, "/v1/node?timeout=2")
            if response and response.status == http.HTTPStatus.UNAUTHORIZED:
                del found[name]
    if len(found) > 1:
        which = ", and ".join(f"{address} is of {name}" for name, address in found.items())
        raise InvalidInput(
            f"the addresses lead to different clusters, and neither refuses the token: {which}. "
            "Give the addresses of only one"
        )
    return next(iter(found), "")
