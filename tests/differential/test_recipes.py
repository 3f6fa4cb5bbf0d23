"""Large collections are computed only as far as they are read; see
docs/internals/lazy-collections.md."""

import textwrap

import harness
import pytest
import random_recipes
import tables
from seeds import outcomes_of

JOB = """\
from collections import Counter, defaultdict
class Ledger:
    def __init__(self, txns):
        self.counts = Counter()
        for t in txns:
            self.counts[t.seq %% 90] += 1
    def count(self, key):
        return self.counts[key]
def job(txns):
%s
"""


def ways_of(body):
    """Checks the answer on a table that seems large, and says what became of its recipes."""
    source = JOB % textwrap.indent(textwrap.dedent(body), "    ")
    before = harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, tables.awkward(), "job", {})
        run = harness.split(source, tables.awkward(), threshold=16, scale=10**6)
        assert harness.answer_of(run) == expected
    prefix = "driver.recipe_"
    used = [name for name, count in run.probes.items() if count > before.get(name, 0)]
    return {name.removeprefix(prefix) for name in used if name.startswith(prefix)}


@pytest.mark.parametrize(
    "body",
    [
        "n = Counter(t.seq % 90 for t in txns)\nkeys = [3, 5, 999]\nreturn [n[k] for k in keys]",
        "return Ledger(txns).count(4)",
        "by_id = {t.seq: t for t in txns}\nreturn by_id[7].x",
        "seen = {(t.big, t.tag) for t in txns}\nreturn (7, 'a') in seen",
        """
        near = defaultdict(list)
        for t in txns:
            near[t.seq].append(t.big)
            near[t.big].append(t.seq)
        return near[7]
        """,
    ],
)
def test_only_the_keys_that_are_looked_up_are_computed(body):
    assert ways_of(body) == {"scanned"}


def test_the_keys_of_a_list_in_no_variable_are_fetched_together():
    body = """
        n = Counter(t.seq % 90 for t in txns)
        return [n[key] * weight for key, weight in Counter([None, *range(40)]).most_common()]
    """
    assert ways_of(body) == {"scanned"}


def test_the_rest_of_the_loop_runs_in_its_turn():
    body = """
        n, total = Counter(), 0
        for t in txns:
            n[t.seq % 90] += 1
            total += t.small
            if t.seq == 5:
                print(t.tag)
        print(total)
        return n[3]
    """
    assert ways_of(body) == {"beside_pass", "scanned"}


@pytest.mark.parametrize("key", ["t.k", "t.seq"])
@pytest.mark.parametrize("result", ["d.get(0)", "None"])
def test_the_loop_raises_for_a_key_that_is_never_read(key, result):
    body = f"d = {{{key}: 1 / (t.seq - 299) for t in txns}}\nprint('after')\nreturn {result}"
    assert "given_up" in ways_of(body)


def test_a_pass_gets_only_the_entries_that_it_looks_up():
    body = """
        by_id = {t.seq: t.tag for t in txns}
        return Counter(by_id.get(t.seq - 3) for t in txns if t.seq % 50 == 1)
    """
    assert ways_of(body) == {"scanned", "excerpted"}


@pytest.mark.parametrize(
    "change",
    [
        "last[t.k] = row; last[t.k]['ref'] += 1",
        "(row, {})[by_id[t.seq] == 'a']['ref'] = t.seq + 1",
    ],
)
def test_a_key_may_change_through_an_alias(change):
    ways_of(
        f"""
        by_id = {{t.seq: t.tag for t in txns}}
        last, found = {{}}, []
        for t in txns:
            if t.seq % 50 == 1:
                row = {{'ref': t.seq}}
                {change}
                found.append(by_id.get(row['ref']))
        return found
        """
    )


def test_an_entry_may_depend_on_another_through_an_alias():
    ways_of(
        """
        rows, sizes = {}, {}
        for t in txns:
            row = {'size': 1}
            rows[t.seq] = row
            rows[t.seq]['size'] = 9
            sizes[t.seq + 1] = row['size']
        return rows[3], sizes[7]
        """
    )


FINDS = "finds = []\nfor t in txns:\n    if t.small > 0:\n        finds.append((t.small, t.tag))\n"


@pytest.mark.parametrize(
    "reader",
    [
        "return len(finds), sum(n for n, _ in finds), Counter(tag for _, tag in finds)",
        "return finds[0], finds[-1]",
        "return any(n == 7 for n, _ in finds)",
        "sizes = []\nfor n, tag in finds:\n    sizes.append(n * len(tag))\nreturn max(sizes)",
    ],
)
def test_a_list_that_most_records_add_to_is_not_built(reader):
    assert ways_of(FINDS + reader) == {"swept"}


def test_a_set_that_is_only_measured_is_not_built():
    assert ways_of("return len({t.big for t in txns})") == {"swept"}


def test_a_value_that_the_job_has_changed_is_kept_when_the_rest_is_built():
    body = """
        d = defaultdict(list)
        for t in txns:
            d[t.seq % 90].append(t.small)
        d[3].append(99)
        return sum(map(sum, d.values()))
    """
    assert ways_of(body) == {"scanned", "built"}


def test_a_value_that_was_fetched_is_forgotten_once_a_reader_has_changed_it():
    body = """
        a, b = Counter(), Counter()
        def shown():
            return b[1]
        for t in txns:
            a[t.k] += 1
            b[t.k] += t.small
        before = shown()
        for k, n in a.items():
            b[k] += n
        return before, shown()
    """
    assert "swept" in ways_of(body)


def test_a_list_may_grow_in_a_loop_that_goes_on_from_a_sweep():
    body = """
        xs = []
        for t in txns:
            xs.append(t.seq)
        rest = (x for x in xs)
        for x in rest:
            if x == 5:
                break
        total = 0
        for x in rest:
            total += x
            if x == 200:
                xs.append(1000)
        return total
    """
    assert "swept" in ways_of(body)


def test_none_is_looked_up_beside_other_keys():
    body = "n = Counter(t.maybe and t.seq for t in txns)\nreturn [n[k] for k in [None, 0, 7]]"
    assert ways_of(body) == {"scanned"}


def test_a_long_chain_of_lookups_has_it_built():
    body = """
        after = {t.seq: str(t.seq + 1) for t in txns}
        key = 0
        while key in after:
            key = int(after[key])
        return key
    """
    assert ways_of(body) == {"scanned", "built"}


def test_random_jobs_give_cpythons_answer():
    outcomes = " ".join(outcomes_of(random_recipes, 200))
    assert outcomes.count("scanned") >= 10 and outcomes.count("swept") >= 10
