"""The cluster's users, their tokens and their rights. Thread-safe."""

import urllib.parse
from typing import Any

from .records import Record
from .transport import Transport


def _path(user: str, verb: str = "") -> str:
    return f"/v1/users/{urllib.parse.quote(user, safe='')}{verb}"


class Users:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def list(self) -> list[Record]:
        """All users for an administrator, and otherwise yourself."""
        return [Record(user) for user in self._transport.get_json("/v1/users")["users"]]

    def add(self, name: str, *, admin: bool = False) -> str:
        """Returns the new user's token, which the cluster cannot show again."""
        return str(self._post("/v1/users", name=name, admin=admin)["token"])

    def remove(self, name: str) -> None:
        self._transport.change("DELETE", _path(name))

    def add_token(self, name: str, label: str = "") -> str:
        return str(self._post(_path(name, "/tokens"), label=label)["token"])

    def revoke_token(self, name: str, token_id: str) -> None:
        """`token_id` is as `list` shows it, or "all"."""
        self._post(_path(name, "/revoke"), id=token_id)

    def grant(self, name: str, right: str, table: str) -> None:
        """Sets the user's right to "none", "read", "write" or "admin". "*" is every table."""
        self._post(_path(name, "/grant"), right=right, table=table)

    def _post(self, path: str, **members: object) -> Any:
        return self._transport.change("POST", path, members)
