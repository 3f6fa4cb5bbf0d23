from collections import Counter, defaultdict


def percentile(histogram, q):
    target = q * sum(histogram.values())
    seen = 0
    for upper in sorted(histogram):
        seen += histogram[upper]
        if seen >= target:
            return upper
    return None


def job(records, bucket_ms=50, sla_ms=2000):
    histograms = defaultdict(Counter)
    attempts, misses = Counter(), Counter()
    for p in records:
        bank = p.payee_bank
        attempts[bank] += 1
        if p.latency_ms is None or p.latency_ms > sla_ms:
            misses[bank] += 1
        if p.latency_ms is not None:
            histograms[bank][(min(p.latency_ms, 20000) // bucket_ms + 1) * bucket_ms] += 1

    lines = [f"{'bank':<10}{'p50':>7}{'p95':>7}{'p99':>7}{'missed':>9}"]
    for bank in sorted(attempts):
        cells = "".join(f"{percentile(histograms[bank], q) or 0:>7}" for q in (0.5, 0.95, 0.99))
        lines.append(f"{bank:<10}{cells}{misses[bank] / attempts[bank]:>9.2%}")
    return "\n".join(lines)
