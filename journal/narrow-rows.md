# Narrow rows

**Problem.** After [pieces dealt their own rows](dealing-in-pieces.md), jobs with large state still took 4.6 to 17 times as long as C++ written for each. The aim was twice that, plus 3 ns, by replacing the path that a row takes.

**Outcome. The aim is missed again.** The rows' format, both dealers, the folding, a bucket's order and the staging of calls were replaced. The calls between nodes, and how a part reaches a worker, were not.

## The budget

It was set before the first build, for a row of `jumps`: an int key, a position, a float and a short text. By hand that job takes 30 ns, so the aim is 63.

| touch | budget |
|---|--:|
| scan and both compiled loops | 15 |
| staged calls to columns | 3 |
| hash, deal and pack | 8 |
| worker to node, node to owner, owner to worker | 22 |
| unpack and order | 10 |
| fixed costs | 5 |
