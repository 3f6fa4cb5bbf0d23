from collections import Counter, defaultdict
from decimal import Decimal


def audits(records, budget):
    since_audit = defaultdict(Decimal)
    for c in records:
        if c.paid is None or c.provider_id is None:
            continue
        since_audit[c.provider_id] += c.paid
        if since_audit[c.provider_id] > budget:
            del since_audit[c.provider_id]
            yield c


def job(records, budget):
    by_provider, by_line = Counter(), Counter()
    for claim in audits(records, budget):
        by_provider[claim.provider_id] += 1
        by_line[claim.line] += 1
    return {"by_line": dict(by_line), "most_audited": by_provider.most_common(10)}
