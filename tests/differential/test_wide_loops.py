"""A loop that passes a fixed limit of the splitter or the compiler still gets CPython's answer."""

import pytest
import tables
from harness import check


def wide_table(width):
    names = [f"c{i}" for i in range(1, width)]
    rows = [{"id": n, **{name: (n * i) % 7 for i, name in enumerate(names)}} for n in range(40)]
    return tables.Table(dict.fromkeys(["id", *names], "int"), ["id"], rows), names


BY_NAME = {
    "counts": """
        out = dict.fromkeys(names, 0)
        for t in txns:
            for name in names:
                if getattr(t, name) > 3:
                    out[name] += 1
    """,
    "guards what only the driver can do": """
        out = []
        for t in txns:
            if getattr(t, names[t.id % len(names)]) > 4:
                out.append(eval("t.id") + len(out))
    """,
    "depends on itself": """
        out = 1
        for t in txns:
            if any(getattr(t, name) == 6 for name in names):
                out = (out * 31 + t.id) % 1009
    """,
    "in a function": """
        out = [max(names, key=lambda name: getattr(t, name)) for t in txns]
    """,
    "makes records": """
        out = [{name: getattr(t, name) for name in names} for t in txns]
    """,
}


def job_of(body):
    return f"def job(txns, names):{body}\n        return out"


@pytest.mark.parametrize("width", [200, 300])
@pytest.mark.parametrize("body", BY_NAME)
def test_columns_that_are_read_by_name(body, width):
    table, names = wide_table(width)
    check(job_of(BY_NAME[body]), table, cuts=(15,), names=names)


def each(pattern, count, between="\n"):
    return between.join(pattern.format(i=i) for i in range(1, count + 1))


WRITTEN_OUT = {
    "sums": (each("s{i} = 0", 300), each("s{i} += t.c{i}", 300), each("s{i}", 300, ", ")),
    "dicts": (
        each("d{i} = {{}}", 270),
        each("d{i}[t.c{i}] = d{i}.get(t.c{i}, 0) + 1", 270),
        each("d{i}", 270, ", "),
    ),
    "key": ("s = set()", "s.add((" + each("t.c{i}", 300, ", ") + "))", "sorted(s)"),
    "literal": ("s = []", "s.append([" + each("t.id + {i}", 1100, ", ") + "])", "s"),
    "branches": ("s = 0", "if t.id < 0: pass\n" + each("elif t.c{i} == 6: s += {i}", 300), "s"),
    "skips": ("s = 0", each("if t.c{i} == 9: continue", 300) + "\ns += 1", "s"),
    "expression": ("s = 0", "s += " + each("t.c{i}", 300, " + "), "s"),
    "condition": ("s = 0", "s += " + each("t.c{i} < 9", 300, " and "), "s"),
}


@pytest.mark.parametrize("shape", WRITTEN_OUT)
def test_loops_that_are_written_out(shape):
    before, body, result = WRITTEN_OUT[shape]
    lines = [*before.split("\n"), "for t in txns:"]
    lines += ["    " + line for line in body.split("\n")] + [f"return {result}"]
    check("\n    ".join(["def job(txns):", *lines]), wide_table(301)[0], cuts=(15,))
