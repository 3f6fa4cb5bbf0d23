"""A client that looks before it works: counts, heads, samples, and a job that raises."""

from . import jobs

WORD = 2**64


def _mix(word):
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 % WORD
    word = (word ^ word >> 27) * 0x94D049BB133111EB % WORD
    return word ^ word >> 31


def is_sampled(account, fraction, seed):
    """Which accounts a sample has must never change, so the checker can know them."""
    return _mix((account + _mix(seed + 1)) % WORD) >> 11 < fraction * 2**53


class Explorer:
    def __init__(self, client, rng):
        self._client = client
        self._rng = rng

    def step(self):
        rng, client = self._rng, self._client
        request = {"kind": rng.choice(["count", "head", "scan", "job"])}
        if request["kind"] == "job":
            name = rng.choice([jobs.RAISES, jobs.RAISES, "count", "hash_by_account"])
            parameters = jobs.PARAMETERS[name](rng, None)
            request.update(job=name, parameters=parameters, timeout=client.options.timeout)
        else:
            request.update({"from": None, "before": None})
        if request["kind"] == "head":
            request["limit"] = rng.choice([1, 5, 300])
            request["from"] = rng.choice([None, [client.account(rng)]])
        if request["kind"] == "scan" or rng.random() < 0.5:
            request["sample"] = [rng.choice([0.1, 0.5, 0.9]), rng.randrange(3)]
        transport = rng.choice([client.library, client.http])
        client.read(rng, transport, at=client.some_snapshot(rng), **request)
