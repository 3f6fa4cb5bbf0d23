"""Commission farming: cash paid in and taken straight out again within one operator's network."""
from collections import defaultdict, deque
from dataclasses import asdict, dataclass
from datetime import timedelta


@dataclass
class Churn:
    matches: int = 0
    recycled: int = 0
    other_terminal: int = 0


def job(records, hours=24):
    events = defaultdict(list)
    for t in records:
        if t.result == "ok" and t.kind in {"deposit", "withdrawal"}:
            events[t.operator, t.card_id].append((t.at, t.kind, t.amount, t.terminal_id))

    limit = timedelta(hours=hours)
    operators = defaultdict(Churn)
    for (operator, _), history in events.items():
        waiting = deque()
        for at, kind, amount, terminal in sorted(history):
            while waiting and at - waiting[0][0] > limit:
                waiting.popleft()
            if kind == "deposit":
                waiting.append((at, amount, terminal))
            elif waiting:
                _, paid_in, where = waiting.popleft()
                churn = operators[operator]
                churn.matches += 1
                churn.recycled += min(amount, paid_in)
                churn.other_terminal += where != terminal
    return {name: asdict(operators[name]) for name in sorted(operators)}
