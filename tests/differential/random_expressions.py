"""Random expressions over a record `t` of tables.awkward."""


class Expressions:
    """`wildness` is how often an expression may meet NaN, None, huge ints or an exception."""

    def __init__(self, random, wildness):
        self.random, self.wildness = random, wildness
        self.readable = []  # Numeric expressions over the loop's state.
        self.entanglement = 0.0

    def pick(self, *choices):
        return self.random.choice(choices)

    def chance(self, odds):
        return self.random.random() < odds

    def wild(self):
        return self.chance(self.wildness)

    def integer(self, depth=2):
        if depth == 0 or self.chance(0.5):
            if self.wild():
                return self.pick("t.big", "t.maybe", "t.flag", "2**63", "t.big * t.big")
            return self.pick(
                "t.small", "t.small", "t.seq", "t.k", "1", "3", "n", "len(t.tag)", "(t.maybe or 0)"
            )
        a, b = self.integer(depth - 1), self.integer(depth - 1)
        divisor = b if self.wild() else self.pick("2", "3", "-4", "n")
        return self.pick(
            f"({a} + {b})",
            f"({a} - {b})",
            f"({a} * {b})",
            f"({a} // {divisor})",
            f"({a} % {divisor})",
            f"({a} & {b})",
            f"({a} ^ {b})",
            f"abs({a})",
            f"min({a}, {b})",
            f"int({self.real(depth - 1)})",
            f"round({self.real(depth - 1)})",
            f"({a} if {self.condition(depth - 1)} else {b})",
            "t.at.hour",
            "weights.get(t.tag, 1)",
            f"depth_of(abs({a}) % 9)",
        )

    def real(self, depth=2):
        if depth == 0 or self.chance(0.5):
            if self.wild():
                return self.pick("t.wild", "t.wild", "-0.0", "t.x * 1e300")
            return self.pick("t.x", "t.x", "t.x", "rate", "0.1", "float(t.price)")
        a, b = self.real(depth - 1), self.number(depth - 1)
        divisor = b if self.wild() else self.pick("3", "0.7", "rate")
        return self.pick(
            f"({a} + {b})",
            f"({a} - {b})",
            f"({a} * {b})",
            f"({a} / {divisor})",
            f"({a} % {divisor})",
            f"{a} ** 2",
            f"abs({a})",
            f"round({a}, 1)",
            f"math.sqrt({a if self.wild() else f'abs({a})'})",
            f"math.log1p(abs({a}))",
            f"math.exp(-abs({a}))",
            f"scaled({a})",
            "score(t, rate)",
        )

    def number(self, depth=2):
        if self.readable and self.chance(self.entanglement):
            return self.random.choice(self.readable)
        if self.chance(0.06):
            return self.pick(
                f"max(0, {self.real(0)})", f"({self.real(0)} if {self.condition(0)} else 0)"
            )
        return self.integer(depth) if self.chance(0.5) else self.real(depth)

    def addend(self):
        return self.pick("1", "t.price", "t.flag") if self.chance(0.25) else self.number()

    def key(self):
        if self.wild():
            return self.pick("t.wild", "t.price", "(t.flag or t.small)", "round(t.x / 50, 0)")
        return self.pick(
            "t.k",
            "t.k",
            "t.small",
            "t.tag",
            "t.maybe",
            "t.note",
            "t.flag",
            "t.blob",
            "(t.k, t.tag)",
            "(t.tag, t.flag)",
            "t.at.date()",
            "t.tag.upper()[:1]",
            'f"{t.small:02d}-{t.tag}"',
            "bucket(t.x)",
            f"{self.integer(1)} % 4",
        )

    def item(self):
        return self.pick(
            self.key(), self.number(), "t.seq", "t", "(t.seq, t.x)", "[t.k, t.tag]", "{'s': t.seq}"
        )

    def rank(self):
        return self.pick(
            self.number(),
            self.number(1),
            f"({self.number(1)}, t.seq)",
            f"({self.integer(0)}, t.tag)",
            self.pick("t.at", "t.tag", "t.price", "(t.small, t.maybe)" if self.wild() else "t.x"),
        )

    def condition(self, depth=2):
        if depth > 0 and self.chance(0.3):
            a, b = self.condition(depth - 1), self.condition(depth - 1)
            return self.pick(f"({a} and {b})", f"({a} or {b})", f"(not {a})")
        if depth > 0 and self.chance(0.5):
            relation = self.pick("<", "<=", ">", ">=", "!=", "==")
            return f"{self.number(depth - 1)} {relation} {self.number(depth - 1)}"
        return self.pick(
            "t.flag",
            "t.x > 10",
            "t.x >= rate",
            "t.small < n",
            "0 < t.small <= 5",
            "t.maybe is None",
            "t.maybe is not None",
            "t.note",
            "t.tag == 'a'",
            "t.tag in ('b', 'é')",
            "t.tag in weights",
            "t.tag.startswith('L')",
            "t.k in chosen",
            "t.k == n",
            "t.k >= 2",
            "t.seq % 3 == 0",
            "t.price > 20",
            "t.maybe > 1" if self.wild() else "t.seq > 9",
        )
