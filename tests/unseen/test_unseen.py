"""Every job of every batch gives CPython's answer under random cuts, in both engines."""

import functools

import batches
import harness
import pytest
import tables


@functools.cache
def table_of(batch, name):
    return tables.Table(*batches.table(batch, name, 1500))


@pytest.mark.parametrize("job", [j for b in batches.names() for j in batches.jobs(b)], ids=str)
def test_answer_is_cpythons(job):
    run = harness.check(
        job.source, table_of(job.batch, job.table), parameters=job.parameters, cuts=(9, 300)
    )
    assert run.passes
