# Carried state: guess, check, repair

## The problem

A piece that reads state from earlier records (the previous record, a streak, a window, a smoothed
average, the current account's entry) does not know that state at its first record. A cut may fall
inside one account, since one account holds 2% of the table.

## Options

Reasoned about, with only the last built.

1. **Warm up on the records before the cut.** One round. But at a range's boundary those records are
   on another node, and the piece cannot know how far back is enough.
2. **Ship each piece's first records to the combiner.** The combiner would have to run job code,
   which a node must never do.
3. **Symbolic summaries.** One round, but each kind of state needs its own algebra, and a smoothed
   average has none that is exact in floats.
4. **Start from the loop's entry state and leave checkpoints.** A piece reports *links*, cut after
   32, 1,024, 32,768, ... records, each with its carry in and out. Where a seam does not match, a
   second round runs from the true carry and ends at the first checkpoint that it agrees with.

## Why the fourth

It needs no analysis of the state at all, and it cannot be wrong: an answer is a chain of links whose
carries match in types and bits. Retries that are cut differently, a range that splits between
rounds, prefix state (seeds from a first round) and the second round of a float sum all use the same
check. State keyed by the leading key is the case where a link that starts on a new key matches any
carry, so a cut between two accounts needs no second round.

The price is a second, short round for truly carried state.

## State that never forgets

Repairing every seam at once would cost pieces² when no repair ever rejoins its guess, because each
round changes the carry that the next seam was repaired from. After three rounds that no rule (below)
explains, only the first broken seam is repaired, so the work is linear, and the receipt says `partly`.
That also caught windows longer than a piece, which now have [lanes](repair-rounds.md).

## State that composes

I assumed that per-key state either forgets or is a plain accumulator. A table whose one key spans 28 of 30
pieces showed otherwise: of twelve everyday loops, eight ran one piece after another (46 to 51 rounds), among
them a running balance, "sum until the account changes" and "time since the first record".

One option was a symbolic summary from the analysis: a totals program for each key, with resets. It would take
two rounds, but needs a proof for each shape of code; it was not built. The one built learns from the repairs
themselves. Two runs of a link from different starts show, scalar by scalar, whether the state adds, keeps,
forgets or takes a maximum, and that forecasts every seam at once. It needs no proof, since the seam check
still decides. A float sum moves by the same ulps only from a start with the same last bits, so the forecast
uses the earlier run whose start is most alike.

| loop | rounds before | after, 30 pieces | after, 300 pieces |
|---|--:|--:|--:|
| running int balance | 51 | 3 | 6 |
| running float sum | 51 | 5 | 8 |
| running mean, reset at each key | 51 | 5 | 6 |
| first value; maximum so far | 51; 46 | 3 | not run |
| `groupby` with a sum over each group | 51 | 51 | not run |

The price is reading the hot key three to eight times, in parallel. `groupby` carries the group's records in
a growing list, which no rule fits.

## A wrong first design

A stop (`break`, an exception) first ended its link at the stop's key, followed by an "unread" link.
A stop at a piece's first record then gave a link with no keys, which nothing could overlap and so
nothing could replace. A stopped link now covers the rest of its piece and names the key apart.

## Two faults that the checks found

- **A wrong answer.** The body logs a key's state when the next key begins. A link that began on a new
  key passed the seam check whatever its carry, and then logged that carry's earlier key: a wrong guess.
  It needs a checkpoint to fall exactly where a key ends. The random jobs found it (3 of the first 1,400
  seeds), and so did the history checker, as a hash of only the last 32 records of an account. A stretch
  now drops the earlier key's state before its first record.
- **A wrong label.** `partly` first needed 100,000 serial records, so a chained hash over a small table
  was called `parallel`. It now depends only on how many rounds the repairs took and what share they read.
