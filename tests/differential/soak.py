"""Runs a generator's seeds in several processes, and shrinks each job that gets a wrong answer."""

import ast
import collections
import functools
import multiprocessing


def without_one_statement(source):
    """Each job that has one statement fewer, or a compound statement's body in its place."""
    for number in reversed(range(len(list(blocks_of(ast.parse(source)))))):
        size = len(list(blocks_of(ast.parse(source)))[number])
        for index in reversed(range(size)):
            for unwrap in (False, True):
                tree = ast.parse(source)
                block = list(blocks_of(tree))[number]
                if unwrap and not isinstance(block[index], (ast.If, ast.Try)):
                    continue
                block[index : index + 1] = block[index].body if unwrap else []
                if block:
                    yield ast.unparse(tree)


def blocks_of(tree):
    for node in ast.walk(tree):
        if isinstance(
            node, (ast.Module, ast.ClassDef, ast.FunctionDef, ast.For, ast.While, ast.If, ast.Try)
        ):
            yield node.body


def complaint(check, source):
    try:
        check(source)
    except AssertionError as error:
        return str(error)
    return None


def shrink(check, source):
    def is_wrong(smaller):
        found = "def job(" in smaller and complaint(check, smaller)
        # A class that has lost its __repr__ shows an address, which no two runs share.
        return found and " object at 0x" not in found

    while smaller := next(filter(is_wrong, without_one_statement(source)), None):
        source = smaller
    return source


def outcome_of(write, check, seed):
    check = functools.partial(check, seed=seed)
    try:
        return check(write(seed))
    except AssertionError:
        source = shrink(check, write(seed))
        last_lines = [line[:300] for line in (complaint(check, source) or "").splitlines()[-2:]]
        print(f"--- seed {seed} is wrong:", source, *last_lines, sep="\n", flush=True)
        return "WRONG"


def main(write, check, first, count=None, processes=4):
    """`write(seed)` gives a job. `check(job, seed)` asserts its answer, and says how it ran."""
    if count is None:
        print(write(first))
        count = 1
    return tally_seeds(functools.partial(outcome_of, write, check), first, count, processes)


def tally_seeds(outcome, first, count, processes):
    """Prints how often `outcome(seed)` gave each word. Returns an exit status."""
    with multiprocessing.Pool(processes) as pool:
        tally = collections.Counter(pool.imap_unordered(outcome, range(first, first + count), 10))
    for kind, number in sorted(tally.items()):
        print(f"{number:9} {number / count:6.1%}  {kind}")
    return 1 if tally["WRONG"] else 0
