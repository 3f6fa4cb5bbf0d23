"""A set that the client already has keeps its order, whatever the client's hash seed."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import sets_client

import chunkwise


@pytest.mark.parametrize("seed", ["0", "1", "4242", None])
def test_sets_are_gone_through_as_in_the_client(shared_cluster, table, seed):
    rows = [{"n": n, "code": sets_client.CODES[n * 5 % 42]} for n in range(400)]
    made = table({"n": "int", "code": "str"}, "n", rows)
    environment = {**os.environ, "PYTHONPATH": str(Path(chunkwise.__file__).parents[1])}
    del environment["PYTHONHASHSEED"]
    printed = subprocess.check_output(
        [sys.executable, sets_client.__file__, shared_cluster.folder, made.name],
        env=environment | ({"PYTHONHASHSEED": seed} if seed else {}),
    )
    count, wrong, passes = json.loads(printed)
    assert count > 40 and wrong == []
    assert passes == [["parallel", "native"]] * 2
