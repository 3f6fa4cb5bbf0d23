# Retention without writing deletes

A table that takes 250,000 records a second must lose as many. The benchmark's key is (account, ts,
txn_id), so the old records are a few at the start of every account: no range or block is ever wholly
old. These options were reasoned about; only the last was built.

| option | why not |
|---|---|
| a sweeper that scans and writes ordinary deletes | doubles the operations through intake. If the column is not in the key, a record refreshed between the scan and the delete is lost |
| drop old records in compaction | replicas compact at different times, so one snapshot would have two answers |
| a log command on which each replica writes tombstones | every read of the table waits for a scan of the replica, and the host would have to replay layout changes |
| hide all records below a cutoff, whenever written | an acknowledged backfill would be invisible, even after the rule is removed |
| **a log command that hides the older records written through its epoch** | |

The last is a delete like any other, and costs the read path little: the splice treats a matching row as a
tombstone, and splices are cached. A block whose bounds rule the expiry out is not touched.

Compaction gives settled versions epoch 0 to save space, which would make an old-dated record that was
written *after* an expiry look as if it came before. I first planned to mark each layer with the
expiries that it has applied, but a layer copied from a peer with a later horizon breaks that. Now a
version that any known expiry matches by value keeps its true epoch.

The simulator expires by a column outside the key, with cutoffs that go down as well as up.

The leader's clock alone could delete everything, so the cutoff uses a time that most members have reached.
For the same reason a restore leaves the rule off, and an `int` column's unit is never guessed.

## Numbers that are not times

A rule in seconds on a column of `YYYYMMDD` deleted the whole table: 20260131 seconds is August 1970. The guard knew only
the other three units, looked at 4,096 records, and ran only when the rule was set.

| option | why not |
|---|---|
| a better guess when the rule is set | the table may be empty then, and rules that are already stored would go unchecked |
| refuse a rule that deletes every record | a stale table is rightly emptied, and one true time would hide the rest |
| give each expiry a lower limit | the only one with no race, but it changes the log's saved state, and the odd records would stay for ever with nobody told |
| **look for values from 1 to 1980 before each expiry, and pause** | |

Blocks whose statistics rule that interval out are not read, so a healthy table costs a walk over its block index. I first
chose 10^8 seconds (1973) as the limit, but `YYYYMMDDHHMM` taken for milliseconds lies in 1976.

## The write between the check and the expiry

The check read one snapshot and the expiry took everything up to its own, later, epoch. A `YYYYMMDD` acknowledged in between was
deleted unseen. These were reasoned about, and the last was built.

| option | why not |
|---|---|
| refuse the expiry if the table was written since the check | a table that is written all the time never expires |
| check each write against the rule | it costs the write path, and a write checked before the rule was set can commit after it |
| a lower limit on each expiry | it closes the race for this one check, and would have to grow with each new one |
| **the expiry carries the checked snapshot, and spares later writes** | |

Merges give settled versions epoch 0, so the log refuses an expiry whose snapshot is below the retention epoch: a later write might
have lost its epoch on some replicas. The saved state went to format 2. An expiry of format 1 has no snapshot and keeps its meaning.
The simulator now expires from a snapshot that lags the commit. It found my one mistake (seed 255): a bulk layer's rows all have epoch 0,
so a load between the check and the expiry was still deleted. Layers are now chosen by the checked snapshot too.

## Counts from another year

Seconds since 2001 read as 1996, and no single value tells the two apart. I first meant to ask for one recent time as a witness, but
one true time would hide a second writer's counts, and a stale table would never empty. The later origins in use (1980, 1990, 2000,
2001, 2010, 2015) all make a fresh count look at least ten years old. So the limit of 1980 became nine years ago, and the rule
stores the year from which its owner vouches for older times. An old stored rule pauses rather than guess. Earlier origins
(1900, 1601) give times in the future, and lose nothing. Zero and less stay "long ago", as released: they are that in every unit.
That was wrong, as they [mostly mean no time at all](bugs/loss-1012-retention-deleted-marks-for-no-time.md).

## The rules as of 0.6

- **An expiry is a delete at one snapshot.** It takes every record whose time is too old, of those written before
  the column was checked for it. Earlier snapshots still have them, so a running job sees no change. The table's description
  shows the `last_expiry`.
- **The first comes within about a second** of setting the rule, and cannot be undone.
- **An `int` column must fit its unit.** A positive value that lies before 1980, such as `20260131`, or seconds taken
  for `ms`, would be deleted whatever its age, so the rule is refused with that value. So is a rule under which none of
  the first 4,096 times is likely.
- **A mark for "no time" is not old.** The rule is refused if an `int` is zero or negative, or a `timestamp` lies before 1980, as `1970-01-01` and `0001-01-01` do.
  Give such records None. If they are times, `--oldest-year` with their year lets them expire: 1970 for 0, and 1969 for -1.
- **An `int` over nine years old needs your word**, since a count from 1980 or 2001 looks like an old one from 1970. If the rule would
  delete such a value, it is refused. `--oldest-year 2005` (`oldest_year=2005`) says that the times go back to that year.
  A rule that keeps records for nine years or more is refused without it.
- **If such a value is written later, the rule pauses** until it is corrected or deleted, or the rule is set with its year. `chunkwise describe` and the
  log of the commit log's leader name it. The check comes before each expiry, and what is written after it waits for the next.
- **Later ones come 64 times in `keep_seconds`**, but at least 30 s (a quarter of `snapshot_retention`)
  and at most an hour apart. A record that is written already too old lives until the next one.
- **A wrong clock makes expiry late, never early.** The time of day is one that most of the commit log's members have reached, on at least two machines. In a cluster of two, both nodes must have reached it.
  One slow clock delays nothing, unless its machine has most of the members, the nodes are on just two machines, or containers hide their machines.
- **Nodes on one machine,** in containers too, have only one clock, and a container that hides its machine's boot id, as LXC does, counts as no other machine. Then a rule starts from the time at which it
  is set. That is refused if the clock is over an hour ahead of the client's, or has jumped that far since the nodes started; a smaller lead is taken off. A clock that was wrong at their start, and that the client shares, cannot be told from a right one. 
  Among such containers it starts from the earliest time of any host. No rule is set while a host is silent; drain one that is gone for good.
- **While no second machine answers,** a rule goes on by the time for which the nodes have run, since one clock cannot tell a jump from a time switched off. Each stop of the whole cluster makes records
  expire later by its length and up to a minute more. The node's log says when that has added up. If the clock is right, set the rule again.
- **Space** returns once no snapshot from before the expiry is left, when the range is next compacted.
  A range with over an eighth of its records expired is compacted for that alone.
