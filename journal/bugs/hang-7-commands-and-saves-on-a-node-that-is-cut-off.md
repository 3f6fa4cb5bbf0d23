# Commands and saves stayed on a node that was cut off, and a lost reply cost 35 s

Found by independent testers (models), recording requests under faults.

**Commands.** A node that is cut off from the log holds a request for 30 s, which was all of the command's patience, so it failed without trying another. A lost reply was waited for
for 35 s, and with one node never asked for again. Now, after 2 s of silence, the command asks that node on another connection whether it can reach the log, and still has the request. If not,
it moves on or sends again. That takes 4 to 7 s.

Short timeouts that grow, as the Python client has, were rejected: a load's pages and its commit may rightly take many seconds, and would be done over and over just when the cluster is busy.
The last node is still given its full time, since `status` needs no log. Only one reply of a call is taken for lost, since behind a proxy the question may reach another node.

**Saves.** A node gave up only jobs that waited for a round or a page. Waits of a save, and for a user's rights, now count too. A save that was committing ends with `OutcomeUnknown`, on which
both clients send the same call to another node, so it is made once.

**Tests.** `test_moving_on.py`.

**Cost.** A slow request causes one small one every 2 s. When the whole log is down, a command fails up to 4 s later for each further node, and within a minute.

**A node that reaches the log but not a range's holders** kept its jobs too. It now gives one up after 4 s without progress, if a range of its tables has a majority for the rest of the
cluster and none that answers this node (`test_broken_links.py`).
