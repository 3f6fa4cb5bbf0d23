# A pays B, B pays C, C pays A. Each loop is reported once, from its lowest wallet id.


def job(records, min_cents):
    sent = {}
    for r in records:
        if r.to_wallet_id is not None and r.status == "settled":
            if r.wallet_id not in sent:
                sent[r.wallet_id] = {}
            before = sent[r.wallet_id].get(r.to_wallet_id, 0)
            sent[r.wallet_id][r.to_wallet_id] = before + r.amount_cents

    loops = []
    for a in sent:
        for b in sent[a]:
            if b <= a or b not in sent or sent[a][b] < min_cents:
                continue
            for c in sent[b]:
                if c > a and c in sent and a in sent[c]:
                    circulated = min(sent[a][b], sent[b][c], sent[c][a])
                    if circulated >= min_cents:
                        loops.append((a, b, c, circulated))
    loops.sort()
    return loops
