"""Planning a loop takes a bounded number of steps, whatever its objects (hang-1912)."""

import harness
import tables


def run_once(source):
    table = tables.transactions(100)
    with harness.job_module() as module:
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table)
        assert harness.answer_of(run) == expected
    return run


def test_a_long_list_is_described_once_for_a_plan():
    probe = "a large value was described once"
    before = harness.split("def job(txns): pass").probes.get(probe, 0)
    run = run_once(
        """
def job(txns):
    short = [[0.5]]
    report = {"rows": [(n, [str(n)], {n: None}) for n in range(2000)]}
    for t in txns:
        report["rows"].append((t.mcc, [t.country], {t.mcc: short[0][0]}))
    return report
"""
    )
    assert run.modes == {"parallel"} and run.probes[probe] > before
