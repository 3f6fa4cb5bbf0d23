# hang-1183: A client stopped at a node of another cluster

**Found by** the tests, when one cluster took the port of another's killed node.

**How it showed.** The client sent its request there, body and all, and raised `Denied`, though its own cluster was well.

**Cause.** A client could not tell "wrong token" from "wrong cluster".

| option | verdict |
|---|---|
| try the next node after any `Denied` | the stranger still gets the write, and a revoked token would go round all nodes each time |
| name the cluster in the request | the stranger still gets the write |
| put the cluster in the token | tokens that were handed out lack it |
| **every response names its cluster** | chosen |

A client's cluster is the first that takes its token. Until then, `Denied` is final only when every address has been tried. Afterwards, anything but a `GET` goes only over a connection that has named that cluster, if need be in answer to `/health`.

**Tests.** `test_strangers.py`, which also reads what the stranger was sent.

**Cost.** 37 bytes in a response, and in Python one more round trip on a new connection that begins with a write or a job. A wrong token is reported after one try at each address.

**Left.** A stranger of release 0.5 names no cluster, so Python can send it a write, which it refuses. The client then goes on to the next node.
