"""Moves each of a job's definitions into a module of its own. That must not change its plan."""

import ast
import contextlib
import sys
import textwrap
import types

import harness
import tables


def _bound_by(statement):
    if isinstance(statement, ast.FunctionDef | ast.ClassDef):
        return {statement.name}
    if isinstance(statement, ast.Import | ast.ImportFrom):
        return {each.asname or each.name.partition(".")[0] for each in statement.names}
    names = (node for node in ast.walk(statement) if isinstance(node, ast.Name))
    return {name.id for name in names if not isinstance(name.ctx, ast.Load)}


def spread(source, function="job"):
    """Returns the modules and the job's own source. Every statement keeps its line.

    A statement stays if a name that it has is bound twice, or by a later one or one that stays.
    """
    lines, tree = source.splitlines(), ast.parse(source)
    bound = [name for statement in tree.body for name in _bound_by(statement)]
    bound += [n for node in ast.walk(tree) if isinstance(node, ast.Global) for n in node.names * 2]
    rebound = {name for name in bound if bound.count(name) > 1} | {function}
    modules, homes, own = {}, {}, lines.copy()
    for statement in tree.body:
        names = _bound_by(statement)
        read = {node.id for node in ast.walk(statement) if isinstance(node, ast.Name)} & set(bound)
        first = min(node.lineno for node in [statement, *getattr(statement, "decorator_list", ())])
        shares_line = (
            sum(s.lineno <= statement.end_lineno and first <= s.end_lineno for s in tree.body) > 1
        )
        if not names or names & rebound or read - names - set(homes) or shares_line:
            continue
        module = f"job_part{len(modules)}"
        text = lines[first - 1 : statement.end_lineno]
        modules[module] = _imports(homes, read - names) + "\n" * (first - 1) + "\n".join(text)
        own[first - 1 : statement.end_lineno] = [""] * len(text)
        homes.update(dict.fromkeys(names, module))
    return modules, _imports(homes, homes) + "\n".join(own)


def _imports(homes, names):
    return "; ".join(f"from {homes[name]} import {name}" for name in sorted(names))


@contextlib.contextmanager
def imported(modules):
    try:
        for name, text in modules.items():
            sys.modules[name] = types.ModuleType(name)
            exec(compile(text, f"{name}.py", "exec"), vars(sys.modules[name]))
        yield
    finally:
        for name in modules:
            sys.modules.pop(name, None)


def plan_of(run):
    passes = [(each["mode"], each["engine"], each["records"]) for each in run.passes]
    return passes, run.collections, run.scratch_rows


def run_of(source, modules, table=None, **options):
    """Asserts CPython's answer."""
    table = table or tables.awkward()
    with harness.job_module() as module, imported(modules):
        expected = harness.reference(module, source, table, "job", {})
        run = harness.split(source, table, modules=modules, **options)
        answer = harness.answer_of(run)
        assert answer == expected, f"{source}\n{harness.first_difference(answer, expected)}"
    return run


def check(source, table=None, seed=1):
    """Returns the run of the job in many modules, and how many it had."""
    source = "\n" + textwrap.dedent(source)
    options = dict(threshold=0, piece_records=40, seed=seed)
    modules, own = spread(source)
    together = run_of(source, {}, table, **options)
    apart = run_of(own, modules, table, **options)
    assert plan_of(apart) == plan_of(together), source
    return apart, len(modules)
