"""The cluster's users, their tokens and their rights. Thread-safe."""

import builtins
import sys
import urllib.parse
from typing import Any

from .records import Record
from .transport import Transport


def _path(user: str, verb: str = "") -> str:
    return f"/v1/users/{urllib.parse.quote(user, safe='')}{verb}"


def _what_is_left(reply: Any) -> list[str]:
    of_06 = (
        "a node of 0.6 answered, which may leave tokens that the user made; revoke all of theirs"
    )
    notes = list(reply.get("left", [f"{of_06} through a node that has been upgraded"]))
    sys.stderr.writelines(f"note: {note}\n" for note in notes)
    return notes


class Users:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def list(self) -> list[Record]:
        """All users for an administrator, and otherwise yourself. A group is "group:NAME"."""
        return [Record(user) for user in self._transport.get_json("/v1/users")["users"]]

    def add(self, name: str, *, admin: bool = False, days: int | None = None) -> str:
        """Returns the new user's token, which the cluster cannot show again. It expires after
        `days`: 90 unless given, and never with 0."""
        return str(self._post("/v1/users", name=name, admin=admin, days=days)["token"])

    def remove(self, name: str, *, keep_made: bool = False) -> builtins.list[str]:
        """It also does what `revoke_token(name, "all")` does, and returns the same."""
        path = _path(name, "?keep_made=true" if keep_made else "")
        return _what_is_left(self._transport.change("DELETE", path))

    def bind(self, name: str, subject: str) -> None:
        """From now on only the sign-on issuer's account with this `sub` is that user."""
        self._post(_path(name, "/account"), subject=subject)

    def add_token(self, name: str, label: str = "", *, days: int | None = None) -> str:
        return str(self._post(_path(name, "/tokens"), label=label, days=days)["token"])

    def revoke_token(
        self, name: str, token_id: str, *, keep_made: bool = False
    ) -> builtins.list[str]:
        """`token_id` is as `list` shows it, or "all". Tokens that came from it end too. Prints and
        returns notes of what it could not end."""
        reply = self._post(_path(name, "/revoke"), id=token_id, keep_made=keep_made or None)
        return _what_is_left(reply)

    def add_to_group(self, name: str, group: str) -> None:
        self._post(_path(name, "/groups"), group=group)

    def remove_from_group(self, name: str, group: str) -> None:
        self._post(_path(name, "/groups"), group=group, member=False)

    def grant(self, name: str, right: str, table: str) -> None:
        """Sets the right of a user or a "group:NAME" to "none", "read", "write" or "admin".
        "*" is every table."""
        self._post(_path(name, "/grant"), right=right, table=table)

    def _post(self, path: str, **members: object) -> Any:
        given = {name: value for name, value in members.items() if value is not None}
        return self._transport.change("POST", path, given)
