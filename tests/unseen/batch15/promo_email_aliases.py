# one inbox, many accounts: who is farming the sign-up discount?
from collections import defaultdict


def mailbox(email):
    local, _, domain = email.lower().partition("@")
    local = local.split("+")[0]
    if domain == "gmail.com":
        local = local.replace(".", "")
    return local + "@" + domain


def job(records, codes):
    accounts = defaultdict(set)
    discount = defaultdict(int)
    for r in records:
        box = mailbox(r.email)
        accounts[box].add(r.customer_id)
        if r.promo in codes and r.approved:
            discount[box] += round(r.amount * 10)  # 10%, in pence
    farms = [b for b in accounts if len(accounts[b]) > 1 and discount[b] > 0]
    farms.sort(key=lambda b: (-discount[b], b))
    return [[b, len(accounts[b]), discount[b] / 100] for b in farms[:40]]
