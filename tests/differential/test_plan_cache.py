"""A driver's plans serve later jobs with other numbers, unless those numbers shaped them."""

from harness import check

REUSED = "a plan was reused"


def test_other_numbers_reuse_the_plan():
    source = """
        def job(txns, floor, weights):
            last, total = {}, 0
            for t in txns:
                if t.amount_usd > floor and t.ts - last.get(t.account, 0) > weights[0]:
                    total += weights[1]
                last[t.account] = t.ts
            return total
    """
    before = check(source, floor=1.5, weights=[3, 4], cuts=[50]).probes.get(REUSED, 0)
    after = check(source, floor=90.0, weights=[10**6, 7], cuts=[50]).probes[REUSED]
    assert after - before == 4  # Both engines, with state held and not.


def test_a_number_that_the_analysis_read_is_not_changed_under_it():
    source = """
        def job(txns, start):
            first = start
            for t in txns:
                if not first:
                    first = t.txn_id + 1
            return first
    """
    for start in (1, 0, 2, 0, 1):
        check(source, start=start, cuts=[50])


def test_views_of_one_loop_keep_their_own_numbers():
    source = """
        from collections import defaultdict
        def payees(txns, floor):
            paid = defaultdict(list)
            for t in txns:
                if t.amount_usd >= floor:
                    paid[t.account].append(t.counterparty)
            return paid
        def job(txns, low, high):
            many = payees(txns, low)
            few = payees(txns, high)
            return many[1], few[1], many[2], few[2]
    """
    check(source, low=1.0, high=50.0, cuts=[50])
    check(source, low=80.0, high=5.0, cuts=[50])
