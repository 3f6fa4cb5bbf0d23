"""The analysts who take turns to submit a benchmark's jobs.

Nodes keep users' processes apart and share their time among users, so one user's figures flatter.
"""

import argparse
import contextlib
import itertools
import resource
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import chunkwise
from chunkwise.transport import FEW_NODES

from .target import Target

USERS = 300
MOST_TOKENS = 32  # That the cluster allows one user.
CHANGES_AT_ONCE = 50

Turns = Iterator[chunkwise.Table]  # The table as each user sees it, round and round. Thread-safe.


def add_users_option(parser: argparse.ArgumentParser) -> None:
    def count(text: str) -> int:
        if int(text) < 1:
            raise argparse.ArgumentTypeError("it must be at least 1")
        return int(text)

    text = f"who take turns; 1 is the cluster's own token ({USERS})"
    parser.add_argument("--users", type=count, default=USERS, help=text)


def describe_users(count: int) -> str:
    return "one user" if count == 1 else f"{count} users"


@dataclass(frozen=True)
class Users:
    """A plain value, so that each client process can make its own connections."""

    target: Target
    tokens: Sequence[str]

    @staticmethod
    def enrol(target: Target, count: int, part: int = 0, parts: int = 1) -> "Users":
        """One part of `count` users who may read the table. They may be there from an earlier run.

        A single user is the cluster's own, so that any number of parts can share it.
        """
        if count == 1:
            return Users(target, [target.token])
        if count < parts:
            raise SystemExit(f"{parts} parts need at least as many users, or else just one")
        with target.connect() as db, ThreadPoolExecutor(CHANGES_AT_ONCE) as pool:
            held = {user.name: len(user.tokens) for user in db.users.list()}

            def token_of(number: int) -> str:
                name = f"bench-{number}"
                if held.get(name) == MOST_TOKENS:
                    db.users.revoke_token(name, "all")
                token = db.users.add_token(name) if name in held else db.users.add(name)
                db.users.grant(name, "read", target.table)
                return token

            return Users(target, list(pool.map(token_of, range(part, count, parts))))

    def part(self, part: int, parts: int) -> "Users":
        """Parts have different users, if there are enough."""
        return Users(self.target, self.tokens[part % len(self.tokens) :: parts])

    @contextlib.contextmanager
    def turns(self, connect: Callable[[str], chunkwise.Database] | None = None) -> Iterator[Turns]:
        """Each user is a client of its own, whose handshakes are over before its first job.

        `connect` takes a token, and is the target's by default.
        """
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        with self.target.connect() as db:
            nodes = len(db.status()["nodes"])
        with contextlib.ExitStack() as stack:

            def open_table(token: str) -> chunkwise.Table:
                db = stack.enter_context((connect or self.target.connect)(token))
                # A client asks a few nodes in turn, and keeps to one among many.
                for _ in range(nodes if nodes <= FEW_NODES else 1):
                    table = db.table(self.target.table)
                return table

            with ThreadPoolExecutor(8) as pool:
                tables = list(pool.map(open_table, self.tokens))
            yield itertools.cycle(tables)
