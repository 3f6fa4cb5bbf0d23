"""What library functions and objects do, in steps that pieces can run. Only for a loop's body."""

import decimal
import math
from typing import Any

from .containers import Function, Items, unfaithful


def next_word(generator: Any) -> int:
    """Lowered to a count of the words drawn, and a function of that count."""
    return int(generator.getrandbits(32))


def draw_random(generator: Any) -> float:
    high = next_word(generator) >> 5
    return (high * 67108864 + (next_word(generator) >> 6)) * (1.0 / 9007199254740992.0)


def draw_uniform(generator: Any, a: float, b: float) -> float:
    return a + (b - a) * draw_random(generator)


def draw_expovariate(generator: Any, lambd: float) -> float:
    return -math.log(1.0 - draw_random(generator)) / lambd


def draw_getrandbits(generator: Any, k: int, /) -> int:
    if not isinstance(k, int) or not 0 < k <= 32:
        unfaithful()
    return next_word(generator) >> (32 - k)


def draw_below(generator: Any, n: int) -> int:
    if not isinstance(n, int) or not 0 < n < 1 << 32:
        unfaithful()
    unused = 32 - n.bit_length()
    while True:
        number = next_word(generator) >> unused
        if number < n:
            return number


def draw_randrange(generator: Any, start: int, stop: int | None = None) -> int:
    if stop is None:
        return draw_below(generator, start)
    if not isinstance(start, int) or not isinstance(stop, int):
        unfaithful()
    return start + draw_below(generator, stop - start)


def draw_randint(generator: Any, a: int, b: int) -> int:
    return draw_randrange(generator, a, b + 1)


def draw_choice(generator: Any, seq: Any) -> Any:
    if not isinstance(seq, (list, tuple, str)):
        unfaithful()
    return seq[draw_below(generator, len(seq))]


def require_seed(seed: Any) -> None:
    if not isinstance(seed, (int, str, bytes)):
        unfaithful()


def count_choices(seq: Any) -> int:
    if not isinstance(seq, (list, tuple, str)) or not seq:
        unfaithful()
    return len(seq)


def all_commonest(data: Items) -> list[Any]:
    """statistics.multimode"""
    counts: dict[Any, int] = {}
    most = 0
    for item in data:
        count = counts[item] = counts.get(item, 0) + 1
        if count > most:
            most = count
    return [item for item, count in counts.items() if count == most]


def commonest(data: Items) -> Any:
    modes = all_commonest(data)
    if not modes:
        unfaithful()
    return modes[0]


def substitute(matches: Items, function: Function, text: str) -> str:
    """re.sub, given a function."""
    if not isinstance(text, str):
        unfaithful()
    result = ""
    end = 0
    for match in matches:
        replacement = function(match)
        if not isinstance(replacement, str):
            unfaithful()
        result = result + text[end : match.start()] + replacement
        end = match.end()
    return result + text[end:]


def capitalise_words(s: str) -> str:
    if not isinstance(s, str):
        unfaithful()
    return " ".join([word.capitalize() for word in s.split()])


def any_decimal(left: Any, right: Any) -> bool:
    """Whether an operator's result depends on the context. A Counter's may too."""
    if isinstance(left, dict):
        unfaithful()
    return isinstance(left, decimal.Decimal) or isinstance(right, decimal.Decimal)


def context_operand(number: Any) -> decimal.Decimal:
    if not isinstance(number, (int, decimal.Decimal)):
        unfaithful()
    return decimal.Decimal(number)
