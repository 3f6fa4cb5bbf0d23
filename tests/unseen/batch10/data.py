"""Synthetic current account postings, company invoices and loan applications."""
import random
from datetime import datetime, timedelta, timezone
from decimal import Decimal

START = datetime(2023, 7, 1, tzinfo=timezone.utc)
SECTORS = ["building", "retail", "freight", "software", "metals", "farming"]


def parties(size, rng, mean):
    """Return (id, row count) pairs; the fifth party is unusually active."""
    out, left = [], size
    while left:
        count = size // 50 + 1 if len(out) == 4 else 1 + int(rng.expovariate(1 / mean))
        out.append((20000 + 2 * len(out), min(count, left)))
        left -= out[-1][1]
    return out


def posting_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    accounts = parties(size, rng, 45)
    out = []
    for i, (account, count) in enumerate(accounts):
        when = START + timedelta(days=rng.randrange(15))
        balance, limit = rng.randrange(200000), rng.choice((0, 50000, 150000))
        branch = "BR%02d" % int(rand() ** 2 * 25)
        for line in range(1, count + 1):
            when += timedelta(seconds=1 + int(rand() ** 3 * 8e7 / (count + 8)))
            kind = rng.choices(
                ("card", "atm", "transfer", "debit", "salary", "cash_in"), (38, 14, 25, 10, 6, 7)
            )[0]
            pence = 1 + int(rng.lognormvariate(10.3 if kind in ("salary", "cash_in") else 8.3, 1))
            other = terminal = None
            if kind == "transfer":
                j = (
                    i + rng.choice((-3, -2, -1, 1, 2, 4))
                    if rand() < 0.75
                    else int(rand() ** 4 * len(accounts))
                )
                other = accounts[j % len(accounts)][0]
            if kind in ("atm", "cash_in"):
                terminal = int(rand() ** 2 * (size // 80 + 2))
            if kind not in ("salary", "cash_in"):
                pence = -pence
            balance += pence
            out.append(
                dict(
                    account_id=account,
                    line_no=line,
                    booked_at=when,
                    kind=kind,
                    pence=pence,
                    balance=balance,
                    overdraft_limit=limit,
                    other_account=other,
                    terminal_id=terminal,
                    branch=branch,
                )
            )
            if rand() < 0.002:
                balance += rng.randint(-500, 500)
    return out


def invoice_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    firms = parties(size, rng, 16)
    out = []
    for i, (firm, count) in enumerate(firms):
        clients = [
            firms[
                (
                    i + rng.randint(1, 9) * rng.choice((1, 1, -1))
                    if rand() < 0.7
                    else int(rand() ** 4 * len(firms))
                )
                % len(firms)
            ][0]
            for _ in range(rng.randint(1, 6))
        ]
        when = START + timedelta(days=rng.randrange(60))
        sector, insolvent, number = rng.choice(SECTORS), rand() < 0.03, 0
        for _ in range(count):
            number += 1 if rand() < 0.97 else rng.randint(2, 9)
            when += timedelta(seconds=1 + int(rand() * 5e7 / (count + 4)))
            cents = 49900 if rand() < 0.05 else 100 + int(rng.lognormvariate(11.5, 1.2))
            terms = rng.choice((14, 30, 30, 60))
            out.append(
                dict(
                    supplier_id=firm,
                    invoice_no=number,
                    issued_at=when,
                    customer_id=rng.choice(clients),
                    sector=sector,
                    net=Decimal(cents).scaleb(-2),
                    vat=Decimal(cents * rng.choice((20,) * 12 + (5, 0, 17)) // 100).scaleb(-2),
                    terms_days=terms,
                    paid_at=None
                    if rand() < 0.18
                    else when + timedelta(days=int(terms * rng.lognormvariate(0, 0.5))),
                    po_ref=None
                    if rand() < 0.2
                    else rng.choice(("PO-", "po ", "PO", "#")) + str(rng.randrange(400)),
                    insolvent=insolvent,
                )
            )
    return out


def application_rows(size, seed):
    rng = random.Random(seed)
    rand = rng.random
    people = parties(size, rng, 3)
    out = []
    for i, (person, count) in enumerate(people):
        when = START + timedelta(days=rng.randrange(300))
        income, score = rng.lognormvariate(10.4, 0.4), rng.randint(420, 820)
        guarantor = people[max(0, i - rng.randint(1, 12))][0] if i and rand() < 0.45 else None
        for _ in range(count):
            when += timedelta(seconds=1 + int(rand() ** 3 * 3e7 / (count + 2)))
            approved = score + rng.gauss(0, 60) > 580
            phone = size + person if rand() < 0.93 else int(rand() ** 2 * (size // 8))
            out.append(
                dict(
                    applicant_id=person,
                    applied_at=when,
                    requested=500 * rng.randint(1, 50),
                    income=None
                    if rand() < 0.07
                    else round(income * rng.lognormvariate(0, 0.12), -2),
                    score=score + rng.randint(-15, 15),
                    phone=rng.choice(("", "", "+")) + f"000-{phone:08d}",
                    broker_id=int(rand() ** 3 * (size // 60 + 2)) if rand() < 0.6 else None,
                    guarantor_id=guarantor,
                    approved=approved,
                    defaulted=rand() < (850 - score) / 2200 if approved else None,
                )
            )
    return out


TABLES = {
    "postings": (
        {
            "account_id": "int",
            "line_no": "int",
            "booked_at": "timestamp",
            "kind": "str",
            "pence": "int",
            "balance": "int",
            "overdraft_limit": "int",
            "other_account": "int?",
            "terminal_id": "int?",
            "branch": "str",
        },
        ("account_id", "line_no"),
        posting_rows,
    ),
    "invoices": (
        {
            "supplier_id": "int",
            "invoice_no": "int",
            "issued_at": "timestamp",
            "customer_id": "int",
            "sector": "str",
            "net": "decimal",
            "vat": "decimal",
            "terms_days": "int",
            "paid_at": "timestamp?",
            "po_ref": "str?",
            "insolvent": "bool",
        },
        ("supplier_id", "invoice_no"),
        invoice_rows,
    ),
    "applications": (
        {
            "applicant_id": "int",
            "applied_at": "timestamp",
            "requested": "int",
            "income": "float?",
            "score": "int",
            "phone": "str",
            "broker_id": "int?",
            "guarantor_id": "int?",
            "approved": "bool",
            "defaulted": "bool?",
        },
        ("applicant_id", "applied_at"),
        application_rows,
    ),
}
