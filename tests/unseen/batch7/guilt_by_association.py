from collections import Counter


def job(records, rounds=3):
    links = {(t.sender_id, t.beneficiary_id) for t in records}
    risk = {t.sender_id: 100 for t in records if t.flagged}
    for _ in range(rounds):
        exposure = {}
        for sender, beneficiary in links:
            if sender in risk:
                exposure[beneficiary] = max(exposure.get(beneficiary, 0), risk[sender])
        for sender, beneficiary in links:
            inherited = exposure.get(beneficiary, 0) // 2
            if inherited > risk.get(sender, 0):
                risk[sender] = inherited
    return sorted(Counter(risk.values()).items(), reverse=True)
