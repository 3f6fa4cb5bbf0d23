from collections import Counter


def job(records):
    tried = Counter((p.kind, p.kyc_level) for p in records)
    passed = Counter((p.kind, p.kyc_level) for p in records if p.approved)
    return {
        f"{kind}/kyc{level}": round(100 * passed[kind, level] / n, 2)
        for (kind, level), n in sorted(tried.items())
    }
