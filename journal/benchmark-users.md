# 300 users in every benchmark

Every headline figure had one user, though on 64 machines 40 users got half of one user's rate. The fleet's "300 clients" shared one token.

`bench/rig/users.py` now makes the users and hands each job to the next. Jobs that run alone take turns too, since an analyst's job meets a cold worker then as well.

| choice | why |
|---|---|
| A client for each user, not one connection whose token changes | That is what a node sees. Handshakes are made before the clock starts, and the processes of a mix wait for each other in place of a fixed second |
| Each process has its own part of the users | Otherwise five processes on three nodes would hold 4,500 connections. It also lets the fleet's machines make their users without sharing tokens |
| `--users 1` is the cluster's own token | It reproduces the earlier figures, and any number of processes can share it |
| `growth.py` keeps one user | A cold worker's constant cost would hide growth |

A mix says so when a client process uses over 70% of a core. The clients were not measured at thousands of jobs a second, or with 300 users over TLS.

## Labels

"Interactive" in the fleet's report used to mean small state, which left out just the jobs that set the p99. It is now a required field, model-labelled.
An answer's size depends on the table's, so the limit of 1 MB is taken at 1.25 billion records. To find the answers that grow, each of the 246 jobs ran in CPython on 50,000 and 200,000 records.
Nearly all of those are cut to a length. Nine jobs are not interactive:

| reason | jobs |
|---|---|
| the whole graph | `tuning.account_pagerank`, `suspicious_rings`, `three_party_cycles`; `batch3.dense_core` |
| not splittable | `tuning.labelling_sample`, `batch3.train_perceptron` |
| a large answer | `batch2.audit_sample`; `batch4.what_came_before_fraud`, and `expense_claim_lines`, which is usually of the hot account |

These batches had been run before they were labelled. A new one is labelled by its author, first.
