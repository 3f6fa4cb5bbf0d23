"""Pull a few repeat scam victims for the vulnerability team's call-back pilot."""

from itertools import groupby, islice
from operator import attrgetter


def repeat_victims(records, min_loss):
    for payer, payments in groupby(records, attrgetter("payer_id")):
        scams = [p for p in payments if p.scam_reported]
        if len({p.payee_id for p in scams}) < 2:
            continue
        first, *_, last = scams
        loss = round(sum(p.amount for p in scams), 2)
        if loss >= min_loss:
            yield {
                "payer": payer,
                "loss": loss,
                "days_apart": (last.sent_at - first.sent_at).days,
                "ignored_warnings": sum(p.name_check == "no_match" for p in scams),
            }


def job(records, how_many=15, min_loss=1000.0):
    return list(islice(repeat_victims(records, min_loss), how_many))
