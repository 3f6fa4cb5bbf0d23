"""A file is loaded once, or passed over by a rule, or stops the load. The program, which lists text
files, and the client, which lists Parquet files, agree."""

import itertools
import json
import os
import random
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from faulty_link import FaultyLink

import chunkwise
from chunkwise.command import find_program

_names = (f"listed{number}" for number in itertools.count())
STOPS = "may say which files"


def plant(*entries):
    """Each file has one record, with its path. `a>b` is a link."""
    for entry in entries:
        path, _, target = entry.partition(">")
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        if target:
            Path(path).symlink_to(target)
        else:
            Path(path).write_text(json.dumps({"path": path, "y": 0}))


@pytest.fixture
def listed(shared_cluster, db, tmp_path, monkeypatch):
    """`listed(*sources)` gives the files in their order, or the program's complaint."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("chunkwise.sources._is_parquet", lambda file: True)
    monkeypatch.setattr("chunkwise.sources.ParquetFiles", lambda files, *options: files)

    def run(*sources):
        name, options = next(_names), ["--line-column=line", "--ignore=y"]
        done = shared_cluster.command("load", name, *sources, *options, check=False)
        try:
            files = chunkwise.sources._resolve(sources, {})
        except chunkwise.InvalidInput as error:
            assert "InvalidInput" in done.stderr, (sources, error)
            return done.stderr
        assert done.returncode == 0, (sources, done.stderr)
        paths = [record.path for record in db.table(name).scan()]
        db.drop_table(name)
        assert [json.loads(each.file.read_text())["path"] for each in files] == paths, sources
        return paths

    return run


def test_two_stars_are_any_number_of_folders(listed):
    files = ["in/2025/a.js", "in/2026/01/a.js", "in/é.js"]
    plant(*files, "in/b.txt", "in/.ipynb_checkpoints/a.js", "in/__pycache__/a.pyc", "in/2026/up>..")
    plant("in/other/_delta_log/0.txt")
    for pattern in "in/**/*.js", "**/?.js", "in/**/**/[^b].js":
        assert listed(pattern) == files


@pytest.mark.parametrize(
    "pattern, file",
    [
        (r"in\[1\]/*.js", "in[1]/a.js"),
        (r"in[\[]1]/?.js", "in[1]/a.js"),
        (r"my\ f*.js", "my file.js"),
        (r"my\ file.js", "my file.js"),
        (r"zip\*.js", r"zip\b.js"),
        (r"z*\\b.js", r"zip\b.js"),
        ("in[[:digit:]]/*.js", "in1/a.js"),
        ("in1/[[=a=]].js", "in1/a.js"),
        ("in[[.0.]-[.2.]]/*.js", "in1/a.js"),
    ],
)
def test_escapes_and_classes_in_a_pattern(listed, pattern, file):
    plant("in[1]/a.js", "in1/a.js", "my file.js", r"zip\b.js")
    assert listed(pattern) == [file]


def test_a_backslash_with_two_readings_stops_the_load(listed):
    plant("ab1.js", r"a\b2.js")
    assert "if a backslash is an escape" in listed(r"a\b*.js")


def test_a_folder_that_exists_is_no_pattern(listed):
    plant("in[1]/a.js", "in1/a.js")
    assert listed("in[1]/*.js") == ["in[1]/a.js"]


@pytest.mark.parametrize("sign", ["_temporary/0/a.js", "_delta_log/0", ".hoodie/0", "_started_1"])
def test_a_pattern_stops_where_not_all_files_may_count(listed, sign):
    plant("out/y=1/a.js", f"out/{sign}")
    for pattern in "out/**/*.js", "out/y=*/*.js", "out/y=*", "o*/y=1/a.js", "**/a.js":
        assert f"{sign.split('/')[0]} {STOPS}" in listed(pattern)
    plant("out/y=2/a.js")
    for sources in ["out/y=1"], ["out/y=1/*.js"], ["out/y=1", "out/y=2"]:
        assert STOPS in listed(*sources)
    assert listed("out/y=1/a.js") == ["out/y=1/a.js"]


@pytest.mark.parametrize("log, data", [("_delta_log/0", "."), ("metadata/1.metadata.json", "data")])
def test_a_partition_lies_below_its_tables_log(listed, log, data):
    one, two = f"out/{data}/y=1", f"out/{data}/y=2"
    plant(f"{one}/a.js", f"{two}/a.js", f"out/{log}", "in/data/a.js", "in/metadata/notes.json")
    for sources in [one], [f"{one}/*.js"], [one, two], ["out/**/*.js"]:
        assert STOPS in listed(*sources)
    assert listed("in/data") == ["in/data/a.js"]


def test_a_hidden_folder_is_loaded_only_by_its_name(listed):
    plant("out/a.js", "out/_temporary/a.js", "in/a.js", "in/_old/a.js", "in/_b.js")
    assert "some of the files are in out/_temporary" in listed("out/a.js", "out/_temporary/a.js")
    assert listed("out/_temporary") == ["out/_temporary/a.js"]
    assert STOPS in listed("in/**/*.js")
    assert listed("*/_old/*.js") == ["in/_old/a.js"]
    assert listed("in/*.js") == ["in/_b.js", "in/a.js"]


def test_a_file_is_loaded_once_at_its_last_place(listed):
    plant("in/a.js", "in/late/b.js", "in/latest>late")
    for sources in ["in"], ["in", "in/a.js", "in/late", "in/late/b.js"], ["in/**"]:
        assert listed(*sources) == ["in/a.js", "in/late/b.js"]
    assert listed("in", "in/a.js") == ["in/late/b.js", "in/a.js"]
    plant("parts/y=1/a.js", "parts/y=2/a.js>../y=1/a.js")
    assert listed("parts") == ["parts/y=1/a.js"] * 2


def test_a_path_through_a_link_is_the_file_that_open_finds(listed):
    plant("a.js", "2026/a.js", "2026/01/b.js", "now>2026/01")
    assert listed("now/../a.js") == listed("now/../*.js") == ["2026/a.js"]
    plant("2026/02>unmounted")
    assert "cannot read 2026/02" in listed("2026/*/*.js")


@pytest.mark.parametrize("seed", range(4))
def test_both_list_a_random_tree_alike(listed, seed):
    rng = random.Random(seed)
    folders = ["a", "b", "a-b", "é", "y=1", "y=2"] * 4 + ["_x", ".x", "_temporary"] * (seed % 2)
    names = ["a.js", "b.js", "B.js", "c.txt", "_SUCCESS", ".a.crc"]
    plant(*("/".join(["in", *rng.choices(folders, k=n % 3), rng.choice(names)]) for n in range(20)))
    plant("in/a/a.js", "in/link>a", "in/a/back>..", "in/same.js>a/a.js")
    parts = ["*", "**", "**", "a", "?", "y=*", "[!a]*", "link", "link/..", "."]
    ends = ["*", "*.js", "a.js", "**", "*/", "[a-c].*", ""]

    def source():
        return "/".join(["in", *rng.choices(parts, k=rng.randrange(3)), rng.choice(ends)])

    outcomes = [listed(*(source() for _ in range(rng.choice([1, 1, 2])))) for _ in range(40)]
    assert sum(isinstance(each, list) for each in outcomes) >= (1 if seed % 2 else 20)


@pytest.mark.parametrize("mode", [0o000, 0o444])
@pytest.mark.parametrize("pattern", ["*/*.js", "*/a.js", "**/*.js"])
def test_a_folder_that_cannot_be_read_stops_the_load(shared_cluster, tmp_path, mode, pattern):
    plant(f"{tmp_path}/open/a.js", f"{tmp_path}/shut/a.js")
    as_user = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.getuid() == 0)
    source, folder = f"{tmp_path}/{pattern}", str(shared_cluster.folder)
    script = f"import chunkwise; chunkwise.connect({folder!r}).load('shut', {source!r}, 'path')"
    program = [find_program(), "load", "shut", source, "--key=path", "--dir", folder]
    (tmp_path / "shut").chmod(mode)
    try:
        for line in program, [sys.executable, "-c", script]:
            home = Path(chunkwise.__file__).parents[1]
            done = subprocess.run([*as_user, *line], capture_output=True, text=True, cwd=home)
            assert f"cannot read {tmp_path}/shut" in done.stderr
    finally:
        (tmp_path / "shut").chmod(0o755)


def test_more_paths_than_a_command_line_holds(db, tmp_path):
    folder = tmp_path.joinpath(*["d" * 250] * 14)
    plant(*(files := [f"{folder}/{number}.js" for number in range(20)]))
    assert len(db.load(next(_names), files * 100, line_column="line")) == len(files)


def test_a_file_that_changes_between_its_readings_loads_nothing(shared_cluster, table, tmp_path):
    made, file = table({"code": "int", "line": "int"}, "line"), tmp_path / "a.csv"
    file.write_text("code\n1\n")

    def change_file(request):
        if b"/presplit" in request:
            file.write_text("code\n1\n007\n")

    with closing(FaultyLink(shared_cluster, shared_cluster.nodes[0]["address"])) as link:
        link.answer = change_file
        with pytest.raises(AssertionError, match="a.csv changed while"):
            link.command("load", made.name, file, "--line-column=line")
    assert len(made) == 0
