# Splitting a hot key whose state grows

On 128 machines the hot account had 3.2 million records, and three per-account jobs did not end in 20 s. Their scans took 0.2 to 0.6 s. The rest was one lane
through the account, which handed a growing list or dict from piece to piece: each hand-over decoded, converted, encoded, hashed and compressed all of it.

## Options

| option | outcome |
|---|---|
| Keep each piece's part of a list aside, and join the parts once | Reasoned only. It is linear, but serves lists alone, and the median is still one process's |
| Copy the key's columns to one node, and run one piece | Reasoned only. About 35 bytes a record into a node that takes 100 MB a second: 3 s for 8 million |
| Fold each piece's writes, and send each piece the entries that it looks up | Reasoned only. It fails as soon as a write depends on a read |
| Work out each record's entry in a keyed stage, and join it back to the record | Reasoned only. Two exchanges of every row, each with the table's whole key |
| End the pass before the key, let CPython run the group on a slice of the table, and start another | Reasoned only. It loses every fact that needs a pass to run to its end. A helper that yields `list(group)` would bring all its records to the driver |
| Plan the finished piece program again for that key, and turn the result into a link | Chosen |

The last works because, within one key, a per-account set *is* state at another key, and a per-account list is a list over a table. Both were split already. Starting from
the finished program means that `groupby`, a dict at the leading key, a variable that the loop resets and a keyed stage are all one case. Starting from the carry at the
first seam means that nothing has to be known of how a group opens. And since the job's objects are not touched, any step can give up and leave a lane.

The planner does not know sinks, so the excerpt appends its calls to lists, and a small program makes them again from there. Sinks that share no variable get separate lists.
With one list, a count that ignores the set would have gone through the set's exchange.

Keeping the state at a stop, to go on from there, would have meant running `finish` in the middle of a key. But nearly every stop is where the state is first made,
a few records in, so the pass's own program runs up to the stop and the attempt is thrown away.

## Figures

`bench/hot_keys.py`: the hot account of a table of 160 million (8 million records) and 1.6 million of its neighbours', in 24 ranges on 8 nodes of one worker, which shared 4 threads
of a machine with a load of 55 to 70. Seconds are the median of three runs after one that compiles, and each digest was the same both ways.

| job | lane: s | MB to the driver | split: s | MB | rounds |
|---|--:|--:|--:|--:|--:|
| spend_jump_against_own_median | 10.2 | 1 | 0.45 | 1 | 3 |
| likely_subscriptions | 9.1 | 130 | 0.93 | 1 | 5 |
| refunds_without_purchase (a set of pairs) | 8.9 | 107 | 1.6 | 1 | 6 |
| refunds_without_purchase (a dict that is reset) | 7.3 | 111 | 0.75 | 3 | 7 |
| new_device_big_transfer | 1.5 | 19 | 0.54 | 0.2 | 5 |

With only four threads this shows the end of the quadratic cost, and little of the parallel gain. It has not been run on separate machines.

On the table of 20 million, where the account has a million records, forcing a split cost 5 to 30 ns more for each of the table's records, and 1 to 4 more rounds. Hence the
threshold of 1.5 million. Keys are split in turn, so the *n*-th largest needs *n* times that.

## What went wrong

- Just after a load, one run took 5.3 s and brought 128 MB to the driver. My guess is that a range was cut between two rounds, which breaks a seam before the split part; a lane
  then ran on through all of that. Lanes now end there. It has not come again, but neither did it in six runs before the change.
- `rows = list(rows)`, the spelling in our own manual, was not streamed, because binding the variable again leaves an `iter` in between. The tests of this work found that.
- A hub whose set is kept whole was split too, and its members then came to the driver, past a small memory limit. Such a key stays in one piece, where it can have a page file.

## Not done

- A rolling float sum beside a window never forgets its rounding, so it is one lane: 2.6 to 5.5 s here, most of it converting the window at each hand-over. It used to take several
  rounds of forecasts first.
- Windows that do converge cost 450 ns a record or more (1.4 to 10 s for `peak_spend_in_window`), for the same reason: a window is converted at every checkpoint.
- A sort with a key function, or a loop over indexes, in a group's closing code gathers the list in one piece, once.
