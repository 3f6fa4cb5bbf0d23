"""Checks that the simulation can fail: plants one bug at a time in a copy of the sources, and runs
seeds until one catches it. Exits with 1 if a bug goes unnoticed."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]


class Patch(NamedTuple):
    file: str
    old: str  # Spaces match any white space, so that formatting does not matter.
    new: str


BUGS = {
    "acknowledge-before-sync": Patch(
        "src/ingest/chunk_holder.cpp",
        "co_await synced;",
        "tasks_.spawn([synced = std::move(synced)]() mutable -> Task<> {"
        " co_await attempt(std::move(synced)); });",
    ),
    "accept-duplicate-result": Patch(
        "src/catalog/ledger.cpp",
        'CW_PROBE("ledger.dropped_duplicate");',
        "if (first != tiles_.end()) tiles_.at(first->first).partial.body += tile.partial.body;",
    ),
    # A node that the catalog names serves what it has, though some of the keys have moved away.
    "trust-the-catalog": Patch(
        "src/ingest/subscriber.cpp",
        "keys.empty() || !node_.host.missing(table, keys).empty()",
        "node_.host.replicas_in(table, keys).empty()",
    ),
    # Replicas report what they have in memory as synced.
    "trim-early": Patch(
        "src/cluster/replicas/replica_host_progress.cpp",
        "synced = std::min(synced, replica->synced());",
        "synced = std::min(synced, replica->complete());",
    ),
    "vote-on-old-disk": Patch(
        "src/log/recovery.cpp",
        "if (file && mark && is_ordinary(*file, *mark)) return start;",
        "if (file && (!mark || is_ordinary(*file, *mark) || !file->damaged)) return start;",
    ),
    "serve-stale-snapshot": Patch(
        "src/cluster/state/snapshots.cpp",
        "co_return pin(stamp, stamp.epoch);",
        "co_return pin(stamp, view_.epoch() ? view_.epoch() : stamp.epoch);",
    ),
    "apply-retry-twice": Patch(
        "src/cluster/state/state.cpp",
        "if (!is_new) chunk.skipped.push_back(index);",
        "if (result.batches.back().fate != BatchFate::kCommitted) chunk.skipped.push_back(index);",
    ),
    "refuse-a-write-in-doubt": Patch(
        "src/ingest/intake.cpp",
        "if (!may_have_committed) throw Error(failure);",
        'if (env_.now() >= deadline) throw Error(ErrorCode::kUnavailable, "refused");',
    ),
    "trust-the-relays-keys": Patch(
        "src/ingest/relay.cpp", "|| !round->keys->contains(pull.keys)", ""
    ),
    "expire-later-writes": Patch(
        "src/storage/version_merge.cpp",
        "may_expire = true;",
        "may_expire = false;",
    ),
    "ignore-a-sample": Patch(
        "src/storage/stripe_walker.cpp", "if (view_.sample) keep_sampled_runs();", ""
    ),
    "show-the-next-record": Patch(
        "src/jobs/reader.cpp",
        "KeySet({*raised->key, raised->key->successor()})",
        "KeySet(KeyInterval{raised->key->successor()})",
    ),
}


def planted(text: str, patch: Patch) -> str:
    pattern = r"\s+".join(map(re.escape, patch.old.split()))
    changed, places = re.subn(pattern, lambda _: patch.new, text)
    if places != 1:
        sys.exit(f"{patch.file} has {places} places like {patch.old!r}; update this tool")
    return changed


def first_failure(tree: Path, options: argparse.Namespace) -> str | None:
    build = ["ninja", "-C", "build", f"-j{options.cores}", "simulate"]
    if (built := subprocess.run(build, cwd=tree, capture_output=True, text=True)).returncode != 0:
        sys.exit(built.stdout)
    line = ["build/bin/simulate", "0", str(options.seeds), "--max-failures=1"]
    run = subprocess.run(
        [*line, f"--threads={options.cores}"], cwd=tree, capture_output=True, text=True
    )
    failures = re.findall(r"^seed (\d+): (.*)", run.stdout, re.MULTILINE)
    if not failures:
        return None
    seed, message = min(failures, key=lambda failure: int(failure[0]))
    return f"seed {seed}: {message} {run.stderr.strip()}".strip()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=f"any of {', '.join(BUGS)} (all)")
    parser.add_argument("--seeds", type=int, default=2000, help="the most to run for each (2000)")
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(BUGS):
        parser.error(f"there is no bug {', '.join(sorted(unknown))}")

    missed = 0
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "tree"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns(".*", "build", "build-*"))
        subprocess.run(["cmake", "--preset=default"], cwd=tree, check=True, capture_output=True)
        for name in options.bugs or BUGS:
            path = tree / BUGS[name].file
            original = path.read_text()
            path.write_text(planted(original, BUGS[name]))
            failure = first_failure(tree, options)
            path.write_text(original)
            print(f"{name}: {failure or f'NOT CAUGHT in {options.seeds} seeds'}", flush=True)
            missed += failure is None
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
