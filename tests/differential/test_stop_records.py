"""The driver runs the record at which a loop ends, and must find all that earlier ones left."""

import pytest
import tables
from harness import check

# A start, and a turn's code that sets `got` from what earlier turns have left.
CARRIED = {
    "last": ("last = None", "got, last = last, t.tag"),
    "step": ("last = 0", "got = t.seq - last; last = t.seq"),
    "two_back": ("a = b = None", "got, a, b = a, b, t.seq"),
    "branch": ("last = 0", "got = 'late' if last > 5 else 'early'; last = t.seq"),
    "helper": ("last = 0", "got = grade(last); last = t.seq"),
    "record": ("last = None", "got, last = (last and last.tag), t"),
    "tuple": ("last = (0, '')", "got = last[1]; last = (t.seq, t.tag)"),
    "new_list": ("last = []", "got = len(last); last = [t.seq] * (t.seq % 7 + 1)"),
    "wrapped": ("last = 0", "box = []; box.append(last); got = box[0]; last = t.seq"),
    "member": ("last = {'n': 0}", "got = last['n']; last['n'] = t.seq"),
    "total": ("n = 0", "got = n; n += t.seq"),
    "by_key": ("d = {}", "got = d.get(t.k); d[t.k] = t.seq"),
    "by_other_key": ("d = {}", "got = d.get(t.tag); d[t.tag] = t.seq"),
    "seen": ("s = set()", "got = t.tag in s; s.add(t.tag)"),
    "length": ("xs = []", "got = len(xs); xs.append(t.seq)"),
    "list_end": ("xs = [0]", "got = xs[-1]; xs.append(t.seq)"),
    "window": ("w = deque([0], maxlen=3)", "got = w[0]; w.append(t.seq)"),
}
ENDINGS = {
    "return": "if t.seq == 211: return t.seq, got",
    "break": "if t.seq == 211: found = got; break",
    "raise": "if t.seq == 211: raise ValueError(got)",
    "class": "kind = KeyError if got in (0, None) else OSError\nif t.seq == 211: raise kind('x')",
    "pair": "pair = (t.k, got); at = t.seq\nif at == 211: return pair",
    "either": "if t.seq < 9: got = 0\nif t.seq == 211: return got",
    "lazy": "each = (n for n in [got])\nif t.seq == 211: return list(each)",
    "break_in_try": "try:\n  if t.seq == 211: found = got; break\n  1 / t.k\nexcept: pass",
    "handler": "try:\n  if t.seq == 211: return int('x')\nexcept ValueError: found = got",
    "finally": "try:\n  if t.seq == 211: return 1\nfinally:\n  if t.seq == 211: print(got)",
    "tested": "if got is not None and t.seq == 211: return got",
}


@pytest.mark.parametrize("extra", ["pass", "for n in (1, 2): pass"], ids=["plain", "unrolled"])
@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("carried", CARRIED)
def test_a_value_of_earlier_records_is_used_only_where_the_loop_ends(carried, ending, extra):
    start, turn = CARRIED[carried]
    end = ENDINGS[ending].replace("\n", "\n" + " " * 16)
    source = f"""
        from collections import deque
        def grade(n):
            if n > 5: return 'late'
            return 'early'
        def job(txns):
            {start}; found = 'nothing'
            for t in txns:
                {extra}
                {turn}
                {end}
            return found
        """
    run = check(source, tables.awkward(), cuts=(3, 60))
    assert "sequential" not in run.modes or "try" in end


@pytest.mark.parametrize("pairs", ["pairwise(txns)", "zip(txns, txns[1:])"])
@pytest.mark.parametrize("test", ["b.seq == 211", "b.seq == 211 and a.k >= 0"])
@pytest.mark.parametrize(
    "body",
    [
        "for a, b in {}:\n    if {}: return a.tag, a.x, b.x",
        "return next(a.x for a, b in {} if {})",
    ],
)
def test_the_first_pair_that_passes_a_test(pairs, test, body):
    source = "from itertools import pairwise\ndef job(txns):\n  " + body.format(pairs, test)
    run = check(source, tables.awkward(), cuts=(3, 60))
    assert run.exception is None and "sequential" not in run.modes


def test_the_cause_of_an_exception():
    source = """
        def job(txns):
            last = 0
            try:
                for t in txns:
                    got, last = last, t.seq
                    if t.seq == 211: raise ValueError("x") from KeyError(got)
            except ValueError as error:
                return error.__cause__.args
        """
    assert check(source, tables.awkward(), cuts=(3, 60)).modes == {"parallel"}


@pytest.mark.parametrize("limit", [0, 999])
def test_a_search_of_a_dict_that_a_list_of_rules_has_filled(limit):
    source = """
        def job(txns, limit):
            last = {}
            def note(t): last[t.k] = t.x
            def ignore(t): pass
            rules = [note, ignore]
            for t in txns:
                for rule in rules: rule(t)
            return any(x > limit for k, x in last.items())
        """
    check(source, tables.awkward(), cuts=[60], thresholds=[0], limit=limit)
