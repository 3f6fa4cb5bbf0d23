"""After each random step, every token that there has ever been has exactly the model's rights.

For a longer search, set RIGHTS_SEEDS to the number of seeds."""

import contextlib
import http.client
import itertools
import json
import os
import random
import time

import jwt
import pytest
from rights_model import RIGHTS, Model, Token, User
from scripted_issuer import Issuer

STEPS = 90
TABLES = ["a", "b", "c"]
GROUPS = ["g", "h"]


class NothingToPick(Exception):
    """The step is left out."""


class Run:
    def __init__(self, seed, start, issuer, folder):
        self.random, self.start, self.issuer, self.folder = (
            random.Random(seed),
            start,
            issuer,
            folder,
        )
        self.cluster, self.model = start(), Model()
        self.tokens, self.backups = [], []
        self.names = [f"u{number}@example.com" for number in range(4)]
        self.times, self.turns = itertools.count(int(time.time()) - 1000), itertools.count()

    def ask(self, token, method, path, body=None):
        """The status and the answer. No token is the cluster's own."""
        node = self.cluster.nodes[next(self.turns) % self.cluster.size]
        headers = {"Authorization": f"Bearer {token.text if token else self.cluster.token}"}
        with contextlib.closing(http.client.HTTPConnection(node["address"], timeout=90)) as link:
            link.request(method, f"/v1/{path}", None if body is None else json.dumps(body), headers)
            response = link.getresponse()
            return response.status, json.load(response)

    def do(self, token, path, body=None, method="POST"):
        print(token and (token.user, token.id), method, path, body)
        status, reply = self.ask(token, method, path, body)
        assert status == 200, reply
        return reply

    def pick(self, choices):
        if not (choices := list(choices)):
            raise NothingToPick
        return self.random.choice(choices)

    def user(self):
        return self.pick(name for name in self.model.users if not name.startswith("group:"))

    def asker(self, *or_users):
        allowed = (
            t for t in self.model.alive if self.model.users[t.user].admin or t.user in or_users
        )
        return self.pick([None, *allowed])

    def keep(self, reply, parent):
        self.tokens.append(Token(reply["token"], reply["user"], parent, id=reply["id"]))
        self.model.alive.append(self.tokens[-1])

    def add_user(self):
        name = self.pick(n for n in self.names if n not in {*self.model.users, *self.model.removed})
        asker, admin = self.asker(), self.random.random() < 0.4
        self.keep(self.do(asker, "users", {"name": name, "admin": admin}), asker)
        self.model.users[name] = User(admin)

    def add_token(self):
        asker = self.asker(name := self.user())
        self.keep(self.do(asker, f"users/{name}/tokens", {}), asker)

    def sign_on(self):
        name = self.pick(self.names)
        claims = dict(
            email=self.pick([name, name, name, name.upper()]),
            sub=self.pick([name, name, name, "stranger", self.pick(self.names)]),
            email_verified=self.pick([True, True, True, None]),
            groups=self.random.sample(GROUPS, self.random.randrange(3)),
            iat=next(self.times),
        )
        print("sign on", claims)
        self.tokens.append(
            Token(self.issuer.token(name, exp=claims["iat"] + 7200, **claims), claims=claims)
        )

    def revoke(self):
        token = self.pick(self.model.alive)
        asker, keep_made = self.asker(token.user), self.random.random() < 0.3
        chosen = token if self.random.random() < 0.75 else None
        body = {"id": self.id_of(token) if chosen else "all", "keep_made": keep_made}
        reply = self.do(asker, f"users/{token.user}/revoke", body)
        assert reply["revoked"] == self.model.revoke(token.user, chosen, asker, keep_made)

    def id_of(self, token):
        """An issuer's tokens are known by their ends, which differ."""
        if not token.claims:
            return token.id
        end = jwt.decode(token.text, options={"verify_signature": False})["exp"]
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end))
        (user,) = (u for u in self.ask(None, "GET", "users")[1]["users"] if u["name"] == token.user)
        return next(
            t["id"] for t in user["tokens"] if (t["label"], t["expires"]) == ("sign-on", end)
        )

    def remove_user(self):
        name, asker, keep_made = self.user(), self.asker(), self.random.random() < 0.3
        self.do(asker, f"users/{name}?keep_made={keep_made}", method="DELETE")
        self.model.revoke(name, None, asker, keep_made)
        self.model.remove(name)
        self.names.append(f"u{len(self.names)}@example.com")

    def grant(self):
        name = self.user() if self.random.random() < 0.5 else f"group:{self.pick(GROUPS)}"
        table, right = self.pick(["*", *sorted(self.model.tables) * 2]), self.pick(RIGHTS)
        self.do(self.asker(), f"users/{name}/grant", {"table": table, "right": right})
        self.model.grant(name, table, right)

    def set_group(self):
        name, group, joins = self.user(), self.pick(GROUPS), self.random.random() < 0.6
        path, body = f"users/{name}/groups", {"group": group, "member": joins}
        if not joins and group in self.model.issued_groups(name):
            assert self.ask(None, "POST", path, body)[0] == 400
            return
        self.do(self.asker(), path, body)
        user = self.model.users[name]
        user.groups = user.groups | {group} if joins else user.groups - {group}
        user.issued_groups -= set() if joins else {group}
        user.untouched = False

    def create_table(self):
        name, maker = self.pick(sorted(set(TABLES) - self.model.tables)), self.asker(
            *self.model.users
        )
        self.do(maker, "tables", {"name": name, "columns": {"n": "int"}, "key": ["n"]})
        self.model.tables.add(name)
        if maker:
            self.model.users[maker.user].rights[name] = "admin"
            self.model.makers[name] = maker.user

    def back_up(self):
        some = [self.pick(sorted(self.model.tables))] if self.random.random() < 0.4 else []
        place = self.folder / f"backup{len(self.backups)}"
        print("back up", place.name, some)
        self.cluster.command("backup", place, *(f"--table={name}" for name in some))
        self.backups.append((place, set(some or self.model.tables), some, self.model.back_up()))

    def restore(self):
        place, tables, some, (makers, *saved) = self.pick(self.backups)
        asks_for_users = self.random.random() < 0.5
        print("restore", place.name, asks_for_users)
        for table in sorted(tables & self.model.tables):
            self.do(None, f"tables/{table}", method="DELETE")
            self.model.drop(table)
        self.cluster.command("restore", place, *["--users"] * asks_for_users)
        self.model.restore(tables, makers, *(saved if asks_for_users or not some else ({}, {})))

    def restore_elsewhere(self):
        self.pick(self.backups)
        print("a new cluster")
        self.cluster.command("down")
        self.cluster, self.model = self.start(), Model()
        if self.random.random() < 0.5:
            self.grant()
            self.check()
        self.restore()

    def restart(self):
        print("restart")
        self.cluster.kill_all()
        self.cluster.up()

    def observe(self, token):
        status, listing = self.ask(token, "GET", "users")
        if status == 401:
            return None
        rights = {}
        for table in sorted(self.model.tables):
            tries = [
                (f"tables/{table}/count", {}, 200),
                (f"tables/{table}/write", [], 200),
                ("users/nobody/grant", {"table": table, "right": "read"}, 400),
            ]
            got = [self.ask(token, "POST", path, body)[0] for path, body, _ in tries]
            allowed = len(got) - got.count(403)
            assert got[:allowed] == [status for _, _, status in tries][:allowed]
            rights[table] = RIGHTS[allowed]
        return listing["you"], listing["admin"], rights

    def expect(self, token):
        if name := self.model.present(token):
            rights = {table: self.model.right(name, table) for table in self.model.tables}
            return name, self.model.users[name].admin, rights
        return None

    def check(self):
        for token in self.tokens:
            assert self.observe(token) == self.expect(token), token


WEIGHTS = {Run.add_user: 4, Run.add_token: 6, Run.sign_on: 6, Run.revoke: 4, Run.remove_user: 1}
WEIGHTS |= {Run.grant: 6, Run.set_group: 3, Run.create_table: 3, Run.back_up: 2, Run.restore: 2}
WEIGHTS |= {Run.restore_elsewhere: 1, Run.restart: 1}


@pytest.mark.parametrize("seed", range(int(os.environ.get("RIGHTS_SEEDS", 3))))
def test_every_token_has_the_models_rights(start_cluster, tmp_path, seed):
    with Issuer() as issuer:
        # The log saves its state often, so that restarts read both that and commands.
        settings = dict(issuer.settings, workers=1, log_snapshot_epochs=16)
        run = Run(seed, lambda: start_cluster(3, **settings), issuer, tmp_path)
        for step in run.random.choices(list(WEIGHTS), list(WEIGHTS.values()), k=STEPS):
            with contextlib.suppress(NothingToPick):
                step(run)
                run.check()
        issuer.shutdown()
