"""A package's objects are found as keys, though they keep a hash that differs in the cluster."""

from exact_values import needs_runner
from test_rebuilding import run_under_another_seed

import chunkwise

pytestmark = needs_runner

TAGS = """
import sys, chunkwise
from packaging.tags import Tag
def tag(): return Tag("py3", "none", "any")
table = chunkwise.connect(sys.argv[1]).table("t")
print(table.run(lambda rows, sent: tag() in sent, sent={tag()}))
print(table.run(lambda rows, sent: (tag(), 1) in sent, sent={(tag(), 1): 2}))
print(table.run(lambda rows, sent: tag() in set(sent), sent=[tag()]))
"""


def test_a_packages_key_that_keeps_its_hash_is_found(tmp_path):
    with chunkwise.local(nodes=1, workers=1, node_memory_bytes="2G") as db:
        db.create_table("t", {"id": "int"}, "id")
        assert run_under_another_seed(TAGS, db, tmp_path) == ["True"] * 3
