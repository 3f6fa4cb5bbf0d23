"""Guesses about what a job needs, or about what its client has changed, stop no ordinary job."""

import pytest
from exact_values import needs_runner
from test_package_jobs import install_fees, output_of

import chunkwise

np = pytest.importorskip("numpy")
pytestmark = needs_runner


@pytest.fixture(scope="module")
def txns():
    with chunkwise.local(nodes=1, workers=1, node_memory_bytes="2G") as db:
        yield db.create_table("t", {"id": "int"}, "id")


@pytest.mark.parametrize(
    "body",
    [
        "ids = [1]; return len(pd.DataFrame({'n': [1, 2]}).query('n in @ids'))",
        "return 'a@b'.split('@'), len(pd.DataFrame({'ids': [1, 2]}).query('ids > 1'))",
        "return 'base rate: {}'.format(ROW[0])",
    ],
)
def test_a_large_global_that_is_not_used_stays_behind(notebook, body):
    pytest.importorskip("pandas")
    notebook.run("import numpy as np, pandas as pd\nids = np.zeros((40_000, 1000)); ROW = ids[3]")
    notebook.run(f"def job(rows): {body}")
    assert notebook.table.run(notebook.module.job) == notebook.module.job([])


@pytest.mark.parametrize("mode", ["r", "r+", "c"])
def test_a_view_of_a_mapped_array_is_sent(txns, tmp_path, mode):
    def job(rows, view):
        return view.tolist(), view.flags.writeable

    np.save(tmp_path / "a.npy", np.arange(1000.0))
    view = np.asarray(np.load(tmp_path / "a.npy", mmap_mode=mode)[5:50])
    assert txns.run(job, view=view) == job([], view)


UNTOUCHED = b"""
import re
class Lazy(set):
    def __len__(self):
        self.update("ab")
        return super().__len__()
ZONES, STEADY = Lazy(), re.compile('ab')
""" + b"".join(
    b"MARKS_%d = re.compile('|'.join({'a%d', 'b%d'}))\n" % (n, n, n) for n in range(20)
)
FINDS_CHANGES = """
import fees
from chunkwise.packing.package_computed import changed_data
{}
print([name for _, _, name in changed_data({{"fees"}})])
"""


@pytest.mark.parametrize(
    "use, changed",
    [("", []), ("len(fees.ZONES)", []), ("fees.STEADY = fees.re.compile('ba')", ["STEADY"])],
)
def test_neither_a_sets_order_nor_its_filling_itself_is_a_change(tmp_path, use, changed):
    install_fees(tmp_path, UNTOUCHED, True)
    assert output_of(tmp_path, FINDS_CHANGES.format(use)) == f"{changed}\n"
