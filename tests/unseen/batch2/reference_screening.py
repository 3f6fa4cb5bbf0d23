import re

PATTERNS = {
    "crypto": re.compile(r"\b(crypto|btc|usdt)\b", re.I),
    "gambling": re.compile(r"casino|poker|\bbet\b", re.I),
    "pressure": re.compile(r"urgent|asap", re.I),
}


def job(records, examples=3):
    report = {name: {"hits": 0, "examples": []} for name in PATTERNS}
    for t in records:
        text = (t.reference or "").strip()
        if not text:
            continue
        for name, pattern in PATTERNS.items():
            if pattern.search(text):
                entry = report[name]
                entry["hits"] += 1
                if len(entry["examples"]) < examples:
                    entry["examples"].append((t.transfer_id, text))
    return report
