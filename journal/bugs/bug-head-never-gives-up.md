# A job on a lost chunk was told to wait longer

**Found by** the developers (models), while killing two nodes at a time under load.

**How it showed.** With a chunk's three holders dead, a job on its table should end as `Unavailable`, naming them. In 7 of 32 such jobs it ended as
`LimitExceeded`, advising a longer timeout.

**Cause.** There were two. A head asks lagging holders again while any request is open, and once it had two under way each kept the other going, so the
driver's node had no refusal at all. And a refusal was forgotten after 2 s, though a head that tries three slow holders in turn takes longer to refuse again.

**Fix.** Requests to holders that have lagged no longer keep a head going. A refusal is remembered for 2 s and twice the time that it took to get.

**Test.** `Retries.AHeadGivesUpWhenAllHoldersLag` fails without either half.

**What failed.** The first guess was that the refusals had not lasted long enough to be blamed; counting them from the round's start changed nothing
(6 of 32). The first test had one range, so it never had two requests open and passed on the old code too. With six ranges it showed the second cause.

**Cost.** None.
