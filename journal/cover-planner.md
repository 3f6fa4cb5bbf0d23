# Choosing a cover

## The problem

A pass must read each needed key once, from one of three holders, with the busiest node near the
mean. Each piece has a fixed cost (a message, a result to merge), so there should be few. The catalog
may be stale. Planning has 5 ms at 10,000 chunks and may grow only 1.5 times by 10 million.

## Options

Only the last was built. The first three were rejected by reasoning.

- **Each whole range to its least loaded holder.** It cannot share a hot range, and it scatters
  neighbours over nodes, so nothing can be merged before it reaches the driver.
- **Max-flow over ranges.** Exact, but its work grows with the ranges, and its answer may split every
  range three ways.
- **"Take a third of this range", with each holder finding its own cuts.** It needs no catalog at the
  head, but replicas compact separately and so have different blocks: the thirds would not tile.
- **Quotas by holder set, then one walk in key order.** Placement uses few distinct triples, so the
  balancing problem has about as many groups as nodes, whatever the number of ranges. Water-filling
  each group in turn (24 sweeps) gives each holder a quota. The walk stays with a holder until its
  quota is used, and opens only the chunk that straddles the end.

## Figures

`planner_bench`: 10,000 ranges on 1,000 nodes in 32 cells, medians of 301 plans.

| chunks | driver + one head + one node | everything in one plan | busiest / mean |
|---|---|---|---|
| 10,000 | 0.104 ms | 4.2 ms | 1.121 |
| 100,000 | 0.149 ms | 3.5 ms | 1.062 |
| 1,000,000 | 0.143 ms | 3.2 ms | 1.064 |
| 10,000,000 | 0.139 ms | 3.0 ms | 1.062 |

The first row has no blocks to cut at, hence its worse balance. The benchmark adds blocks and not
ranges. Ten million *ranges* with interleaved triples would cost a head time in proportion to them.

The same run showed 10,600 runs for 10,000 ranges: the benchmark deals triples round robin, and then
almost no two neighbours share a holder. The planner cannot fix that, so placement gives neighbouring
ranges one triple.

`bench/hot_range.py` first showed the chosen cover only 1.9 to 3.4 times faster than a piece a range
(104 to 211 ms against 351 to 404), on 32 cores with a load of 60 to 90. The suspicion fell on the
balance. The kernel's figures for each worker cleared it: all twelve ran for 35 to 50 ms, and single jobs
in which none waited for a core took 55 to 60 ms, which is 6 times faster.

## What went wrong

- **A test asked for the impossible.** It wanted a 50x range on 8 nodes within 1.1 of the mean, and
  got 1.14. Twelve other ranges had the same three holders, so the best possible was 1.11. The test
  now compares with that bound, and the planner is within 3% of it.
- **A guess outweighed every observation.** A program's speed was total seconds over total records,
  starting from a guess worth 2 ms. For native code that is 200,000 records, so a piece of 2,500 slow
  records hardly moved it, and a simulated scan used 8 of 12 nodes. The estimate now moves half way, on
  a logarithmic scale, with each piece.
- **Fixed costs fed back.** With speed taken from the node's wait for a piece, a job over 100 records
  settled at six pieces on a busy machine: each piece's overhead looked like slow records, which called for
  more pieces. Workers now report processor time, which the node caps by the wait. The same job
  then took four pieces, on two nodes.
- **A seed in a gap lost a piece its replicas.** A change that moved views into pieces, where they had
  been copied, assumed that the last piece of a view ends where the view does. It ends earlier when
  the round does not need the keys before the next seed. The simulator's random rounds caught it
  before it was committed.

## Epochs

The design has the planner choose in both keys and epochs. A head cannot know how far a replica has
got, since that changes every few milliseconds, and the holder must decide anyway. So the planner
chooses keys, and the holder chooses segments and intake chunks for them.
