import heapq
from itertools import pairwise


def job(records):
    gaps = (((b.at - a.at).days, b.user_id) for a, b in pairwise(records) if a.user_id == b.user_id)
    return heapq.nlargest(10, gaps)
