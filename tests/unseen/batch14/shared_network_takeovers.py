"""Account takeover: networks from which many customers pay although it is not their own."""

import collections
import itertools


def subnet(ip):
    return ip.rsplit(".", 1)[0] + ".0/24"


def job(records, min_payers=3, top=20):
    visitors = collections.defaultdict(set)
    payees = collections.defaultdict(set)
    scams = collections.Counter()

    for payer, group in itertools.groupby(records, key=lambda p: p.payer_id):
        payments = [p for p in group if p.channel != "api"]
        if len(payments) < 4:
            continue
        home = collections.Counter(subnet(p.ip) for p in payments).most_common(1)[0][0]
        for p in payments:
            net = subnet(p.ip)
            if net != home:
                visitors[net].add(payer)
                payees[net].add(p.payee_id)
                scams[net] += p.scam_reported

    table = [
        {"subnet": net, "payers": len(who), "payees": len(payees[net]), "scams": scams[net]}
        for net, who in visitors.items()
        if len(who) >= min_payers
    ]
    table.sort(key=lambda row: (-row["payers"], row["subnet"]))
    return table[:top]
