"""Tables for differential tests."""

import dataclasses
import datetime
import decimal
import functools
import importlib.util
import math
import pathlib
import random

ROOT = pathlib.Path(__file__).resolve().parents[2]
TYPES = ["int", "float", "str", "bool", "bytes", "timestamp", "decimal"]


class Table:
    """Rows (dicts) under a schema, as the runner and as plain CPython see them."""

    def __init__(self, columns, key, rows):
        self.columns, self.key = dict(columns), tuple(key)
        latest = {tuple(row[name] for name in key): row for row in rows}
        self.rows = [latest[k] for k in sorted(latest)]

    def records(self):
        names = list(self.columns)

        def as_dict(value):
            return {c: getattr(value, c) for c in names} if isinstance(value, record) else value

        def of_dict(method):
            return lambda *values: getattr(dict, method)(*map(as_dict, values))

        # A scanned record is read as a dict too.
        methods = "__repr__ __getitem__ __contains__ __iter__ __reversed__ __or__ __ror__"
        members = {name: of_dict(name) for name in f"{methods} copy get items keys values".split()}
        members = {name: member for name, member in members.items() if name not in names}
        members["__len__"] = lambda record: len(names)
        record = dataclasses.make_dataclass(
            "Record", names, namespace=members, frozen=True, slots=True, eq=False
        )
        record.__module__ = "types"  # As before 3.12.
        # Each field is an object of its own, as it is when it comes from storage.
        return [
            record(*(row[c] * 1 if row[c] != row[c] else row[c] for c in self.columns))
            for row in self.rows
        ]

    def message(self):
        names = list(self.columns)
        return {
            "columns": [
                (name, TYPES.index(kind.rstrip("?")), kind.endswith("?"))
                for name, kind in self.columns.items()
            ],
            "key": [names.index(name) for name in self.key],
            "rows": [tuple(row[name] for name in names) for row in self.rows],
        }


@functools.cache
def workload_module(name):
    spec = importlib.util.spec_from_file_location(name, ROOT / "bench" / "workload" / f"{name}.py")
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


@functools.cache
def transactions(size=2000, seed=1):
    """The benchmark's table."""
    data = workload_module("data")
    return Table(data.COLUMNS, data.KEY, data.rows(size, seed))


@functools.cache
def awkward(size=300, seed=1):
    """Every column type, with ties, None, NaN, -0.0 and the ends of the int range."""
    r = random.Random(seed)
    start = datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc)
    odd_floats = [math.nan, math.inf, -math.inf, -0.0, 0.0, 1e308, 5e-324, 1.0, 2.5]
    odd_ints = [0, 1, -1, 2**63 - 1, -(2**63), 2**53 + 1, 7]
    rows = [
        {
            "k": int(12 * r.random() ** 2),
            "seq": i,
            "small": r.randrange(-3, 8),
            "big": r.choice(odd_ints) if r.random() < 0.1 else r.randrange(-(10**6), 10**6),
            "x": round(r.gauss(20, 50), r.randrange(4)),
            "wild": r.choice(odd_floats) if r.random() < 0.1 else r.uniform(-1e3, 1e3),
            "maybe": r.randrange(5) if r.random() < 0.8 else None,
            "tag": r.choice(["a", "b", "c", "", "é", "Long tag 7"]),
            "note": r.choice([None, "x", "y z"]),
            "flag": r.random() < 0.3,
            "blob": r.randbytes(r.randrange(3)),
            "at": start + datetime.timedelta(seconds=i * 9973, microseconds=r.randrange(3)),
            "price": decimal.Decimal(r.randrange(-500, 9000)).scaleb(-r.randrange(3)),
        }
        for i in range(size)
    ]
    columns = dict(
        k="int",
        seq="int",
        small="int",
        big="int",
        x="float",
        wild="float",
        maybe="int?",
        tag="str",
        note="str?",
        flag="bool",
        blob="bytes",
        at="timestamp",
        price="decimal",
    )
    return Table(columns, ("k", "seq"), rows)
