# loss-1922: Another cluster acknowledged a client's writes

**Found by** two independent testers (models).

**How it showed.** Two clusters took one issuer's tokens, and a node of one took a dead node's address in the other. 4 of 49 acknowledged writes and 4 of 50 new tables were in the wrong cluster. Given three addresses, 5 of 12 `chunkwise load`s went there too.

**Cause.** A client took the name in any reply that accepted its token, even in place of one that it knew. That assumed that only its own cluster takes its token, which sign-on had ended.

**Fix.** A name is only ever made more exact. Every request carries it, and a node of another cluster answers 421 before it reads the token. Python passes it to the command that it runs for a load.
A client with several addresses first asks them all for their names. It passes over a cluster that refuses its token, and stops if two are left.

| how long to wait for silent addresses | verdict |
|---|---|
| until they time out | 3 s for every command while one machine is down |
| not at all | the quickest node decides |
| **1 s after the last answer, and 0.2 s once most have answered** | chosen |

**Tests.** The last three in `test_strangers.py`.

**Cost.** One connection to each given address (64 at most) when a client starts, and that wait if one is silent.

**Left.** A new client that can reach only the stranger has nothing to compare it with. The command takes a name in `CHUNKWISE_CLUSTER`.
