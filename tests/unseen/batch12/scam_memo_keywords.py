import string


def clean(text):
    text = text.lower()
    for ch in string.punctuation:
        text = text.replace(ch, " ")
    return " " + " ".join(text.split()) + " "


def job(records, keywords):
    stats = {}
    for word in keywords:
        stats[word] = {"hits": 0, "cents": 0, "reversed": 0, "biggest": None}
    for t in records:
        if not t.memo:
            continue
        memo = clean(t.memo)
        for word in keywords:
            if " " + word + " " in memo:
                entry = stats[word]
                entry["hits"] += 1
                entry["cents"] += t.amount_cents
                if t.status == "reversed":
                    entry["reversed"] += 1
                if entry["biggest"] is None or t.amount_cents > entry["biggest"][0]:
                    entry["biggest"] = (t.amount_cents, t.wallet_id, t.transfer_no)
    return stats
