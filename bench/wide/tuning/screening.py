"""Screening the free text: memos and statement descriptors."""

import difflib
import re
import unicodedata
from collections import Counter, defaultdict

PII = {
    "email": re.compile(r"[A-Za-z0-9._+-]+@[A-Za-z0-9-]+\.[A-Za-z.]+"),
    "phone": re.compile(r"\+?[0-9][0-9 ()-]{7,}[0-9]"),
    "url": re.compile(r"https?://\S+|www\.\S+", re.IGNORECASE),
}
PROCESSORS = [("SQ *", "Square"), ("PAYPAL *", "PayPal"), ("TST* ", "Toast"), ("SP ", "Shopify")]
STOP_WORDS = {"for", "the", "and", "you", "from"}
INVOICE = re.compile(r"INV-(\d+)")


def memo_keyword_hits(table, keywords):
    hits = {word: [0, 0.0] for word in keywords}
    for rec in table:
        if not rec.memo:
            continue
        text = rec.memo.lower()
        for word in keywords:
            if word in text:
                hits[word][0] += 1
                hits[word][1] += rec.amount_usd
    return hits


def personal_data_in_memos(table, since):
    found = Counter()
    for rec in table:
        if rec.memo is not None and rec.ts >= since:
            found.update(label for label, pattern in PII.items() if pattern.search(rec.memo))
    return {label: found[label] for label in PII}


def scam_wording_alerts(table, phrases, min_usd):
    pattern = re.compile(r"\b(" + "|".join(map(re.escape, phrases)) + r")\b", re.I)
    alerts = []
    for rec in table:
        if rec.kind == "transfer" and rec.amount_usd >= min_usd:
            m = pattern.search(rec.memo or "")
            if m:
                alerts.append((rec.amount_usd, rec.txn_id, m.group(1).lower(), rec.memo))
    return sorted(alerts, reverse=True)[:300]


def common_memo_words(table, since, until):
    words = Counter()
    for rec in table:
        if rec.memo and since <= rec.ts < until:
            words.update(
                w for w in re.findall(r"[a-z]{3,}", rec.memo.lower()) if w not in STOP_WORDS
            )
    return sorted(words.items(), key=lambda wc: (-wc[1], wc[0]))[:40]


def processor_of(descriptor):
    for prefix, name in PROCESSORS:
        if descriptor.startswith(prefix):
            return name
    return "direct"


def volume_by_processor(table, since, until):
    totals = defaultdict(lambda: [0, 0.0, 0])
    for rec in table:
        if rec.kind == "purchase" and since <= rec.ts < until:
            row = totals[processor_of(rec.descriptor)]
            row[0] += 1
            row[1] += rec.amount_usd
            row[2] += rec.is_fraud
    return dict(totals)


def clean_name(descriptor):
    name = re.sub(r"^(SQ \*|PAYPAL \*|TST\* |SP )", "", descriptor)
    name = re.sub(r" (REF)?\d+.*$", "", name)
    return name.strip()


def top_trading_names(table, country, since):
    names = Counter(
        clean_name(rec.descriptor)
        for rec in table
        if rec.merchant and rec.country == country and rec.ts >= since
    )
    return sorted(names.items(), key=lambda kv: (-kv[1], kv[0]))[:100]


def fold(text):
    decomposed = unicodedata.normalize("NFKD", text)
    return "".join(ch for ch in decomposed if not unicodedata.combining(ch)).upper()


def watchlist_terms_in_descriptors(table, terms, since, until):
    matches = Counter()
    for rec in table:
        if since <= rec.ts < until:
            text = fold(rec.descriptor)
            if any(term in text for term in terms):
                matches[rec.country] += 1
    return matches


def lookalike_merchant_names(table, brand, cutoff, since, until):
    """Trading names that are close to a brand's, as a spoof would be."""
    seen = Counter(
        rec.descriptor for rec in table if rec.channel == "web" and since <= rec.ts < until
    )
    names = Counter()
    for descriptor, n in seen.items():
        names[clean_name(descriptor)] += n
    scored = [
        (difflib.SequenceMatcher(None, brand, name).ratio(), name, n) for name, n in names.items()
    ]
    return sorted((s for s in scored if s[0] >= cutoff), reverse=True)[:50]


def invoices_paid_by_several(table, min_usd):
    payers = defaultdict(set)
    paid = defaultdict(float)
    for rec in table:
        if rec.memo and rec.amount_usd >= min_usd and (m := INVOICE.search(rec.memo)):
            number = int(m[1])
            payers[number].add(rec.account)
            paid[number] += rec.amount_usd
    repeats = [(len(who), number, paid[number]) for number, who in payers.items() if len(who) > 1]
    return sorted(repeats, reverse=True)[:100]
