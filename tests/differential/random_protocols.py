"""Random loops over objects with special methods, counters and exceptions of the job's own.

PYTHONHASHSEED=0 python3 random_protocols.py FIRST_SEED COUNT
"""

import random
import re
import sys

import harness
import soak
import tables

METHODS = {
    "__bool__(self)": ["self.v % 3 > 0"],
    "__len__(self)": ["self.v % 4"],
    "__add__(self, o)": ["K(self.v + num(o))",
                         "K(self.v + o.v) if hasattr(o, 'v') else NotImplemented"],
    "__radd__(self, o)": ["K(num(o) - self.v)"],
    "__iadd__(self, o)": ["self.grow(num(o))"],
    "__neg__(self)": ["K(-self.v)"],
    "__eq__(self, o)": ["self.v % 2 == num(o) % 2",
                        "self.v == o.v if isinstance(o, A) else NotImplemented"],
    "__lt__(self, o)": ["self.v < num(o)"],
    "__gt__(self, o)": ["self.v % 5 > num(o) % 5"],
    "__call__(self, x)": ["self.count(x)"],
    "__contains__(self, x)": ["x % 2 == self.v % 2"],
    "__str__(self)": ["f'<{self.v}>'"],
}  # fmt: skip
PRELUDE = """
from collections import Counter, defaultdict
class Base:
    calls = 0
    def __init__(self, v=1): self.v = v
    def __repr__(self): return f'{type(self).__name__}({self.v})'
    def grow(self, by):
        self.v += by
        return self
    def count(self, x):
        self.calls += 1
        return x + self.v
class Bad(ValueError):
    def __init__(self, v): super().__init__('bad'); self.v = v
def num(o): return o.v if isinstance(o, Base) else o or 0
def checked(x):
    if x % 3 == 0: raise Bad(x)
    return x
"""
GRAMMAR = {
    "NUM": "t.small; t.k; 2; num(OBJ); num(OBJ); OBJ(t.small); len(str(OBJ)); int(TEST)",
    "OBJ": """K(t.small); kept; K(NUM); by[KEY]; (OBJ + OBJ); (OBJ + NUM); (NUM + OBJ); (-OBJ);
        (OBJ if TEST else OBJ); (OBJ or OBJ)""",
    "TEST": """t.flag; bool(OBJ); (not OBJ); (OBJ < OBJ); (NUM < OBJ); (OBJ != OBJ);
        (t.maybe == OBJ); (NUM in OBJ); bool(last.get(KEY)); ([OBJ] == [OBJ]); all([OBJ])""",
    "KEY": "t.k; t.k; t.tag",
    "STEP": """n += NUM; c[TEST] += 1; by[KEY] += NUM; kept += NUM; last[KEY] = K(NUM);
        out.append(f'{OBJ}'); same[KEY] += NUM; c[num(min(OBJ, OBJ))] += 1""",
}
JOB = """
def job(txns):
    n, c, by, last, out, kept = 0, Counter(), defaultdict(K), {}, [], K(2)
    same = c
    for t in txns:
        if TEST: STEP
        try:
            n += checked(t.seq)
            STEP
        except Bad as e: c[e.v % 2] += len(str(e))
    return n, c, out, kept, [(k, o.v, o.calls) for d in (by, last) for k, o in d.items()]
"""


def draw(r):
    def expand(text, depth=0):
        def choose(word):
            if word[0] == "K":
                return r.choice("AAAB")
            forms = GRAMMAR[word[0]].split(";")
            return expand(r.choice(forms if depth < 3 else forms[:2]).strip(), depth + 1)

        return re.sub(rf"\b(K|{'|'.join(GRAMMAR)})\b", choose, text)

    lines = [PRELUDE]
    for head, share in (("A(Base)", 0.75), (r.choice(["B(Base)", "B(Base)", "B(A)"]), 0.5)):
        lines += [f"class {head}:", "    pass"]
        for name, bodies in METHODS.items():
            if r.random() < share:
                lines.append(expand(f"    def {name}: return {r.choice(bodies)}"))
    return "\n".join(lines) + expand(JOB)


def write(seed):
    """Draws again while the job raises, as it does where a class lacks a method."""
    r = random.Random(seed)
    for _ in range(10):
        source = draw(r)
        with harness.job_module() as module:
            if harness.reference(module, source, tables.awkward(60), "job", {})[0][0] != "raised":
                break
    return source


def check(source, seed):
    with harness.varied(seed):
        run = harness.check(source, tables.awkward(60), seed=seed, cuts=[3 + seed % 20])
    return " ".join(sorted(run.modes | run.engines))


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
