# Stalls of the event loop, and slow clients

## The problem

One thread answers everything on a node, heartbeats included. In 348de94, 1.8 MB of JSON parameters held it for 17 s, and a
result of 400 MiB held it for so long that the client took the node for dead and ran the job again elsewhere. Four uploads that
announced 128 MiB and sent a byte every 5 s held all the memory for requests, and needed no right on the table. 200 unread scans
took a node to 3.7 GB.

## Measuring

`longest_stall_seconds` is the loop thread's own processor time over one turn. Wall time would count waits for a core, and no test
could rely on it. The thread's clock takes a system call, so it is read only when a millisecond has passed. The measure misses
a call that blocks without computing.

To find causes, a timer on that clock took a backtrace every 8 ms, and the backtraces of any turn over 30 ms were kept. That was a
throwaway patch, and much quicker than reading code.

The first guess was that parsing and formatting were the trouble, and that copies were nearly free. Touching 128 MiB of fresh
memory took 73 to 79 ms in this virtual machine, and 461 ms once, probably where the host had yet to back it. Unmapping it took 15 ms.
So one `std::string` copy of a legal message breaks the limit, and so can a destructor.

## What each change gained

The longest stall on any of three nodes that shared four cores of a busy machine; one run of each build. The first column is after
the changes to the HTTP side: a linear JSON builder, long bodies parsed on other threads, responses as ropes that are sent in steps,
and listings written 32 KiB at a time.

| request | HTTP side only | its causes | with `aside.h` and `disposal.h` |
|---|---|---|---|
| write of 120 MiB | 278 ms | encoding a chunk for each holder; decoding, checking and copying it there; a trailer that made the buffer grow | under 30 ms |
| write of 1,000,000 JSON records | 115 ms | the same | under 30 ms |
| a job that lists 200 MiB | 192 ms | decoding a driver's message; unmapping the job's images | 64 ms |
| an exception with 50 MiB of text | 134 ms | decoding the outcome | under 30 ms |
| load page of 1,000,000 records | 37 ms | freeing it | under 30 ms |
| 15 MiB of source; 1,500,000 parameters; 100 tables of 1,024 columns; 10,000 users | under 30 ms | | under 30 ms |

The 64 ms were many images, each under the 4 MiB from which blocks were freed elsewhere. With images going from 128 KiB, the
large results and the write of 120 MiB together gave a longest stall of 17 ms.

Options that lost:

- **Huge pages for large blocks.** Touching 128 MiB then took 7 ms, twice, but the 461 ms above was with them too, and they depend on a
  setting of the kernel. They would shrink stalls and bound none.
- **Freeing at each site.** The last owner of a buffer is often a cache, a cancelled task or a finished closure. One sized
  `operator delete` covers them all.
- **Measuring a message before encoding it** (not built) walks every small message twice. The encoder instead gives up when it
  would pass 2 MiB, and starts again on another thread.

## Slow clients

Deadlines alone do not help: a client chooses its own timeout, and honest links can be slow. So speed matters only when somebody
waits. The designs considered, of which only the last was built:

| design | flaw |
|---|---|
| reserve the announced length, and drop slow holders | announcing is free, so a queue of such uploads delays others by 2 s for every four |
| charge bytes as they arrive | many honest uploads fill the budget with halves, and then finish one at a time |
| reserve 16 times what has arrived, oldest request first | holders can wait for each other; so one may pass the budget when nobody else will give any back |

A page's size is unknown until it is read, so a read reserves a likely size first, and gives it up if the read takes over a second:
otherwise scans of a range that is down would block writes to other tables.

With the same 200 unread scans the node had 860 MB after 5 s, and was back at 113 MB 35 s later, while the clients were still connected. Beside
the slow uploads, a write of 200 KB took 0.01 s. The JSON parameters took 0.08 s, and the result of 400 MiB came in 9 s from one run of its job.

## Still over the limit

A `presplit` into 10,000 ranges on four nodes takes 60 to 74 ms, in `Layout` and `ReplicaHost::reconcile`, which goes over all of a
node's ranges. With that many, later epochs take 30 to 50 ms as well. It needs to become incremental. The test of ten thousand chunks has a limit of its own for that reason.
A burst of `get`s of records far over 1 MiB can pass the memory budget, as each reserves only that much beforehand.

## Three teardowns at 56 to 60 ms

The check had failed once each for the shared cluster, after `test_word_parameters.py`, and after `test_the_latest_of_many_rounds_comes_first`. A preloaded timer took the stacks of every turn over 4 ms, at a load of over 100.

- In the last, each node described its 1,200 shares for the web page in one turn, of 15 to 27 ms. It now lets others in every 2 ms.
- In `test_word_parameters.py` no node had a turn of over 6 ms. Its cluster is the shared one, whose figure is the longest since it started, so any earlier test of that process may have caused it.
- Over the 1,400 tests that use only the shared cluster, its longest turn was a trim, of 18 ms on all three nodes: it looked every parked range up for every kept chunk. It now sorts them by table once, and was not among the long turns of a second run.
- Next come removing many segments' files at once (11 to 19 ms), and settling many replicas (up to 12). Both were left as they are. No turn came near 50 ms, so that these were the failures' causes is likely and not shown.
- A wrong guess: a starting node reads the whole standard library, which takes 14 to 19 ms. But that is before its loop runs, and is not counted.
