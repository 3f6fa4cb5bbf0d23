"""What a seeded `random.Random` draws, from a list with its state: the Mersenne Twister's 624 words
and the place of the next (lower/draws.cpp)."""

from collections.abc import Sequence
from typing import Any


def insist(holds: bool) -> None:
    """Raises if not. Unlike a stop, that is allowed in code which runs in one place."""
    (None,)[not holds]


def next_word(state: list[int]) -> int:
    place = state[624]
    if place >= 624:
        for i in range(624):
            mixed = state[i] & 0x80000000 | state[(i + 1) % 624] & 0x7FFFFFFF
            state[i] = state[(i + 397) % 624] ^ mixed >> 1 ^ (mixed & 1) * 0x9908B0DF
        place = 0
    state[624] = place + 1
    word = state[place]
    word ^= word >> 11
    word ^= word << 7 & 0x9D2C5680
    word ^= word << 15 & 0xEFC60000
    return word ^ word >> 18


def next_bits(state: list[int], count: int) -> int:
    word = next_word(state)
    return word >> 32 - count if count <= 32 else next_word(state) >> 64 - count << 32 | word


def next_below(state: list[int], bound: int) -> int:
    insist(type(bound) is int and 0 < bound < 1 << 62)
    count = bound.bit_length()
    while True:
        drawn = next_bits(state, count)
        if drawn < bound:
            return drawn


def draw_random(state: list[int], /) -> float:
    high = next_word(state) >> 5
    return (high * 67108864 + (next_word(state) >> 6)) * (1.0 / 9007199254740992.0)


def draw_getrandbits(state: list[int], count: int, /) -> int:
    insist(type(count) is int and 0 < count <= 64)
    return next_bits(state, count)


def draw_randrange(state: list[int], start: int, stop: Any = None, /) -> int:
    if stop is None:
        return next_below(state, start)
    insist(type(start) is int and type(stop) is int)
    return start + next_below(state, stop - start)


def draw_randint(state: list[int], low: int, high: int, /) -> int:
    insist(type(low) is int and type(high) is int)
    return low + next_below(state, high + 1 - low)


def draw_uniform(state: list[int], low: float, high: float, /) -> float:
    return low + (high - low) * draw_random(state)


def draw_choice(state: list[int], items: Sequence[Any], /) -> Any:
    return items[next_below(state, len(items))]
