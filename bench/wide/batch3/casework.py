"""Jobs of the investigators: reading text, and following money and addresses."""

import difflib
import re
from collections import Counter, defaultdict, deque

REFERENCE = re.compile(r"REF(\d+)$")
PROCESSOR = re.compile(r"^(SQ \*|PAYPAL \*|TST\* |SP )")


def grep_memos(data, pattern, start, end):
    rx = re.compile(pattern, re.IGNORECASE)
    hits = []
    for row in data:
        if row.memo and start <= row.ts < end:
            m = rx.search(row.memo)
            if m:
                hits.append((row.ts, row.txn_id, row.account, m.group(0), row.memo))
    return sorted(hits, reverse=True)[:200]


def tone_of(memo):
    tones = []
    if any(len(word) >= 4 and word.isalpha() and word.isupper() for word in memo.split()):
        tones.append("shouting")
    if "!" in memo:
        tones.append("exclaims")
    if any(ch.isdigit() for ch in memo):
        tones.append("numbers")
    if not memo.isascii():
        tones.append("symbols")
    return "+".join(tones) or "plain"


def fraud_by_memo_tone(data, since, min_usd):
    n, bad = Counter(), Counter()
    for row in data:
        if row.memo is not None and row.ts >= since and row.amount_usd >= min_usd:
            tone = tone_of(row.memo)
            n[tone] += 1
            bad[tone] += row.is_fraud
    return [(tone, count, bad[tone]) for tone, count in n.most_common()]


def recycled_references(data, start, end, min_merchants):
    """One order reference at several merchants may mean that one sells for the others."""
    merchants = defaultdict(set)
    for row in data:
        if row.merchant and start <= row.ts < end and (m := REFERENCE.search(row.descriptor)):
            merchants[m[1]].add(row.merchant)
    shared = [(ref, len(ms), min(ms)) for ref, ms in merchants.items() if len(ms) >= min_merchants]
    return sorted(shared, key=lambda x: (-x[1], x[0]))[:100]


def phrases_in_risky_transfers(data, since, score, top):
    phrases = Counter()
    for row in data:
        if row.kind == "transfer" and row.memo and row.ts >= since:
            if (row.risk_score or 0) >= score:
                words = re.findall(r"[a-z]+", row.memo.lower())
                phrases.update(f"{words[i]} {words[i + 1]}" for i in range(len(words) - 1))
    return sorted(phrases.items(), key=lambda kv: (-kv[1], kv[0]))[:top]


def fuzzy_sanctions_check(data, names, start, end, cutoff):
    # difflib is slow, so total by trading name first.
    exposure = defaultdict(float)
    for row in data:
        if row.kind == "purchase" and start <= row.ts < end:
            trading_name = " ".join(PROCESSOR.sub("", row.descriptor).split()[:2])
            exposure[trading_name] += row.amount_usd
    alerts = []
    for trading_name in sorted(exposure):
        close = difflib.get_close_matches(trading_name, names, n=1, cutoff=cutoff)
        if close:
            alerts.append((trading_name, close[0], round(exposure[trading_name], 2)))
    return alerts


def degrees_of_separation(data, source, targets, min_usd, max_hops):
    """The fewest transfers that lead from the source to each of the targets."""
    pays = defaultdict(set)
    for row in data:
        if row.counterparty is not None and row.status == "approved" and row.amount_usd >= min_usd:
            pays[row.account].add(row.counterparty)

    distance = {source: 0}
    queue = deque([source])
    while queue:
        here = queue.popleft()
        if distance[here] == max_hops:
            break
        for there in pays.get(here, ()):
            if there not in distance:
                distance[there] = distance[here] + 1
                queue.append(there)
    return {target: distance[target] for target in targets if target in distance}


def accounts_with_same_payees(data, account, since):
    def transfers():
        return (row for row in data if row.kind == "transfer" and row.ts >= since)

    theirs = {row.counterparty for row in transfers() if row.account == account}
    overlap = defaultdict(set)
    for row in transfers():
        if row.account != account and row.counterparty in theirs:
            overlap[row.account].add(row.counterparty)
    ranked = sorted(overlap, key=lambda other: (-len(overlap[other]), other))
    return [
        (other, len(overlap[other]), len(overlap[other]) / len(theirs)) for other in ranked[:40]
    ]


def dense_core(data, since, k, rounds):
    """Peel away accounts with fewer than k partners, and see how many are left each time."""
    links = {
        (min(row.account, row.counterparty), max(row.account, row.counterparty))
        for row in data
        if row.kind == "transfer" and row.ts >= since and row.account != row.counterparty
    }
    left = []
    for _ in range(rounds):
        degree = Counter(end for link in links for end in link)
        keep = {account for account, partners in degree.items() if partners >= k}
        links = {(a, b) for a, b in links if a in keep and b in keep}
        left.append((len(keep), len(links)))
    return left


def pivot_on_addresses(data, accounts, since):
    """Everyone who has come from the same /24 networks as the accounts in a case."""
    case = set(accounts)
    networks = {row.ip.rsplit(".", 1)[0] for row in data if row.account in case and row.ip}
    leads = {}
    for row in data:
        if not row.ip or row.ts < since:
            continue
        network = row.ip.rsplit(".", 1)[0]
        if network in networks:
            lead = leads.setdefault(row.account, {"payments": 0, "frauds": 0, "latest": row.ts})
            lead["payments"] += 1
            lead["frauds"] += row.is_fraud
            lead["latest"] = max(lead["latest"], row.ts)
    order = sorted(leads, key=lambda a: (-leads[a]["frauds"], -leads[a]["payments"], a))
    return {a: leads[a] for a in order[:150]}


def new_payee_sprees(data, since, min_payees):
    """Days on which an account paid several people whom it had never paid before."""
    paid_before = set()
    sprees = defaultdict(list)
    for row in data:
        if row.kind != "transfer":
            continue
        pair = (row.account, row.counterparty)
        if pair not in paid_before:
            paid_before.add(pair)
            if row.ts >= since:
                sprees[row.account, row.ts.date()].append(row.counterparty)
    out = [
        (account, day.isoformat(), len(payees), sorted(payees)[:5])
        for (account, day), payees in sprees.items()
        if len(payees) >= min_payees
    ]
    out.sort(key=lambda x: (-x[2], x[0], x[1]))
    return out[:400]
