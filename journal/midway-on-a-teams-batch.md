# Midway, on a team's batch

`batch7` is 60 jobs that an independent author (a model) wrote as a team's repository. Nobody who changed the product had read it. It was scored once, on 2ccb0bfe, in turn with release 0.5 (ccd09133).
Two of its jobs are now known by name and by their errors.

The machine ran nothing else: 16 EPYC cores, 3 nodes, 20 million records, 300 users, 40 in flight, no writes, 30 s on a restarted cluster. Timed answers were not checked.

```sh
python3 bench/compare_wide.py --score batch7 --seed 4242 --records 20000000 --parts everyday --rounds 1 --check 0
```

| everyday mix, three runs | jobs a second | failed | interactive p99 |
|---|---|---|---|
| 0.5 | 7.3, 6.4, 6.8 | 5 of 258, 9 of 233, 7 of 245 | none: over 1% failed |
| 2ccb0bfe | 10.1, 10.0, 10.3 | 13 of 343, 10 of 341, 10 of 351 | the same |
| DuckDB, six runs | 17.7 to 21.6 | 0 | 16.6 to 28.7 s |

So the rate is 1.49 times 0.5's and half of DuckDB's, where twice DuckDB's is wanted. Only `alert_load_by_day` and `backtest_rules` failed, neither of which is wholly parallel. The errors that were seen were timeouts of 60 s,
and once, on the new build, a step of 1,491 MiB against the limit of 1,024.

On 400,000 records with `hold_above=500`, both builds gave CPython's answer in 120 runs of 120. Of 58 splittable jobs, every pass was parallel in 53 on 0.5 and 54 now, and native in 50 and 54.
`device_rings` was parallel on 0.5 and is not now. The driver's share was not measured, so these are upper bounds on coverage.

The month-end mix of the forty heavy jobs, with 2,000 writes a second, ran at 7.7 to 8.5 jobs a second on 0.5 and 8.1 to 10.8 now, with a p99 of 11.9 to 13.2 s and 8.5 to 10.9. The rates overlap.

After this score the batch was opened for tuning, and its plans joined those on record. Later figures for it are not at first sight.
