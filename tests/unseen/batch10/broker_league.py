from collections import defaultdict


class Book:
    def __init__(self):
        self.people = set()
        self.loans = 0
        self.bad = 0

    def add(self, a):
        self.people.add(a.applicant_id)
        if a.approved:
            self.loans += 1
            self.bad += a.defaulted


def job(records, least):
    books = defaultdict(Book)
    for a in records:
        if a.broker_id is not None:
            books[a.broker_id].add(a)
    league = [
        (round(b.bad / b.loans, 4), len(b.people), key)
        for key, b in books.items()
        if b.loans >= least
    ]
    return sorted(league, reverse=True)[:12]
