"""Loops that write text to memory."""

import textwrap

import harness
import pytest
import tables

JOB = """\
import csv, io, sys
class Shown:
    def __str__(self): return str(SHOWN[0])
SHOWN = [0]
def job(txns):
    out, count, fields = io.StringIO(), 0, ["seq", "tag"]
    writer, named = csv.writer(out), csv.DictWriter(out, fields, restval="-")
    quoting, console = csv.writer(out, quoting=csv.QUOTE_NONNUMERIC), csv.writer(sys.stdout)
    write, row = out.write, []
    for t in txns:
        count += 1
        if t.small > 4:
{body}
    return count, out.getvalue()
"""


def check(body):
    source = JOB.format(body=textwrap.indent(body, " " * 12))
    return harness.check(source, tables.awkward(), cuts=[30])


@pytest.mark.parametrize(
    "body",
    [
        "writer.writerow([t.seq, t.tag, t.note, t.x, t.at, t.price, t.flag, t.blob])",
        "quoting.writerow((t.seq, t.tag))\nwrite(t.tag)\nprint(t.k, count, file=out)",
        "writer.writerow(c.upper() for c in t.tag)\nwriter.writerow(t.tag)",
        "named.writerow({'seq': t.seq} if t.flag else {'tag': t.tag, 'seq': 1})",
        "print(t.seq)\nconsole.writerow([t.tag])\nsys.stdout.write('.')",
        "row = [t.seq]\nwriter.writerow(row)\nrow.append(1)\nwriter.writerow(row)",
        "out.write(t.tag)\nif t.seq > 200: break",
    ],
)
def test_writes_are_made_in_order_after_a_parallel_pass(body):
    assert check(body).modes == {"parallel"}


@pytest.mark.parametrize(
    "body",
    [
        "count += out.write(t.tag)",
        "out.write(t.tag)\nif out.tell() > 50: out.truncate(out.seek(9))",
        "out.write(t.note)",
        "try:\n    out.write(t.note)\nexcept TypeError:\n    count = 0",
        "writer.writerow(t.maybe if t.seq > 150 else [t.seq])",
        "named.writerow({t.tag or 'tag': 1})",
        "fields.reverse()\nnamed.writerow({'seq': t.seq})",
        "SHOWN[0] += 1\nwriter.writerow([Shown()])",
        "out.write(t.tag)\nif t.seq > 200: out.close()",
    ],
)
def test_a_loop_that_could_tell_gets_cpythons_answer(body):
    check(body)


@pytest.mark.parametrize("count, mode", [(3, "sequential"), (60, "partly")])
def test_library_code_that_wants_few_records_does_not_wait_for_a_pass(count, mode):
    source = (
        "import csv, io, itertools\ndef job(txns):\n    out = io.StringIO()\n"
        "    rows = ((t.seq,) for t in txns if t.flag)\n"
        f"    csv.writer(out).writerows(itertools.islice(rows, {count}))\n"
        "    return out.getvalue()\n"
    )
    harness.check(source, tables.awkward(), thresholds=[200])
    assert harness.split(source, tables.awkward(), threshold=200).modes == {mode}


PICKED = "optimisation.picked_records"


@pytest.mark.parametrize(
    "setup, mode",
    [
        ("pass", "partly"),
        ("wanted = set(wanted)", "partly"),
        ("alias = wanted", "sequential"),
        ("alias = wanted = set(wanted)", "sequential"),
    ],
)
def test_a_long_list_that_is_only_searched_costs_nothing_to_watch(setup, mode):
    source = (
        f"import random\ndef job(txns, wanted):\n    {setup}\n"
        "    rng, drawn = random.Random(1), []\n    for t in txns:\n"
        "        if t.seq in wanted: drawn.append(rng.gauss())\n    return drawn\n"
    )
    parameters = {"wanted": list(range(0, 6000, 2))}
    before = harness.check(
        source, tables.awkward(), parameters=parameters, cuts=[50], thresholds=[100]
    ).probes
    run = harness.split(source, tables.awkward(), parameters=parameters, threshold=100)
    assert run.modes == {mode}
    assert mode == "sequential" or run.probes[PICKED] == before[PICKED] + 1
