"""Batch 8: the repository of a fraud, risk, compliance and finance analytics team.

Written from TABLE.md and job.py alone. Weights and labels are model-labelled, and were set before
any job was run.

A job has large state if it keeps something for each account, card, device, merchant or matching
record of a share of the table. Fixed-size summaries, bounded rankings, one ordinary account's
history and a short sliding window over the current account do not count.
"""

HELD_BACK = True
