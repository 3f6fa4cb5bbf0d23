def job(records):
    tags = {}
    crypto_cents = 0
    for r in records:
        if not r.note:
            continue
        for word in r.note.lower().split():
            if word[0] == "#":
                tags[word[1:]] = tags.get(word[1:], 0) + 1
            if word in ["usdt", "btc", "crypto"]:
                crypto_cents += r.amount_cents
    return tags, crypto_cents / 100
