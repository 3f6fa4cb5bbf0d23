"""A fraud, risk and finance analytics team's repository: 60 jobs and the modules that they share.

Weights and labels are model-labelled. State counts as large if it has an entry for each account,
card, device, address or merchant, or holds a share of the records, such as the hot account's whole
history. A short window of one account at a time counts as small.
"""
