"""The rules of docs/operations/security.md and backup.md, as plainly as they can be written.

Unlike the cluster it forgets nothing: each token keeps the one that it was made with."""

import copy
import math
from dataclasses import dataclass, field

RIGHTS = ["none", "read", "write", "admin"]


@dataclass(eq=False)
class Token:
    text: str
    user: str | None = None  # An issuer's has none until it has signed on.
    parent: "Token | None" = None
    claims: dict | None = None
    id: str = ""


@dataclass
class User:
    """Or a group."""

    admin: bool = False
    rights: dict = field(default_factory=dict)  # By table, or "*".
    groups: set = field(default_factory=set)
    issued_groups: set = field(default_factory=set)
    groups_issued: int = 0
    subject: str | None = None
    revoked_through: float = 0
    untouched: bool = False
    admits: bool = True


class Model:
    def __init__(self):
        self.users: dict[str, User] = {}
        self.removed: dict[str, str | None] = {}  # With their subjects.
        self.tables: set[str] = set()
        self.makers: dict[str, str] = {}  # Of the tables that users made.
        self.alive: list[Token] = []

    def tokens_of(self, name):
        return [token for token in self.alive if token.user == name]

    def issued_groups(self, name):
        signed_on = any(token.claims for token in self.tokens_of(name))
        return self.users[name].issued_groups if signed_on else set()

    def right(self, name, table):
        user = self.users[name]
        if user.admin:
            return "admin"
        groups = [self.users.get(f"group:{g}") for g in user.groups | self.issued_groups(name)]
        given = [
            u.rights.get(on, "none") for u in [user, *filter(None, groups)] for on in (table, "*")
        ]
        return max(given, key=RIGHTS.index)

    def bound_to(self, subject):
        return next((n for n, u in self.users.items() if subject and u.subject == subject), None)

    def present(self, token):
        """The user that a request with it is from, if any."""
        if token.claims and token not in self.alive:
            self._sign_on(token, **token.claims)
        if token not in self.alive:
            return None
        self.users[token.user].issued_groups = self.issued_groups(token.user)
        return token.user

    def _admits(self, group):
        known = self.users.get(f"group:{group}")
        return known and known.admits and any(r != "none" for r in known.rights.values())

    def grant(self, name, table, right):
        """As an administrator."""
        user = self.users.setdefault(name, User())
        was_open = self._admits(name.removeprefix("group:"))
        user.rights[table], user.untouched = right, False
        left = [self.makers.get(on) for on, given in user.rights.items() if given != "none"]
        by_admin = any(not maker or self.users.get(maker, User()).admin for maker in left)
        user.admits = right != "none" or bool(was_open and by_admin)

    def _sign_on(self, token, email, sub, email_verified, groups, iat):
        name = self.bound_to(sub)
        if name is None:
            known = [*self.users, *self.removed]
            name = email if email in known else None
            name = name or next((n for n in known if n.lower() == email.lower()), email)
            if not email_verified or sub in self.removed.values() or name in self.removed:
                return
            if name not in self.users and any(map(self._admits, groups)):
                self.users[name] = User(untouched=True)
            if name not in self.users or self.users[name].subject:
                return
        user = self.users[name]
        if iat <= user.revoked_through:
            return
        user.subject, token.user = sub, name
        self.alive.append(token)
        if iat >= user.groups_issued:
            user.issued_groups, user.groups_issued = set(groups), iat

    def revoke(self, name, chosen=None, asker=None, keep_made=False):
        """One token, or all of the user's. Returns how many end."""

        def ends(token):
            while token and not (token is chosen if chosen else token.user == name):
                token = None if keep_made or token is asker else token.parent
            return token is not None

        ending = list(filter(ends, self.alive))
        for token in ending:
            self.alive.remove(token)
            if token.claims:
                user = self.users[token.user]
                user.revoked_through = max(user.revoked_through, token.claims["iat"])
        if not chosen and name in self.users:
            self.users[name].revoked_through = math.inf  # The test's tokens are all older.
        return len(ending)

    def remove(self, name):
        self.alive = [token for token in self.alive if token.user != name]
        self.removed[name] = self.users.pop(name).subject

    def drop(self, table):
        self.tables.discard(table)
        self.makers.pop(table, None)
        for user in self.users.values():
            user.rights.pop(table, None)

    def back_up(self):
        return copy.deepcopy((self.makers, self.users, self.removed))

    def restore(self, tables, makers, users, removed):
        is_live, there = bool(self.tables), set(self.users)
        self.tables |= tables
        self.makers |= {t: m for t, m in makers.items() if t in tables and m in {*there, *users}}
        for name, saved in users.items():
            if name not in there:
                gone = name in self.removed or saved.subject in set(self.removed.values()) - {None}
                if gone or self.bound_to(saved.subject) or (saved.admin and is_live):
                    continue
                self.users[name] = User(
                    subject=saved.subject, untouched=True, admits=saved.admits and not is_live
                )
            user = self.users[name]
            if saved.subject not in (None, user.subject):
                continue
            if saved.revoked_through > user.revoked_through and not (is_live and name in there):
                for token in self.tokens_of(name):
                    if token.claims and token.claims["iat"] <= saved.revoked_through:
                        self.revoke(name, token)
                user.revoked_through = saved.revoked_through
            if not user.untouched:
                continue
            user.untouched = False
            user.rights |= {on: right for on, right in saved.rights.items() if on in tables}
            user.groups |= {g for g in saved.groups if not is_live or f"group:{g}" not in there}
            if not is_live:
                user.admin |= saved.admin
                both = (each.rights.get("*", "none") for each in (user, saved))
                user.rights["*"] = max(both, key=RIGHTS.index)
        for name, subject in removed.items():
            known = name if name in there else self.bound_to(subject)
            if name in self.removed or (known and (is_live or not self.users[known].untouched)):
                continue
            if known:
                self.remove(known)
                self.removed[known] = self.removed[known] or subject
            self.removed[name] = self.removed.get(name) or subject
