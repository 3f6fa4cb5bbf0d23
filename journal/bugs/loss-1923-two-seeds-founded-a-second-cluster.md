# loss-1923: Two seeds that were set up again founded a second cluster with the same id

**Found by** an independent tester (a model).

**How it showed.** A cluster's two seeds died and left it. Set up again with their old command lines, they founded another with the same id and token, beside the living one, and acknowledged a write.

**Cause.** The id came from the secret alone. One seed that joined was proof enough that there was no older cluster, though it was as empty as the founder. The real leader did call out to its seeds, but a founder did not listen.

**Fix.**

- A founder with seeds on other hosts listens for 2 s, and asks those that it has heard of. It then simply joins the living cluster.
- A new cluster waits for all its founder's seeds on other machines.
- The first join draws a number, which is part of the cluster's name. A client that knows one founding [never acts on another](loss-1922-another-cluster-took-a-clients-writes.md).

| also weighed | verdict |
|---|---|
| refuse a founder that is its own only seed | it is the case in which all seeds are set up again, which a longer list only makes rarer. It now listens too, and refusing would break `--seed db1` on every machine |
| stop a cluster when another founding's leader calls it | both may have acknowledged writes by then, and a forgotten old machine could stop the one in use |
| put the number in the secret's id | every folder and mark is labelled with that before any log is read |

**Tests.** `test_one_founding.py`.

**Cost.** Founding takes 2 s longer, and the first table waits for every seed.

**Left.** If every seed is set up again while the real cluster has no leader in reach, a new client cannot tell. All that those machines hold and hear is as at a first start.
