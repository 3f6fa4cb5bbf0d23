"""Jobs of the investigators and of trust and safety."""

import re
from collections import Counter, defaultdict

LINK = re.compile(r"(?:https?://|www\.)([a-z0-9.-]+)", re.IGNORECASE)
STORE_OR_REFERENCE = re.compile(r" (?:REF)?[0-9]+")


def pressure_in_memos(txs, since, words):
    # A point each for shouting, for exclaiming and for a pressing word.
    by_points = defaultdict(lambda: [0, 0, 0.0])
    for tx in txs:
        if not tx.memo or tx.kind != "transfer" or tx.ts < since:
            continue
        points = 0
        if re.search(r"[A-Z]{4,}", tx.memo):
            points += 1
        if "!" in tx.memo:
            points += 1
        if any(word in tx.memo.lower() for word in words):
            points += 1
        by_points[points][0] += 1
        by_points[points][1] += 1 if tx.is_fraud else 0
        by_points[points][2] += tx.amount_usd
    return dict(by_points)


def sites_linked_in_memos(txs, since, top):
    senders = defaultdict(set)
    for tx in txs:
        if tx.memo is not None and tx.ts >= since and (m := LINK.search(tx.memo)):
            senders[m.group(1).lower()].add(tx.account)
    ranked = sorted(senders, key=lambda site: (-len(senders[site]), site))
    return [(site, len(senders[site])) for site in ranked[:top]]


def merchants_with_many_faces(txs, start, end, top):
    """Merchants that bill under many texts, store numbers and references aside."""
    faces = {}
    for tx in txs:
        if tx.merchant and start <= tx.ts < end:
            faces.setdefault(tx.merchant, set()).add(STORE_OR_REFERENCE.sub("", tx.descriptor))
    rows = [(merchant, len(texts), min(texts)) for merchant, texts in faces.items()]
    return sorted(rows, key=lambda row: (-row[1], row[0]))[:top]


def descriptor_lint(txs, start, end, max_length):
    """Statement texts that break the scheme's rules."""
    checks = {
        "too long": lambda text: len(text) > max_length,
        "not ascii": lambda text: not text.isascii(),
        "has a star": lambda text: "*" in text,
        "ends in a digit": lambda text: text[-1].isdigit(),
    }
    failures = dict.fromkeys(checks, 0)
    for tx in txs:
        if tx.kind == "purchase" and start <= tx.ts < end:
            for name, fails in checks.items():
                if fails(tx.descriptor):
                    failures[name] += 1
    return failures


def likely_landlords(txs, since, word, min_usd, top):
    """Personal accounts that collect for the same thing from many people."""
    payers = defaultdict(set)
    income = Counter()
    for tx in txs:
        if tx.kind != "transfer" or tx.status != "approved":
            continue
        if tx.ts >= since and tx.amount_usd >= min_usd and word in (tx.memo or "").lower().split():
            payers[tx.counterparty].add(tx.account)
            income[tx.counterparty] += tx.amount_usd
    ranked = sorted(payers.items(), key=lambda kv: (-len(kv[1]), kv[0]))
    return [(payee, len(people), income[payee]) for payee, people in ranked[:top]]


def _sent(txs, since):
    for tx in txs:
        if tx.counterparty is not None and tx.status == "approved" and tx.ts >= since:
            yield tx.account, tx.counterparty, tx.amount_usd


def people_you_may_pay(txs, account, since, top):
    """Payees of my payees, whom I have not paid."""
    pays = defaultdict(set)
    for payer, payee, _ in _sent(txs, since):
        pays[payer].add(payee)
    mine = pays[account]
    votes = Counter(
        other
        for friend in mine
        for other in pays.get(friend, ())
        if other != account and other not in mine
    )
    return sorted(votes.items(), key=lambda kv: (-kv[1], kv[0]))[:top]


def follow_the_biggest_transfer(txs, suspects, since, hops):
    biggest = {}
    for payer, payee, usd in _sent(txs, since):
        if payer not in biggest or (usd, payee) > biggest[payer]:
            biggest[payer] = (usd, payee)
    steps = []
    for suspect in suspects:
        trail = [suspect]
        while len(trail) <= hops and trail[-1] in biggest:
            usd, payee = biggest[trail[-1]]
            if payee in trail:
                break
            steps.append((suspect, len(trail), payee, usd))
            trail.append(payee)
    return steps


def network_roles(txs, since, hub_at):
    out_degree, in_degree = Counter(), Counter()
    for payer, payee in {(a, b) for a, b, _ in _sent(txs, since)}:
        out_degree[payer] += 1
        in_degree[payee] += 1
    roles = Counter()
    for node in set(out_degree) | set(in_degree):
        if in_degree[node] + out_degree[node] >= hub_at:
            roles["hub"] += 1
        elif not in_degree[node]:
            roles["source"] += 1
        elif not out_degree[node]:
            roles["sink"] += 1
        else:
            roles["relay"] += 1
    return dict(roles)


def what_came_before_fraud(txs, start, end, min_usd):
    """Each large fraud beside the account's previous payment."""
    cases = []
    prev = None
    for tx in txs:
        if (
            tx.is_fraud
            and tx.amount_usd >= min_usd
            and start <= tx.ts < end
            and prev is not None
            and prev.account == tx.account
        ):
            cases.append(
                {
                    "txn": tx.txn_id,
                    "usd": tx.amount_usd,
                    "before": prev.descriptor,
                    "minutes": (tx.ts - prev.ts).total_seconds() / 60,
                    "same_card": prev.card == tx.card,
                }
            )
        prev = tx
    return cases


def latest_from_address_range(txs, first_octets, min_score, limit):
    low, high = first_octets
    hits = []
    for tx in txs:
        if tx.ip is None or (tx.risk_score or 0) < min_score:
            continue
        if low <= int(tx.ip.partition(".")[0]) <= high:
            hits.append((tx.ts, tx.txn_id, tx.account, tx.ip, tx.device, tx.status, tx.amount_usd))
    hits.sort(reverse=True)
    return hits[:limit]
