from collections import defaultdict
from decimal import ROUND_HALF_EVEN, Decimal

CENT = Decimal("0.01")


def legs(trade):
    """Both legs from our side: when the client buys, we are short the base."""
    sign = -1 if trade.side == "buy" else 1
    quote = (trade.notional * Decimal(str(trade.rate))).quantize(CENT, ROUND_HALF_EVEN)
    yield trade.pair[:3], sign * trade.notional
    yield trade.pair[3:], -sign * quote


def job(records):
    position = defaultdict(Decimal)
    for trade in records:
        if trade.status != "cancelled" and not trade.hedged:
            for currency, amount in legs(trade):
                position[currency] += amount
    return dict(sorted(position.items()))
