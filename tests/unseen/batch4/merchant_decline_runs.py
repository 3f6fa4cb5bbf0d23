from collections import defaultdict


def job(records):
    timeline = defaultdict(list)
    for r in records:
        timeline[r.merchant_id].append((r.auth_at, r.card_id, r.approved))
    longest = {}
    for merchant, auths in timeline.items():
        run = best = 0
        for _, _, approved in sorted(auths):
            run = 0 if approved else run + 1
            best = max(best, run)
        longest[merchant] = best
    return sorted(longest.items(), key=lambda kv: (-kv[1], kv[0]))[:20]
