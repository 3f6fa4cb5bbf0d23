"""Checks a record against the promises, and says how much of it was verified."""

import re
from collections import Counter, defaultdict, namedtuple

from . import answers, backfill, curator, jobs, rules
from .model import NEVER, Model, is_unknown
from .record import BATCH_KINDS, READ_KINDS

Violation = namedtuple("Violation", "rule op why")
SHOWN_FOR_EACH_RULE = 5


class Report:
    def __init__(self, began):
        self.violations = []
        self.figures = defaultdict(Counter)
        self._began = began

    def __str__(self):
        lines = []
        for heading, counts in self.figures.items():
            lines.append(heading)
            lines += [f"  {count:>10,}  {name}" for name, count in sorted(counts.items())]
        shown = Counter()
        for violation in self.violations:
            shown[violation.rule] += 1
            if shown[violation.rule] <= SHOWN_FOR_EACH_RULE:
                lines.append(self._describe(violation))
        lines.append(f"{len(self.violations)} violations {dict(shown) or ''}")
        return "\n".join(lines)

    def _describe(self, violation):
        op = violation.op
        wanted = ("id", "kind", "via", "node", "nodes", "job", "parameters", "at", "snapshot")
        wanted += ("sample",)
        details = " ".join(f"{name}={op[name]}" for name in wanted if op.get(name))
        when = op["start"] - self._began
        return f"VIOLATION {violation.rule} at {when:.2f} s, {details}: {violation.why}"


def _count_batches(figures, ops, model):
    placed = {batch.id: batch for batch in model.batches}
    last_read = max((op["snapshot"] or 0 for op in ops if "found" in op), default=0)
    for op in ops:
        if op["kind"] == "resend" and "snapshot" in op:
            figures["batches"]["sent again after the acknowledgement"] += 1
        if op["kind"] not in BATCH_KINDS:
            continue
        batch = placed.get(op["id"])
        if batch is None:
            outcome = "refused"
        elif not is_unknown(op):
            outcome = f"acknowledged: {op['kind']}"
            figures["records"]["written or deleted"] += len(batch.effects)
        elif batch.latest == NEVER:
            outcome = "unknown: " + ("never applied" if batch.earliest > last_read else "undecided")
        else:
            exact = batch.earliest == batch.latest
            outcome = "unknown: applied, " + ("at a known snapshot" if exact else "within bounds")
        figures["batches"][outcome] += 1
    figures["batches"]["pairs with one number and a common key, order seen"] = len(model.order)


def _count_read(figures, op, verdict):
    figures["reads"][f"{op['kind']}: {verdict}"] += 1
    figures["reads"]["at an older snapshot"] += bool(op["at"])
    figures["records"]["returned by get and scan"] += len(op.get("found", ()))
    if op.get("sample"):
        figures["samples"][op["kind"]] += 1
    if "record" in op:
        figures["exceptions"]["with their record" if op["record"] else "without"] += 1
    if op["kind"] == "job":
        ways = sorted({f"{one['mode']} {one['engine']}" for one in op["passes"]})
        figures["jobs"][f"{op['job']} ({', '.join(ways)})"] += 1
        figures["reads"]["jobs picked up after detaching"] += bool(op.get("collector"))
        if op.get("user") is not None:
            figures["jobs by user"][f"analyst{op['user']}"] += 1
        if save := op.get("save"):
            figures["reads"][f"jobs read back from a saved table: {save['mode']}"] += 1
        for note in {re.sub(r"\d[\d,]*", "N", note) for note in op.get("collections", ())}:
            figures["large collections"][f"{op['job']}: {note}"] += 1
        figures["passes"]["pieces"] += sum(one["pieces"] or 0 for one in op["passes"])
        figures["passes"]["duplicates dropped"] += sum(one["dropped"] or 0 for one in op["passes"])


def _count_setting(figures, ops):
    for op in ops:
        if op["kind"] == "fault":
            figures["faults"][op["fault"]] += 1
        elif op["kind"] == "stewarded":
            figures["tables"]["made, saved to, altered and dropped"] += 1
        elif op["kind"] == "kept":
            figures["tables"][op["what"]] += 1
        elif op["kind"] == "column":
            figures["columns"]["added"] += 1
        elif op["kind"] == curator.KIND:
            figures["curation"][f"{op['action']}: {op.get('error', 'done')}"] += 1
        elif op["kind"] in backfill.KINDS:
            figures["back-fills"][f"{op['kind']}: {op.get('error', 'done')}"] += 1
        elif "error" in op:
            kind = "read" if op["kind"] in READ_KINDS else "batch"
            kind = "hoarding job" if op.get("job") == jobs.MUST_BE_STOPPED else kind
            figures["errors"][f"{op['via']} {kind}: {op['error']}"] += 1
    layouts = [op for op in ops if op["kind"] == "layout"]
    for before, after in zip(layouts, layouts[1:]):
        figures["seen in status"]["changes of leader"] += before["leader"] != after["leader"]
        figures["seen in status"]["nodes going down"] += len({*after["down"]} - {*before["down"]})
    ranges = [op["ranges"] for op in layouts]
    steps = [after - before for before, after in zip(ranges, ranges[1:])]
    figures["ranges"]["most at once"] = max(ranges, default=0)
    figures["ranges"]["rises in their number"] = sum(step for step in steps if step > 0)
    figures["ranges"]["falls in their number"] = -sum(step for step in steps if step < 0)
    acks = sorted(op["end"] for op in ops if op["kind"] in BATCH_KINDS and "snapshot" in op)
    gaps = [after - before for before, after in zip(acks, acks[1:])]
    figures["seconds"]["recorded"] = round(ops[-1]["start"] - ops[0]["start"])
    figures["seconds"]["longest without an acknowledgement"] = round(max(gaps, default=0))


def _count_paths(figures, ops):
    """A node counts from nothing when it starts, so these are lower bounds."""
    most = defaultdict(Counter)
    for op in ops:
        if op["kind"] == "paths":
            most[op["node"]] |= Counter(op["counts"])
    figures["rare paths, at least"] = sum(most.values(), Counter())


def tally(ops):
    """A quick estimate of a report's figures, for a record that is still growing.

    Only `check` knows which reads are exact. Nearly all are, and this counts every other one."""
    figures = defaultdict(Counter)
    ops = [op for op in ops if "end" in op or op["kind"] not in rules.OPERATION_KINDS]
    answered = [op for op in ops if "snapshot" in op and op.get("job") not in jobs.UNANSWERABLE]
    for kind in BATCH_KINDS:
        figures["batches"][f"acknowledged: {kind}"] = sum(op["kind"] == kind for op in answered)
    for kind in READ_KINDS:
        for op in [op for op in answered if op["kind"] == kind][1::2]:
            _count_read(figures, op, answers.EXACT)
    _count_setting(figures, ops)
    _count_paths(figures, ops)
    return figures


def messages(ops):
    """Counts the error messages, with their numbers left out."""
    failed = (op for op in ops if "error" in op)
    return Counter(re.sub(r"\d+", "N", f"{op['error']}: {op['message']}") for op in failed)


def check(ops, processes=4):
    report = Report(ops[0]["start"])
    options = next(op for op in ops if op["kind"] == "options")
    rules.add_bounds(ops)
    for rule in rules.RULES:
        report.violations += [Violation(rule.__name__, *found) for found in rule(ops, options)]
    model = Model(ops)
    by_id = {op["id"]: op for op in ops}
    if cycle := model.cycle():
        why = f"batches {cycle} share a number and were seen in contradictory orders"
        report.violations.append(Violation("one_order", by_id[cycle[0]], why))
    _count_batches(report.figures, ops, model)
    for op_id, verdict, why in answers.judge(model, ops, processes):
        op = by_id[op_id]
        _count_read(report.figures, op, verdict)
        if verdict == answers.WRONG:
            report.violations.append(Violation(f"{op['kind']}_answer", op, why))
    _count_setting(report.figures, ops)
    _count_paths(report.figures, ops)
    return report
