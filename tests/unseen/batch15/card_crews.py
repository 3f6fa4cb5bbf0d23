"""Crews: cards that keep turning up one right behind the other."""
from collections import Counter, defaultdict
from itertools import pairwise


def components(graph):
    seen = set()
    for start in sorted(graph):
        if start in seen:
            continue
        seen.add(start)
        stack, members = [start], []
        while stack:
            card = stack.pop()
            members.append(card)
            fresh = graph[card] - seen
            seen.update(fresh)
            stack.extend(fresh)
        yield sorted(members)


def job(records, seconds=420, min_meetings=2):
    meetings = Counter()
    for a, b in pairwise(t for t in records if t.card_id is not None):
        if a.terminal_id == b.terminal_id and a.card_id != b.card_id:
            if (b.at - a.at).total_seconds() <= seconds:
                meetings[min(a.card_id, b.card_id), max(a.card_id, b.card_id)] += 1
    graph = defaultdict(set)
    for (x, y), n in meetings.items():
        if n >= min_meetings:
            graph[x].add(y)
            graph[y].add(x)
    crews = sorted(components(graph), key=len, reverse=True)
    return {
        "sizes": sorted(Counter(map(len, crews)).items()),
        "largest": [(len(crew), crew[:10]) for crew in crews[:10]],
    }
