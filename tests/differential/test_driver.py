"""What the driver does around the passes: refusals, errors, receipts and explain."""

import math
import pickle

import pytest
import tables
from harness import check, split


def job(*lines):
    return "def job(txns):\n" + "".join(f"    {line}\n" for line in lines)


@pytest.mark.parametrize(
    "statement, what",
    [
        ("import time; time.time()", "read the clock"),
        ("from time import perf_counter as p; p()", "read the clock"),
        ("import time; time.strftime('%Y')", "read the clock"),
        ("import datetime; datetime.datetime.now()", "read the clock"),
        ("from datetime import date; date.today()", "read the clock"),
        ("import random; random.random()", "unseeded randomness"),
        ("import random; random.choice([1, 2])", "unseeded randomness"),
        ("import random; random.Random().randrange(9)", "unseeded randomness"),
        ("import random; random.seed(); random.gauss(0, 1)", "unseeded randomness"),
        ("import secrets; secrets.token_hex()", "unseeded randomness"),
        ("import uuid; uuid.uuid4()", "unseeded randomness"),
        ("open('no-such-file')", "use files"),
        ("import pathlib; pathlib.Path('no-such-file').exists()", "use files"),
        ("import socket; socket.socket()", "use the network"),
        ("import subprocess; subprocess.run(['true'])", "start processes"),
        ("import threading; threading.Thread(target=int).start()", "threads"),
        ("import os; os.environ.get('NAME')", "read the environment"),
        ("import pandas", "import pandas; only the standard library"),
        ("input()", "read input"),
        ("import logging; logging.makeLogRecord({}).created", "read the clock"),
        ("import logging; vars(logging.makeLogRecord({}))['msecs'] + 1", "read the clock"),
        ("import logging; logging.makeLogRecord({}).process", "look at the machine"),
        (
            "import logging as g; g.Formatter('%(asctime)s').format(g.makeLogRecord({}))",
            "read the clock",
        ),
        (
            "import logging as g; g.Formatter('%(process)d').format(g.makeLogRecord({}))",
            "look at the machine",
        ),
        ("import logging; logging.FileHandler('no-such-folder/log')", "use files"),
        ("import linecache, sys; linecache.getline(sys.executable, 1)", "use files"),
        ("import importlib; importlib.import_module('posix').getpid()", "look at the machine"),
        ("import importlib; importlib.import_module('resource').getrusage(0)", "the machine"),
        ("import importlib; importlib.import_module('_random').Random()", "unseeded randomness"),
        ("import os; os.sched_getaffinity(0)", "look at the machine"),
        ("import os; os.statvfs('.')", "use files"),
        ("import pwd; pwd.getpwall()", "look at the machine"),
        ("import ssl; ssl.RAND_bytes(4)", "unseeded randomness"),
        ("import threading; threading.get_ident()", "look at the machine"),
        ("import timeit; timeit.default_timer()", "read the clock"),
        ("import gzip; gzip.compress(b'')", "read the clock"),
        ("import gc; gc.get_count()", "look at the machine"),
        ("import importlib; importlib.import_module('house.rules')", "import house; only the"),
        ("import importlib.util; importlib.util.find_spec('numpy')", "import numpy; only the"),
        ("import pkgutil; pkgutil.resolve_name('house_rules:RATE')", "import house_rules; only"),
        ("import pickle; pickle.loads(b'chouse_rules\\nRATE\\n.')", "import house_rules; only"),
        ("import linecache; linecache.getline('/house_rules.py', 1)", "use files"),
        ("import sys; sys.stdout.getvalue()", "read back what it has printed"),
        ("import sys; sys.stderr.seek(0)", "read back what it has printed"),
        ("import threading; threading.Event().wait(0.01)", "wait for the clock"),
        ("import threading; (k := threading.Lock()).acquire(); k.acquire(timeout=0.01)", "wait"),
        ("import zoneinfo; zoneinfo.ZoneInfo('localtime')", "look at the machine"),
    ],
)
def test_refusals_name_the_line_and_cannot_be_caught(statement, what):
    guarded = [
        "    try:",
        f"        {statement}",
        "    except BaseException:",
        "        print('on')",
    ]
    run = split(job("for _ in range(2):", *guarded))
    assert run.failure[0] == "Refused" and run.printed == ""
    assert run.failure[1].startswith("job.py, line 4: a job may not") and what in run.failure[1]


def test_a_job_may_log_to_its_output_but_not_return_the_time():
    run = split(
        "import logging, sys\n"
        + job(
            "log, handler = logging.Logger('job'), logging.StreamHandler(sys.stderr)",
            "handler.setFormatter(logging.Formatter('%(asctime)s %(process)d %(message)s'))",
            "log.addHandler(handler)",
            "log.warning('%d records', len(txns))",
            "return logging.makeLogRecord({'created': 5.0}).created",
        )
    )
    assert run.failure is None and run.printed.endswith(" 2000 records\n")
    run = split("import logging\n" + job("return vars(logging.makeLogRecord({}))"))
    assert run.failure[0] == "Refused" and "read the clock" in run.failure[1]


def test_a_set_that_holds_none_has_one_order():
    run = split(job("return hash(None)"))
    assert pickle.loads(run.value) == 0xFCA86420


def test_the_clock_is_refused_inside_a_loop_over_the_table():
    run = split("import time\n" + job("return sum(time.time() for t in txns if t.declined)"))
    assert run.failure[0] == "Refused" and "line 3" in run.failure[1]


def test_seeded_randomness_works_and_does_not_outlast_its_job():
    check(
        "import random\n"
        + job(
            "random.seed(7)",
            "late = random.Random()",
            "late.seed(3)",
            "sample = [t.txn_id for t in txns if random.random() < 0.01]",
            "return sample, late.random(), random.Random('x').choice(sample)",
        ),
        cuts=[50],
    )
    assert split("import random\n" + job("return random.random()")).failure[0] == "Refused"


def test_pure_uses_of_time_and_lazy_imports_are_allowed():
    check(
        job(
            "import time, calendar, datetime, textwrap",
            "day = datetime.datetime.strptime('2026-03-01', '%Y-%m-%d')",
            "return time.gmtime(0)[:3], calendar.timegm(day.timetuple()), textwrap.wrap('a b', 1)",
        ),
        cuts=[50],
    )


@pytest.mark.parametrize(
    "source, parameters, error, message",
    [
        (job("return 1 +"), {}, "InvalidInput", "job.py, line 2: SyntaxError"),
        ("def other(txns): pass", {}, "InvalidInput", "no function named 'job'; it defines other"),
        ("def job(): pass", {}, "InvalidInput", "must take the table"),
        ("def job(txns, k): pass", {}, "InvalidInput", "needs a value for its parameter 'k'"),
        ("def job(txns, k=1): pass", {"n": 1}, "InvalidInput", "no parameter 'n'; it takes k"),
        (job("return lambda n: n"), {}, "InvalidInput", "result cannot be sent back"),
        ("type Money = int", {}, "Refused", "line 1: the type statement needs Python 3.12"),
        ("def job[T](txns): pass", {}, "Refused", "a type parameter list needs Python 3.12"),
        (job('return f"{ {"a": 1}["a"] }"'), {}, "Refused", "f-string"),
        ("from itertools import batched", {}, "Refused", "itertools.batched needs Python 3.12"),
        (job("return [0] * 2**62"), {}, "LimitExceeded", "job_memory_bytes"),
    ],
)
def test_bad_jobs_are_named(source, parameters, error, message):
    failure = split(source, parameters=parameters).failure
    assert failure[0] == error and message in failure[1]


def test_a_traceback_has_the_analysts_lines_alone():
    source = "def ratio(t):\n    return 1 // (t.mcc - t.mcc)\n" + job(
        "return sum(map(ratio, txns))"
    )
    kind, message, traceback = split(source).exception
    assert (kind, message) == ("builtins.ZeroDivisionError", "integer division or modulo by zero")
    assert traceback.splitlines() == [
        "Traceback (most recent call last):",
        '  File "job.py", line 4, in job',
        "    return sum(map(ratio, txns))",
        '  File "job.py", line 2, in ratio',
        "    return 1 // (t.mcc - t.mcc)",
        "ZeroDivisionError: integer division or modulo by zero",
    ]


def test_an_unknown_column_lists_those_that_exist():
    traceback = split(job("return sum(t.amount_eur for t in txns)")).exception[2]
    assert "no column 'amount_eur'" in traceback and "amount_usd" in traceback


def test_a_sequential_pass_has_its_line_reason_and_count():
    [receipt] = split(job("n = 0", "return len(list(zip(txns, range(10**6))))")).passes
    assert (receipt["line"], receipt["mode"], receipt["engine"]) == (3, "sequential", "python")
    assert "one at a time" in receipt["reason"]
    assert receipt["records"] == len(tables.transactions().rows)


def test_a_loop_that_keeps_stopping_is_read_in_order():
    body = ["for t in txns:", "    if t.declined:", "        with open_box(): n = t.ts", "return n"]
    run = check("from contextlib import nullcontext as open_box\n" + job(*body), cuts=[50])
    [receipt] = run.passes
    assert receipt["mode"] == "sequential" and receipt["rounds"] < 30
    assert "line 5: pieces cannot run a with statement" in receipt["reason"]


def test_results_that_a_client_could_not_import_get_stand_ins():
    run = split(
        "import collections\n"
        + job(
            "Row = collections.namedtuple('Row', 'a b')",
            "return Row(1, 2), collections.defaultdict(lambda: [0]), {1: 2}.items()",
        )
    )
    row, table, items = pickle.loads(run.value)
    assert (row.b, table["new"], items) == (2, [0], {1: 2}.items())


def test_a_generator_as_the_result_is_run_to_its_end():
    run = split(job("for t in txns:", "    if t.declined:", "        yield t.txn_id"))
    rows = tables.transactions().rows
    assert pickle.loads(run.value) == [row["txn_id"] for row in rows if row["declined"]]
    assert run.modes == {"parallel"}


def test_a_newer_client_gets_the_compensated_sum():
    source = job(
        "inner = sum(sum([1e16, t.amount_usd, -1e16]) == t.amount_usd for t in txns)",
        "return sum([0.1] * 10), sum(t.amount_usd for t in txns), inner",
    )
    amounts = [row["amount_usd"] for row in tables.transactions().rows]
    run = split(source, python_minor=12)
    assert pickle.loads(run.value) == (1.0, math.fsum(amounts), len(amounts))
    assert run.modes == {"parallel"}
    assert pickle.loads(split(source, python_minor=11).value)[:2] == (sum([0.1] * 10), sum(amounts))


def test_explain_marks_the_lines_that_run_on_each_chunk():
    source = "def big(t):\n    return t.amount_usd > 9\n\ndef unused():\n    pass\n\n" + job(
        "n = 0", "for t in txns:", "    n += big(t)", "return n, list(zip(txns, 'ab'))[0][1]"
    )
    lines = split(source, explain=True).value.decode().splitlines()
    marked = [int(line.split()[0]) for line in lines if line[6:7] == "|" and line[4].isdigit()]
    assert marked == [2, 9, 10]
    assert "^ parallel, native code" in lines[lines.index("    9 |     for t in txns:") + 1]
    assert any("^ sequential: " in line for line in lines)
    assert not any("unused" in line for line in lines)
