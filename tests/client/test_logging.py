"""A job's logging and tracebacks are as they would be here."""

import contextlib
import io
import logging
import sys

import pytest
from exact_values import needs_runner

from chunkwise.printed import Printed

HEAD = "import logging, traceback\nlog = logging.getLogger('rules.daily')\n"


def test_a_job_logs_after_dict_config_has_closed_the_handlers(notebook):
    notebook.module.allow_any_library()
    notebook.module.patch(logging.lastResort, "_closed", True)  # As dictConfig leaves it.
    notebook.run("import logging\nlog = logging.getLogger('closed')")
    notebook.run("def job(rows):\n    log.debug('starting')\n    return len(rows)")
    notebook.compare()


def needs_this_python(notebook):
    if notebook.is_bare and sys.prefix != "/usr":
        pytest.skip("another release of Python sets a traceback's marks otherwise")


def listen(notebook, name, level, form):
    handler = logging.StreamHandler(text := io.StringIO())
    handler.setLevel(level)
    handler.setFormatter(logging.Formatter(form, defaults={"shop": 0}))
    logger = logging.getLogger(name)
    notebook.module.undo(logger.setLevel, logger.level)
    logger.setLevel(logging.DEBUG)
    notebook.module.patch(logger, "handlers", [handler])
    return text


@pytest.mark.parametrize(
    "body",
    [
        "log.info('%d of %s', sum(t.n > 0 for t in rows), 'all\\nrows')",
        "log.debug('only for the nearer handler'); log.error('100%', extra={'shop': 7})",
        "print('no end of line', end=''); logging.info('straight to the root')",
        "for t in rows:\n        if t.id % 3 == 0: log.warning('record %r', t.id)",
        pytest.param(
            "try: max(1 / (t.id - 3) for t in rows)\n"
            "    except ArithmeticError: log.exception('no')",
            marks=needs_runner,
        ),
    ],
)
def test_the_handlers_here_get_a_jobs_records(notebook, capsys, body):
    needs_this_python(notebook)
    texts = [
        listen(notebook, "root", logging.INFO, "%(levelname)s %(name)s %(message)s"),
        listen(notebook, "rules", logging.DEBUG, "%(funcName)s:%(lineno)d %(shop)d %(message)s"),
    ]
    notebook.run(f"{HEAD}def job(rows):\n    {body}")

    def heard(run):
        run(notebook.module.job)
        said = [text.getvalue() for text in texts]
        for text in texts:
            text.truncate(text.seek(0))
        return said, capsys.readouterr().out

    here = heard(lambda job: job(notebook.rows))
    assert heard(notebook.table.run) == here and here[0][0]


@needs_runner
@pytest.mark.parametrize(
    "rules",
    [
        "def rule(t):\n    return t.n + t.id / (t.id - t.id)\nRULES = [rule]",
        "RULES = [lambda t: 'é' + t.n, lambda t: 1 + t.n / 0, lambda t: 2 + t.x / 0]",
        "class Base:\n  def of(self, t): return {}[t.id] + 1\n"
        "class Rule(Base):\n  def of(self, t): return 1 + super().of(t) + self.__hidden\n"
        "RULES = [Rule().of]",
        "def rule(t):\n    return max(\n        1,\n\n        t.name,\n    )\nRULES = [rule]",
    ],
)
def test_a_formatted_traceback_has_the_lines_as_they_were_written(notebook, rules):
    needs_this_python(notebook)
    notebook.run(
        f"{HEAD}{rules}\ndef job(rows):\n    errors = []\n    for rule in RULES:\n"
        "        try: sum(rule(t) for t in rows)\n"
        "        except Exception: errors.append(traceback.format_exc())\n"
        "    return errors"
    )
    notebook.compare()
    assert not notebook.raised


def test_a_record_that_the_limit_cuts_is_not_shown(notebook, capsys):
    needs_this_python(notebook)
    text = listen(notebook, "root", logging.INFO, "%(message)s")
    notebook.run(f"{HEAD}def job(rows): log.info('first'), log.info('x' * 2**20)")
    notebook.table.run(notebook.module.job)
    first, notice = text.getvalue().splitlines()
    assert first == "first" and notice.endswith("later records were dropped")
    assert capsys.readouterr().out == "[the rest of what the job printed was dropped]\n"


def test_a_handler_that_got_no_record_is_told_of_the_limit_too(notebook):
    needs_this_python(notebook)
    text = listen(notebook, "rules", logging.CRITICAL, "%(message)s")
    notebook.run(f"{HEAD}def job(rows): print('x' * 2**20), log.critical('late')")
    notebook.table.run(notebook.module.job)
    assert text.getvalue().endswith("later records were dropped\n")


@pytest.mark.parametrize(
    "field, form",
    [
        ("{('a', 1): 2, 3: {4}}", "%(shop)r"),
        ("Decimal('1.50')", "%(shop).1f %(shop)r"),
        ("(b'a', [1.5], Shop(7))", "%(shop)s"),
        ("functools.partial(max, 1)", "%(shop)s %(shop)r"),
    ],
)
def test_a_records_fields_keep_their_types(notebook, field, form):
    needs_this_python(notebook)
    notebook.module.allow_any_library()
    text = listen(notebook, "rules", logging.INFO, form)
    notebook.run(f"{HEAD}@dataclass\nclass Shop: id: int")
    notebook.run(f"def job(rows): log.info('', extra={{'shop': {field}}})")
    notebook.compare()
    ours, theirs = text.getvalue().splitlines()
    assert ours == theirs


def test_lines_after_one_that_cannot_be_printed_are_not_passed_over(capsys):
    printed, lines = Printed(), "one\n\u0141\nthree\n"
    with contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO(), "latin-1")):
        for _ in range(2):
            with pytest.raises(UnicodeEncodeError):
                printed.show(lines)
    printed.show(lines, is_all=True)
    assert capsys.readouterr().out == "\u0141\nthree\n"
