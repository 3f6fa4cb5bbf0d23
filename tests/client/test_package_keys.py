"""What a job with packages takes along: keys inside their values, and no further package."""

import pytest
from exact_values import needs_runner
from test_rebuilding import FOUND_KEYS, LOST_KEYS, run_under_another_seed

import chunkwise
from chunkwise.packing import pack_job

np = pytest.importorskip("numpy")
IN_AN_ARRAY = """
import dataclasses, sys, chunkwise, numpy
ALL = []
def make(name): return Key(name)
{}
HELD = numpy.fromiter([{{make("web"): 1}}, {{make("web")}}, make("web")], object)
def job(rows): return [make("web") in each for each in (HELD[0], HELD[1], set(HELD[2:]))]
try: print(all(chunkwise.connect(sys.argv[1]).table("t").run(job)))
except chunkwise.Refused as error: print("refused" if "keeps a hash" in str(error) else error)
"""


@pytest.fixture(scope="module")
def cluster():
    with chunkwise.local(nodes=1, workers=1) as db:
        db.create_table("t", {"id": "int"}, "id")
        yield db


@needs_runner
@pytest.mark.parametrize("form", ["masked", "memoised", "in_a_field", "with_a_recipe", "given"])
def test_a_kept_hash_in_a_packages_value_is_found_or_refused(cluster, tmp_path, form):
    text = IN_AN_ARRAY.format((FOUND_KEYS | LOST_KEYS)[form])
    outcome = "True" if form in FOUND_KEYS else "refused"
    assert run_under_another_seed(text, cluster, tmp_path) == [outcome]


def test_an_annotation_that_the_job_does_not_read_requires_no_package():
    easter = pytest.importorskip("dateutil.easter").easter

    def hinted(rows: list | np.ndarray):
        def day(year: np.int64, unused: "np.ndarray" = None):
            return easter(year)

        return day(2020)

    def required(job):
        return pack_job(job, {}, has_environment=True).members["packages"]

    assert required(hinted) == required(lambda rows: easter(2020))
