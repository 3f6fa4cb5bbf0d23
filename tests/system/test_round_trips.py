"""Random tables, in random real dialects and through each frame and export format, come back exact
or are refused. $CHUNKWISE_SEEDS multiplies the number of seeds."""

import base64
import csv
import gzip
import importlib
import io
import json
import math
import os
import random
import re
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import pytest

from chunkwise import InvalidInput, to_pandas
from chunkwise.command import run_program
from chunkwise.export import export

SCALE = int(os.environ.get("CHUNKWISE_SEEDS", 1))
NAMES = "shop city amount fee day booked note count tags paid".split()
WORDS = [
    *"Ann Bob Zoë Bonn Rome red open Summer 東京 NA".split(),
    *["Smith, Ann", "a;b", "x|y", "en,id,fr", "a\tb", '5" pipe', '"Best" shop', "Total Energies"],
    *["Flat 2\nHigh Street, 5\nBonn", "One.\n\nTwo.", "a\r\nb", " spaced ", "=1+1", "12 Main St"],
]
ODD_TEXT = [
    *["", " ", "\n", "\r", "\0", "\ufeff", '"', '="x"', '=""', "-", "NULL", "true", "nan", "id"],
    *["007", "12", "1,234", "1.085", "(5)", "$5", "1e5", "31.01.2026", "2026-01-31", "1/2/26"],
    *["Jan 5, 2026", "2026-01-31 10:00", "Total", "+49 151", "a,b\nc,d", "@x", "'=1", "sep=;"],
]


def pytest_generate_tests(metafunc):
    metafunc.parametrize("seeds", [range(n * 40, (n + 1) * 40) for n in range(3 * SCALE)], ids=str)


def same(one, other):
    """With NaN equal to itself, and 1 unlike 1.0 and True."""
    shown = [[[repr(value) for value in row] for row in rows] for rows in (one, other)]
    return shown[0] == shown[1]


class Dialect:
    """How one program in one country writes a table."""

    def __init__(self, rng):
        self.rng = rng
        self.delimiter = rng.choice(",,;;\t|")
        self.comma = rng.random() < (0.7 if self.delimiter == ";" else 0.2)
        self.grouped = rng.random() < 0.3
        self.dates = rng.choice(["%Y-%m-%d", "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%b-%Y"])
        self.end = rng.choice(["\n", "\r\n", "\r"])
        self.quoting = rng.choice([csv.QUOTE_MINIMAL, csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
        self.trailing = [""] * (rng.random() < 0.15)

    def spell(self, value):
        if isinstance(value, datetime):
            return value.strftime(self.dates + " %H:%M:%S")
        if isinstance(value, date):
            return value.strftime(self.dates)
        if isinstance(value, float):
            text = format(value, "," if self.grouped else "")
            return text.translate(str.maketrans(".,", ",.")) if self.comma else text
        return "" if value is None else str(value)

    def line(self, fields):
        out = io.StringIO()
        csv.writer(out, delimiter=self.delimiter, quoting=self.quoting).writerow(fields)
        return out.getvalue().removesuffix("\r\n") + self.end

    def save(self, names, rows):
        rng, lines = self.rng, []
        if names and rng.random() < 0.3:
            title = rng.choice(["Report", "Sales, May 2026", '27" screens', "Made by: Ann; Bob"])
            padding = self.delimiter * (len(names) - 1) * rng.randrange(2)
            lines.append(title + padding + self.end * rng.choice([1, 2]))
        if names:
            lines.append(self.line(map(rng.choice([str, str.upper, str.title]), names)))
        for row in rows:
            lines.append(self.line([*map(self.spell, row), *self.trailing]))
            lines.append(self.end * (rng.random() < 0.03))
        text = "".join(lines)
        text = text if rng.random() < 0.8 else text.removesuffix(self.end)
        data = text.encode(rng.choice(["utf-8", "utf-8", "utf-8-sig", "utf-16"]))
        return gzip.compress(data) if rng.random() < 0.1 else data


def ordinary_values(rng):
    """Makes one column's values."""
    start = datetime(2026, 1, 1, tzinfo=UTC)
    words = rng.sample(WORDS, rng.randint(2, 6))
    places, limit = rng.choice([1, 2, 2, 3]), rng.choice([9, 900, 90_000])
    return rng.choice(
        [
            lambda: rng.choice(words),
            lambda: rng.choice(words),
            lambda: rng.randint(-limit, limit),
            lambda: round(rng.uniform(-limit, limit), places),
            lambda: rng.random() < 0.5,
            lambda: start.date() + timedelta(rng.randrange(365)),
            lambda: start + timedelta(seconds=rng.randrange(365 * 86_400)),
        ]
    )


def load_and_confirm(cluster, name, file, options, header):
    """As a user who agrees if it asks whether the `header` is the header."""
    done = cluster.command("load", name, file, *options, check=False)
    asked = re.search(r'whether "(.*)" is the header or .* --header-line (\d+)', done.stderr)
    if asked and re.findall(r"\w+", asked[1].lower()) == header:
        return cluster.command(
            "load", name, file, *options, f"--header-line={asked[2]}", check=False
        )
    return done


def test_a_saved_table_loads_exactly_or_is_refused(shared_cluster, db, tmp_path, seeds):
    loaded = 0
    for seed in seeds:
        rng = random.Random(seed)
        names = ["id", *rng.sample(NAMES, rng.randint(1, 5))]
        makers = [ordinary_values(rng) for _ in names[1:]]
        label = rng.choice([int, "k{:03}".format])
        rows = [[label(i), *(make() for make in makers)] for i in range(rng.choice([2, 3, 9, 70]))]
        for row in rows[1:]:
            place = rng.randrange(1, len(names))
            if rng.random() < 0.1 and not isinstance(row[place], str | date):
                row[place] = None
        way = rng.choice(["--key=id", "--line-column=line", "--columns=" + ",".join(names)])
        has_header = not way.startswith("--columns")
        file, name = tmp_path / f"{seed}.csv", f"saved{seed}"
        file.write_bytes(Dialect(rng).save(names if has_header else None, rows))
        options = [way] if has_header else [way, "--key=id"]
        done = load_and_confirm(shared_cluster, name, file, options, names)
        if done.returncode != 0:
            assert f"{file}, line " in done.stderr, done.stderr
            continue
        loaded += 1
        wanted = [[str(value) if type(value) is date else value for value in row] for row in rows]
        got = [list(record.values())[: len(names)] for record in db.table(name).scan()]
        assert same(got, wanted), f"{file} {options}: {done.stderr}"
        assert [column.lower() for column in db.table(name).columns][: len(names)] == names, file
        db.drop_table(name)
    assert loaded >= 0.7 * len(seeds)


def report(rng, names, rows):
    """The rows with what people arrange around them: totals, or pages with titles."""
    if rng.random() < 0.5:
        title = [""] * len(names)
        title[rng.randrange(2)] = rng.choice(["Sales", "Sales, page {}", "Page {}"])
        titles, lines = [title, *[["Made by:", "Ann", *title[2:]]] * rng.randrange(2)], []
        for start in range(0, len(rows), 4):
            lines += [[field.format(start) for field in each] for each in titles]
            lines += [*[[]] * rng.randrange(2), names, *rows[start : start + 4]]
        return lines
    label = rng.choice(["Total", "Total:", "Grand total", "Total amount", "Summe"])
    place = names.index(rng.choice([name for name in names if name not in ("amount", "count")]))

    def totals(part):
        sums = [
            round(sum(row[i] for row in part), 2) if name in ("amount", "count") else None
            for i, name in enumerate(names)
        ]
        return [*sums[:place], label, *sums[place + 1 :]]

    if len(rows) < 4 or rng.random() < 0.6:
        return [names, *rows, totals(rows)]
    return [names, *rows[:2], totals(rows[:2]), *rows[2:], totals(rows[2:]), totals(rows)]


def test_a_report_loads_as_its_records_or_is_refused(shared_cluster, db, tmp_path, seeds):
    loaded = 0
    for seed in seeds:
        rng = random.Random(seed)
        shops = ["Inn", "Bar", "Shell", "Aral", "Kiosk", "Total", "Total Wine", "Dim Sum", "Shop"]
        makers = {
            "shop": lambda i: rng.choice(shops),
            "amount": lambda i: rng.randrange(1, 9999) / 100,
            "id": lambda i: i + 1,
            "count": lambda i: rng.randint(1, 5),
            "city": lambda i: rng.choice(["Bonn", "Rome", "Oslo", "Nice", ""] if i else ["Ulm"]),
            "day": lambda i: f"2026-01-{rng.randint(10, 31)}",
        }
        names = ["shop", "amount", *rng.sample(list(makers)[2:], rng.randint(0, 4))]
        rng.shuffle(names)
        rows = [[makers[name](i) for name in names] for i in range(rng.choice([3, 5, 12, 60]))]
        file, name = tmp_path / f"{seed}.csv", f"report{seed}"
        with file.open("w", newline="") as out:
            csv.writer(out).writerows(report(rng, names, rows))
        options = ["--line-column=line", *["--totals=skip"] * rng.randrange(2)]
        done = load_and_confirm(shared_cluster, name, file, options, names)
        if done.returncode != 0:
            assert f"{file}, line " in done.stderr, done.stderr
            continue
        loaded += 1
        got = [list(record.values())[:-1] for record in db.table(name).scan()]
        assert same(got, rows), f"{file} {options}: {done.stderr}"
        db.drop_table(name)
    assert loaded >= 0.3 * len(seeds)


def any_value(rng, kind):
    if kind == "int":
        return rng.choice([0, -(2**63), 2**63 - 1, 2**53 + 1, rng.randint(-9999, 9999)])
    if kind == "float":
        ends = [-0.0, 5e-324, 1.7976931348623157e308, math.inf, -math.inf, math.nan, 1.085, 1e22]
        return rng.choice([*ends, rng.random() * 10 ** rng.randint(-9, 20)])
    if kind == "decimal":
        digits = rng.randrange(10 ** rng.choice([1, 4, 12, 30]))
        return Decimal(f"{rng.choice('+-')}{digits}E{rng.choice([0, -2, -3, -9, -28, 5])}")
    if kind == "timestamp":
        return datetime(1, 1, 1, tzinfo=UTC) + timedelta(
            days=rng.choice([0, 739_000, 3_652_058]), microseconds=rng.randrange(86_400_000_000)
        )
    if kind == "bytes":
        return rng.choice([b"", b"\xfb\xef", b"\xd7\x6d\xf8", rng.randbytes(rng.randrange(9))])
    return rng.random() < 0.5 if kind == "bool" else rng.choice(WORDS + ODD_TEXT)


def any_table(rng, table):
    kinds = "int float decimal timestamp bytes bool str str str".split()
    columns = {
        name: rng.choice(kinds) + rng.choice(["", "?"]) for name in NAMES[: rng.randint(0, 4)]
    }
    columns = {"id": rng.choice(["int", "str"])} | columns
    records = [
        {
            name: None
            if kind.endswith("?") and rng.random() < 0.3
            else any_value(rng, kind.rstrip("?"))
            for name, kind in columns.items()
        }
        for _ in range(rng.choice([1, 2, 12]))
    ]
    return table(columns, "id", records)


def through(form, made, folder):
    if form in ("csv", "plain.csv", "parquet"):
        export(made, folder / f"a.{form}", None, None, plain=form == "plain.csv")
        return folder / f"a.{form}"
    return WAYS_OUT[form](made, folder)


def as_json_of_a_job(made, folder):
    (folder / "job.py").write_text("def job(rows): return list(rows)")
    cluster = f"--dir={folder / 'cluster'}"
    printed = run_program("run", f"{folder}/job.py:job", f"--table={made.name}", "--json", cluster)
    (folder / "a.json").write_text(printed)
    return folder / "a.json"


def in_duckdb(made, _):
    return importlib.import_module("duckdb").connect(config={"threads": 1}).from_arrow(made)


WAYS_OUT = {
    "scan": lambda made, _: made.scan(),
    "job": lambda made, _: made.run(lambda rows: [dict(each) for each in rows]),
    "json of a job": as_json_of_a_job,
    "pandas": lambda made, _: made.to_pandas(),
    "frame of a job": lambda made, _: to_pandas(made.run(lambda rows: list(rows))),
    "arrow": lambda made, _: made.to_arrow(),
    "stream": lambda made, _: made.to_arrow().to_reader(5),
    "polars": lambda made, _: importlib.import_module("polars").DataFrame(made),
    "duckdb": in_duckdb,
}
OF_ARROW = {"arrow": "pyarrow", "parquet": "pyarrow", "stream": "pyarrow"}
OF_ARROW |= {"polars": "polars", "duckdb": "duckdb"}


@pytest.mark.parametrize("form", ["csv", "plain.csv", "parquet", *WAYS_OUT])
def test_what_is_exported_loads_again_as_the_same_values(db, table, tmp_path, form, seeds):
    pytest.importorskip(OF_ARROW.get(form, "pandas"))
    (tmp_path / "cluster").symlink_to(db.folder)

    def stored(kind, value):
        if isinstance(value, Decimal) and form in OF_ARROW:
            return value.as_integer_ratio()  # Arrow gives a column's values the same places.
        is_pandas = form in ("pandas", "frame of a job")  # It has one NaN for both.
        return None if is_pandas and kind == "float?" and value != value else value

    for seed in seeds[:: 2 if form in ("csv", "plain.csv", "pandas", "arrow", "parquet") else 5]:
        made = any_table(random.Random(seed), table)
        if form == "plain.csv" and len(made.columns) == 1:
            continue  # It may be refused, as test_exports.py shows.
        copy = table(made.columns, "id")
        try:
            source = through(form, made, tmp_path)
        except Exception as error:
            assert form in ("polars", "duckdb") and "needs over 38 digits" in str(error)
            continue
        # The loader would write dates among JSON's strings in one form, with a note.
        texts = {name: "str" for name, kind in made.columns.items() if kind.startswith("str")}
        options = {"types": texts} if form == "json of a job" else {}
        copy.load(source, **options)
        before = [list(map(stored, made.columns.values(), each.values())) for each in made.scan()]
        others = [copy.update] * (len(made.columns) > 1)
        for send in None, *others, *[copy.write] * (not isinstance(source, os.PathLike)):
            if send:
                send(through(form, made, tmp_path), **options)
            after = [list(map(stored, made.columns.values(), r.values())) for r in copy.scan()]
            assert same(after, before), (seed, send)
        db.drop_table(made.name)
        db.drop_table(copy.name)


def any_text(rng):
    pieces = [*ODD_TEXT, *WORDS, "\\N", "\\N", "\\", "\u2028", *map(chr, range(0x7E, 0xA2, 3))]
    return "".join(rng.choices(pieces, k=rng.choice([1, 1, 2])))


def test_head_prints_what_is_stored(shared_cluster, db, table, seeds):
    readers = {"float": float, "decimal": Decimal, "bytes": base64.b64decode}
    readers["timestamp"] = datetime.fromisoformat

    def read(kind, value):
        reader = readers.get(kind.rstrip("?"))
        return reader(value) if reader and value is not None else value

    for seed in seeds[::4]:
        rng = random.Random(seed)
        texts = table({"id": "str"}, "id", [{"id": any_text(rng)} for _ in range(30)])
        for made in any_table(rng, table), texts:
            lines = shared_cluster.command("head", made.name, "-n", 99).stdout.split("\n")[:-1]
            assert not any(c < " " or "\x7f" <= c < "\xa0" for line in lines for c in line)
            printed = [map(read, made.columns.values(), json.loads(x).values()) for x in lines]
            assert same(printed, [record.values() for record in made.scan()]), lines
            db.drop_table(made.name)


@pytest.mark.parametrize("form", ["csv", "plain.csv"])
def test_a_lone_column_of_text_loads_again_unless_its_export_fails(
    db, table, tmp_path, form, seeds
):
    for seed in seeds[::2]:
        rng = random.Random(seed)
        records = [{"id": any_text(rng)} for _ in range(rng.choice([1, 2, 5, 20]))]
        made, copy = table({"id": "str"}, "id", records), table({"id": "str"}, "id")
        try:
            file = through(form, made, tmp_path)
        except InvalidInput as error:
            assert form == "plain.csv" and "column 'id'" in str(error)
        else:
            copy.load(file)
            assert list(copy.scan()) == list(made.scan()), seed
        db.drop_table(made.name)
        db.drop_table(copy.name)
