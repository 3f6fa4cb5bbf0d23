"""What the clients do. Each role is one thread; the roles of a process share a Client.

Every batch has a *witness*: a key that shows whether the batch has been applied. For a write it is
a new key, and for a delete one that is surely there. If the outcome is unknown, nothing touches the
witness again, and a Detective finds the first snapshot in which it changed.
"""

import collections
import contextlib
import math
import random
import time
from dataclasses import replace

from . import jobs
from .record import TABLE, UNKNOWN_OUTCOMES, UNREACHABLE, Failure
from .transports import Http, Library

HOT_ACCOUNT = 40
BUSY_ACCOUNTS = 60
# Pairs of keys at the two ends of the table, which all writers overwrite.
CONTENDED = [[(0, 0, pair), (10**6, 0, pair)] for pair in range(2)]
STATUSES = ["ok"] * 5 + ["declined"] * 4 + ["", "gel\u00f6scht"]


def random_row(rng, key, batch):
    amount = round(rng.uniform(-0.2, 1) * 10 ** rng.randrange(7), 2)
    return [*key, batch, amount, rng.choice(STATUSES), rng.choice([None, *range(12)])]


class Client:
    def __init__(self, cluster, log, options, began):
        self.log = log
        self.options = options
        self.addresses = cluster.addresses
        self.http = Http(cluster)
        self.library = Library(cluster.connect())
        users = [replace(cluster, own_token=token) for token in cluster.user_tokens]
        self.users = [(Library(user.connect()), Http(user)) for user in users]
        self.snapshots = collections.deque(maxlen=20000)
        self.newest = 0
        self.unknown = collections.deque()
        self._began = began
        self._shunned = {}

    def age(self):
        return time.monotonic() - self._began

    def account(self, rng):
        """The busy accounts drift, so that ranges fill at one end and empty at the other."""
        if rng.random() < 0.25:
            return HOT_ACCOUNT
        return 1 + int(self.age() / 2) + rng.randrange(BUSY_ACCOUNTS)

    def node(self, rng):
        """Any node, but seldom one that just failed: waiting on it would starve the record."""
        now = time.monotonic()
        answering = [one for one in self.addresses if self._shunned.get(one, 0) < now]
        return rng.choice(answering if answering and rng.random() < 0.98 else self.addresses)

    def perform(self, transport, **request):
        request = {"via": transport.name, "timeout": self.options.timeout, **request}
        outcome = self.log.perform(request, transport)
        if outcome.get("snapshot") and not request.get("at"):
            self.snapshots.append(outcome["snapshot"])
            self.newest = max(self.newest, outcome["snapshot"])
        if "node" in request and outcome.get("error") in (
            "Unavailable",
            UNREACHABLE,
            *UNKNOWN_OUTCOMES,
        ):
            self._shunned[request["node"]] = time.monotonic() + 3
        return outcome

    def read(self, rng, transport, **request):
        if transport.name == Http.name:
            request = {"node": self.node(rng), "timeout": self.options.timeout / 3, **request}
        return self.perform(transport, **request)

    def some_snapshot(self, rng):
        """Mostly the latest (None); otherwise one that was seen, or the number before it."""
        if rng.random() < 0.65 or not self.snapshots:
            return None
        back = int(len(self.snapshots) ** rng.random())
        return max(self.snapshots[-back] - rng.randrange(2), self.snapshots[0])


class Writer:
    def __init__(self, client, rng, over_http):
        self._client = client
        self._rng = rng
        self._transport = client.http if over_http else client.library
        self._keys = collections.deque()  # Oldest first. Only this writer touches them.
        self._unsure = set()  # Keys that a batch of unknown outcome may yet change.
        self._made = client.log.new_id() * 10**7
        self._new_identity()

    def step(self):
        if self._acknowledged and self._rng.random() < 0.05:
            self._resend()
        elif len(self._keys) > self._wanted_keys() and self._rng.random() < 0.6:
            self._delete()
        else:
            self._write()

    def _wanted_keys(self):
        options = self._client.options
        tide = 0.6 + 0.4 * math.sin(2 * math.pi * self._client.age() / options.tide_seconds)
        return options.records * tide / (2 * options.processes)

    def _new_identity(self):
        self._identity = random.randrange(1, 2**64)
        self._sequence = 0
        self._acknowledged = collections.deque(maxlen=20)

    def _new_key(self):
        self._made += 1
        return self._client.account(self._rng), self._rng.randrange(10**5), self._made

    def _write(self):
        rng, client = self._rng, self._client
        bulk = rng.random() < 0.02
        fresh = [self._new_key() for _ in range(200 if bulk else rng.choice([1, 3, 10, 25, 60]))]
        old = [rng.choice(self._keys) for _ in range(rng.randrange(6))] if self._keys else []
        shared = rng.choice(CONTENDED) if rng.random() < 0.25 else []
        batch = client.log.new_id()
        rows = [random_row(rng, key, batch) for key in fresh + old + shared + fresh[1:2]]
        request = {"id": batch, "kind": "load" if bulk else "write", "rows": rows}
        if rng.random() < 0.01:
            rows[-1][4] = "not a number"
            request["invalid"] = True
        outcome = self._send(request, witness=fresh[0])
        if "snapshot" in outcome:
            self._keys.extend(fresh)
            for key in shared:  # Tells the checker the order of batches with one number.
                client.read(rng, client.library, kind="get", key=key, at=outcome["snapshot"])
        elif outcome["error"] in UNKNOWN_OUTCOMES:
            self._keys.extend(fresh[1:])
            self._unsure.update(fresh[1:] + old)

    def _delete(self):
        keys = [self._keys.popleft() for _ in range(min(len(self._keys), self._rng.randrange(120)))]
        witness = next((key for key in keys if key not in self._unsure), None)
        if witness is None:
            self._keys.extend(keys)
            return self._write()
        request = {"id": self._client.log.new_id(), "kind": "delete", "keys": keys}
        outcome = self._send(request, witness)
        if outcome.get("error") in UNKNOWN_OUTCOMES:
            keys.remove(witness)
            self._unsure.update(keys)
        if "error" in outcome:
            self._keys.extendleft(keys)

    def _send(self, request, witness):
        rng, client = self._rng, self._client
        seen = client.newest
        if self._transport is client.http:
            self._sequence += 1
            request.update(writer=self._identity, sequence=self._sequence, first_tried_after=seen)
            request["nodes"] = [client.node(rng) for _ in range(rng.choice([1, 3, 3]))]
            request["timeout"] = client.options.timeout / 3
            if rng.random() < 0.05:
                request["hang_up_after"] = rng.uniform(0.0001, 0.005)
        elif rng.random() < 0.1:
            request["timeout"] = rng.choice([0.01, 0.3, 1])
        outcome = client.perform(self._transport, witness=witness, **request)
        if outcome.get("error") in UNKNOWN_OUTCOMES:
            client.unknown.append(Case(witness, request["kind"] != "delete", seen))
            self._new_identity()
        elif "snapshot" in outcome and self._transport is client.http and request["kind"] != "load":
            self._acknowledged.append(request)
        return outcome

    def _resend(self):
        request = dict(self._rng.choice(self._acknowledged), hang_up_after=None)
        request.update(kind="resend", of=request.pop("id"), nodes=[self._client.node(self._rng)])
        self._client.perform(self._client.http, **request)


class Case:
    """A batch of unknown outcome, which is not in snapshot `without` and is in `within`."""

    def __init__(self, witness, appears, without):
        self.witness = witness
        self.appears = appears
        self.without = without
        self.within = None
        self.opened = time.monotonic()
        self.due = 0


class Detective:
    def __init__(self, client, rng):
        self._client = client
        self._rng = rng

    def step(self):
        for _ in range(len(self._client.unknown)):
            case = self._client.unknown.popleft()
            if time.monotonic() < case.due or not self._solve(case):
                self._client.unknown.append(case)

    def _solve(self, case):
        client = self._client
        while case.within is None or case.within > case.without + 1:
            at = case.within and (case.without + case.within) // 2
            request = {"kind": "get", "key": case.witness, "at": at, "timeout": 1}
            outcome = client.read(self._rng, client.http, **request)
            if "error" in outcome:
                return outcome["error"] == "SnapshotExpired" and at is not None
            if bool(outcome["found"]) == case.appears:
                case.within = outcome["snapshot"]
            else:
                case.without = outcome["snapshot"]
                if at is None:
                    case.due = 2 * time.monotonic() - case.opened
                    return False
        return True


class Reader:
    def __init__(self, client, rng):
        self._client = client
        self._rng = rng
        self._keys = collections.deque(CONTENDED[0] + CONTENDED[1], maxlen=200)

    def step(self):
        rng, client = self._rng, self._client
        draw = rng.random()
        if draw < 0.6:
            keys = self._keys if rng.random() < 0.5 else rng.choice(CONTENDED)
            request = {"kind": "get", "key": rng.choice(keys)}
        elif draw < 0.998:
            request = {"kind": "scan", **self._bounds(), "limit": rng.choice([40, 1000])}
        else:
            request = {"kind": "scan", "from": None, "before": None, "limit": 5000}
        transport = rng.choice([client.library, client.http, client.http])
        at = client.some_snapshot(rng)
        outcome = client.read(rng, transport, at=at, roam=rng.random() < 0.5, **request)
        if outcome.get("found"):
            self._keys.append(rng.choice(outcome["found"])[:3])

    def _bounds(self):
        account, ts = self._client.account(self._rng), self._rng.randrange(10**5)
        if account == HOT_ACCOUNT:
            return {"from": [account, ts], "before": [account, ts + 1500]}
        return {"from": [account, ts], "before": [account + 1, ts // 2]}


class Designer:
    """Adds columns that no batch fills. They must change no other value, at any snapshot."""

    def __init__(self, client, rng):
        self._client = client
        self._rng = rng

    def step(self):
        client = self._client
        column = {"name": f"added{client.log.new_id()}", "type": self._rng.choice(["int?", "str?"])}
        with contextlib.suppress(Failure):
            client.http.fetch(client.node(self._rng), f"/v1/tables/{TABLE}/columns", column)
            client.log.note("column", **column)


class Analyst:
    def __init__(self, client, rng):
        self._client = client
        self._rng = rng

    def step(self):
        rng, client = self._rng, self._client
        if client.options.save_share and rng.random() < client.options.save_share:
            return self._save()
        if client.options.hoard_share and rng.random() < client.options.hoard_share:
            name, parameters = jobs.MUST_BE_STOPPED, {}
        elif client.options.package_share and rng.random() < client.options.package_share:
            name, parameters = jobs.WITH_PACKAGES, {"percent": rng.uniform(50, 99)}
        else:
            name = rng.choice(list(jobs.PARAMETERS))
            parameters = jobs.PARAMETERS[name](rng, client.account(rng))
        user = rng.randrange(len(client.users)) if client.users else None
        library, http = client.users[user] if client.users else (client.library, client.http)
        transport = library if name == jobs.WITH_PACKAGES else rng.choice([library, http])
        detached = transport is http and rng.random() < client.options.detach_share
        client.read(
            rng,
            transport,
            kind="job",
            job=name,
            user=user,
            collector=client.node(rng) if detached else None,
            pick_up_after=client.options.pick_up_after,
            parameters=parameters,
            at=client.some_snapshot(rng),
            timeout=client.options.timeout,
        )

    def _save(self):
        rng, client = self._rng, self._client
        if len(client.snapshots) > 100:  # An empty result would give the columns no types.
            client.read(
                rng,
                client.http,
                kind="job",
                job=jobs.SAVED,
                parameters=jobs.PARAMETERS[jobs.SAVED](rng, None),
                at=None,
                timeout=client.options.timeout,
                save={
                    "table": f"saved{client.log.new_id()}",
                    "mode": rng.choice(["create", "replace", "append"]),
                    "reader": client.node(rng),
                },
            )
