"""A pilot foresees large logs, sibling logs share a stage, and a list is sorted as it is built."""

import random
import re
import textwrap

import harness
import pytest
from tables import Table

OPTIONS = dict(threshold=200, cap=60)  # With that cap, the table is just worth a pilot.


def purchases():
    r = random.Random(1)
    rows = [
        dict(k=i // 8, ts=i, x=r.uniform(1, 90), day=r.randrange(60))
        | dict(shop=int(r.paretovariate(0.2)) % 50_000, payee=r.randrange(3000))
        for i in range(12_000)
    ]
    columns = dict(k="int", ts="int", x="float", day="int", shop="int", payee="int")
    return Table(columns, ("k", "ts"), rows)


TABLE = purchases()


def probes_of(body, **options):
    """Checks the answer too."""
    source = "from collections import Counter, defaultdict\ndef job(txns):\n"
    source += textwrap.indent(textwrap.dedent(body), "    ")
    before = harness.split("def job(txns): pass").probes
    with harness.job_module() as module:
        expected = harness.reference(module, source, TABLE, "job", {})
        run = harness.split(source, TABLE, piece_records=1500, **OPTIONS | options)
        assert harness.answer_of(run) == expected
    return {name: count - before.get(name, 0) for name, count in run.probes.items()}


def saved_by(name, body, step="a round was run"):
    return probes_of(body, without=[name])[step] - probes_of(body)[step]


@pytest.mark.parametrize(
    "value",
    [
        "Counter(t.shop for t in txns)",
        "Counter(t.payee for t in txns if t.x > 60)",
        "{(t.k, t.shop) for t in txns if t.day < 9}",
        "[t.x for t in txns if t.day < 9]",
    ],
)
def test_no_round_is_given_up_for_large_state(value):
    assert saved_by("pilots", f"found = {value}\nreturn list(found)[:5]") >= 1


@pytest.mark.parametrize(
    "value",
    [
        "Counter(t.day for t in txns)",
        "Counter(t.shop % 150 for t in txns)",
        "Counter((t.day, t.k % 2) for t in txns if t.x > 80)",
        "[t.x for t in txns if t.day == 9 and t.x > 50]",
    ],
)
def test_small_state_is_not_taken_for_large(value):
    probes = probes_of(f"return {value}")
    assert probes["optimisation.pilots"] == 1 and not probes.get("a pilot foresaw a large log")


def test_state_that_the_sample_lacks_is_found_by_the_round():
    probes = probes_of("return sorted({t.ts for t in txns if t.ts > 7000})[:5]")
    assert not probes.get("a pilot foresaw a large log") and probes["a log did not fit"]


@pytest.mark.parametrize(
    "members, threshold, most_taken, is_finished",
    [(30, 10, 1000, True), (40, 10, 1000, False), (30, 10, 20, False), (30, 3, 1000, False)],
)
def test_a_round_that_makes_a_little_too_much_is_finished(
    members, threshold, most_taken, is_finished
):
    """A scan of the table costs what 36 entries do in the driver."""
    body = f"return sorted({{t.ts for t in txns if t.ts >= {12_000 - members}}})[:5]"
    probes = probes_of(body, threshold=threshold, most_taken=most_taken)
    assert (probes["a round was run"] == 1) == is_finished


def test_a_short_list_that_follows_a_regrouping_is_not_gathered():
    body = """
        last, found = {}, []
        for t in txns:
            if t.ts - last.get(t.payee, -99) < 4:
                found.append(t.ts)
            last[t.payee] = t.ts
        return found"""
    assert probes_of(body)["gathered a scratch table"] == 1


def test_a_dict_that_is_made_from_a_held_list_has_no_void_round():
    body = """
        ranked = sorted(t.payee * 7 for t in txns)
        place = {payee: i for i, payee in enumerate(ranked)}
        return place[ranked[5]], len(place)"""
    assert probes_of(body)["a log did not fit"] == probes_of(body)["a pilot foresaw a large log"]


@pytest.mark.parametrize("after", ["", ", len(days)"])
def test_a_dict_that_is_made_from_another_is_regrouped_only_once(after):
    body = f"""
        days = defaultdict(set)
        for t in txns:
            days[t.payee, t.payee % 3].add(t.day)
        counts = {{payee: len(seen) for (payee, _), seen in days.items() if len(seen) > 1}}
        return counts{after}"""
    assert probes_of(body)["a log was replayed in the cluster"] == 2


SMOOTHED = """
    n, mean = Counter(), defaultdict(float)
    for t in txns:
        if %s:
            n[t.day %% 3] += 1
            mean[t.day %% 3] += %s
    return mean"""


@pytest.mark.parametrize("test, pages", [("True", 0), ("100 < t.k < 1400", 1)])
def test_a_relay_is_tried_by_a_pilot(test, pages):
    probes = probes_of(SMOOTHED % (test, "(t.x - mean[t.day % 3]) / n[t.day % 3]"))
    assert probes["optimisation.relayed_state"] and probes.get("a page was read", 0) == pages
    assert probes["a round was run"] == 1 + pages


def test_a_log_is_found_too_large_only_once_although_its_relay_is_refused():
    probes = probes_of(SMOOTHED % ("True", "t.x - mean[t.day % 3] / 2"))
    assert probes["optimisation.relayed_state"] and probes["a log did not fit"] == 1


@pytest.mark.parametrize("step", ["1 // (t.ts - 2000)", "print(t.ts) if t.ts == 5 else 0"])
def test_the_job_sees_no_trace_of_a_pilot(step):
    body = f"""
        seen = set()
        for t in txns:
            if t.ts == 1000:
                break
            {step}
            seen.add(t.payee)
        return sorted(seen)"""
    assert probes_of(body)["optimisation.pilots"]


SIBLINGS = """
    a, b, c = Counter(), defaultdict(float), defaultdict(set)
    for t in txns:
        if t.day < 40:
            a[t.payee] += 1
        if t.day > 20:
            b[%s] += t.x
            c[t.payee].add(t.day)
    return a, b, {payee: sorted(days) for payee, days in c.items()}"""


@pytest.mark.parametrize("key, saved", [("t.payee", 2), ("t.shop", 2), ("str(t.payee)", 1)])
def test_large_dicts_with_like_keys_share_a_stage(key, saved):
    assert saved_by("joint_logs", SIBLINGS % key) == saved


@pytest.mark.parametrize("odd", ["None", "float(t.payee)", "True", "[]"])
def test_siblings_part_when_a_late_key_has_another_type(odd):
    probes = probes_of(SIBLINGS % f"{odd} if t.ts > 11_000 else t.payee")
    assert probes["a log did not fit"]


IN_ORDER = """
    digest = 0
    for item in %s:
        digest = (digest * 31 + %s) %% 1_000_003
    return digest"""


@pytest.mark.parametrize(
    "ordered, part",
    [
        ("sorted(txns, key=lambda t: t.day)", "item.ts"),
        ("sorted(txns, key=lambda t: (-t.day, str(t.payee)), reverse=True)", "item.ts"),
        ("sorted((t.day, t.x, t.ts) for t in txns if t.x > 20)", "item[2]"),
        ("sorted([t.payee for t in txns], reverse=True)", "item"),
    ],
)
def test_a_list_is_sorted_as_it_is_built(ordered, part):
    assert saved_by("sorted_as_built", IN_ORDER % (ordered, part), "gathered a scratch table") == 1


@pytest.mark.parametrize(
    "key",
    [
        "t.x if t.ts != 11_000 else float('nan')",
        "t.day if t.ts != 11_000 else None",
        "t.day if t.ts < 11_000 else t.x",
        "str(t.day) * (1 if t.ts != 11_000 else 5000)",
    ],
)
def test_a_late_key_that_rows_cannot_sort_is_sorted_as_in_cpython(key):
    probes_of(IN_ORDER % (f"sorted(txns, key=lambda t: {key})", "item.ts"))


def test_a_list_keeps_its_own_order_beside_its_sorted_copy():
    body = """
        rows = [(t.day, t.ts) for t in txns if t.x > 80]
        digest = 0
        for day, ts in sorted(rows):
            digest = (digest * 31 + ts) % 1_000_003
        return digest, rows"""
    probes_of(body)


def test_explain_shows_the_price_of_the_way_that_was_rejected():
    source = """
        def job(txns):
            payees = {t.payee for t in txns}
            return len(payees)"""
    text = harness.split(source, TABLE, **OPTIONS, explain=True).value.decode()
    found = re.search(r"computed for each reader, .* (\d+) ms .*; built, .* (\d+) ms", text)
    assert found and int(found[1]) <= int(found[2]), text
