"""What random_classes.py makes its classes of, and what its loops do with them.

Every class is called C, and its instances have the attributes `a` and `b`. In a template, NEW is a
new instance made from the record `t`, FIRST is one made before the loop, and S is a fresh name.
"""

INIT = "def __init__(self, a, b):\n    self.a = a\n    self.b = b"
INITS = [INIT] * 9 + [
    "def __init__(self, a, b):\n    self.b, self.a = b, a",
    "def __init__(self, a, b):\n    self.a = abs(a)\n    self.b = b + self.a",
    "def __init__(self, a, b):\n    self.a = a\n    if b > 2:\n        self.b = b",
    INIT + "\n    C.made += 1",
    INIT + "\n    type(self).made += 1",
    INIT + "\n    self.log.append(a)",
]
# The default one shows an address.
REPR = "def __repr__(self):\n    return f'<{self.a} {self.b}>'"

DATACLASS_OPTIONS = ["order=True", "frozen=True"] * 4 + [
    "eq=False",
    "slots=True",
    "slots=True",
    "unsafe_hash=True",
]
FIELDS_A = ["a: int"] * 6 + ["a: int = field(compare=False)", "a: int = field(repr=False)"]
FIELDS_B = ["b: int", "b: int = 0", "b: int = field(compare=False)"] * 3 + [
    "b: int = field(default=1, repr=False)",
    "b: int = field(default=1, hash=False)",
    "b: int = field(default_factory=int)",
]
MORE_FIELDS = [
    "c: int = 3",
    "c: list = field(default_factory=list)",
    "c: list = field(default_factory=list, compare=False)",
    "c: int = field(default=4, init=False)",
    "c: int = field(default=4, kw_only=True)",
    "c: ClassVar[int] = 5",
    "c: int = field(init=False)\ndef __post_init__(self):\n    self.c = self.a - self.b",
    "def __post_init__(self):\n    object.__setattr__(self, 'b', self.b % 3)",
    "def __post_init__(self):\n    self.a, self.b = self.b, self.a",
    "def __post_init__(self):\n    if self.a == 6:\n        raise ValueError(self.b)",
    "def __post_init__(self):\n    C.made += 1",
]
ENUM_BASES = ["Enum"] * 2 + ["IntEnum", "IntEnum", "int, Enum", "float, Enum"]
ENUM_BASES += ["Described", "Labelled, Enum", "Labelled, IntEnum"]
# A base, and what `a` and `b` are stored as.
CONTAINERS = [
    ("dict", "{a: b}"),
    ("Counter", "{a: b}"),
    ("OrderedDict", "{a: b}"),
    ("list", "[a, b]"),
    ("set", "[a, b]"),
    ("deque", "[a, b]"),
]
OVERRIDES = [
    "def __missing__(self, key):\n    return key",
    "def __missing__(self, key):\n    self[key] = len(self)\n    return self[key]",
    "def __setitem__(self, key, value):\n    super().__setitem__(key, value % 5)",
    "def append(self, item):\n    super().append(item * 2)",
    "def get(self, key, default=None):\n    return 7",
]

COMPARED = ["self.a OP o.a", "self.b OP o.b", "o.a OP self.a", "(self.b, self.a) OP (o.b, o.a)"]
COMPARED += [
    "self.a % 3 OP o.a % 3",
    "self.p OP o.p",
    "self.a OP o.b",
    "self.a OP getattr(o, 'a', o)",
]
COMPARED += ["self.a OP o.a if isinstance(o, C) else NotImplemented", "self.score() OP o.score()"]
RELATIONS = dict(lt="<", gt=">", le="<=", ge=">=", eq="==", ne="!=")
HASHES = ["hash(self.a)", "self.a % 3", "hash((self.a, self.b))", "self.b", "1"]
ARITHMETIC = [
    "def __add__(self, o):\n    return C(self.a + o.a, self.b + o.b)",
    "def __add__(self, o):\n    return type(self)(self.a - o.a, o.b)",
    "def __add__(self, o):\n    return self if self.a > o.a else o",
    "def __add__(self, o):\n    return self.a + getattr(o, 'a', o)",
    "def __add__(self, o):\n    self.b += o.b\n    return self",
    "def __radd__(self, o):\n    return self if o == 0 else NotImplemented",
    "def __radd__(self, o):\n    return o + self.a",
    "def __radd__(self, o):\n    return self.a - o",
    "def __radd__(self, o):\n    return C(o * 2 + self.a, self.b)",
    "def __iadd__(self, o):\n    self.a += o.a\n    return self",
    "def __iadd__(self, o):\n    self.a += o.a\n    o.b = self.a\n    return self",
    "def __iadd__(self, o):\n    return C(self.b, self.a + o.a)",
    "def __iadd__(self, o):\n    self.b += 1",
    "def __add__(self, o, fee=0.5):\n    return self.a + getattr(o, 'a', o) + fee",
    "def __add__(self, o=None):\n    return C(self.a, o.b)",
    "def __neg__(self, *, by=-1):\n    return C(self.a * by, self.b)",
    "def __sub__(self, o):\n    return C(self.a - o.a, self.b)",
    "def __or__(self, o):\n    return C(max(self.a, o.a), o.b)",
    "def __rmul__(self, n):\n    return C(self.a, self.b * n)",
    "def __mul__(self, n):\n    return C(self.a * n, self.b)",
    "def __neg__(self):\n    return C(-self.a, self.b)",
    "def __abs__(self):\n    return self",
]
PROTOCOLS = 3 * [
    "def __bool__(self):\n    return self.a > 1",
    "def __bool__(self):\n    return self.p % 2 == 0",
    "def __bool__(self):\n    return C.made % 2 == 1",
    "def __len__(self):\n    return self.a % 3",
    "def __len__(self):\n    return self.a",
    "def __len__(self):\n    return len(self.log)",
    "def __iter__(self):\n    yield self.b\n    yield self.a",
    "def __iter__(self):\n    return iter((self.b, self.a))",
    "def __getitem__(self, i):\n    return (self.b, self.a)[i]",
    "def __contains__(self, x):\n    return x > self.a",
    "def __call__(self, x):\n    return x * self.a",
    "def __float__(self):\n    return self.a / 2",
    "def __int__(self):\n    return self.b",
    "def __round__(self, n=0):\n    return self",
    "def __str__(self):\n    return f'{self.p}!'",
    "def __str__(self):\n    return f'{self.rate}/{self.made}'",
    "def __str__(self, mark='!'):\n    return f'{self.a}{mark}'",
    "def __format__(self, spec):\n    return format(self.b, spec)",
] + [
    "def __bool__(self):\n    self.b += 1\n    return self.b > 4",
    "def __getattr__(self, name):\n    return 9 if name == 'c' else self.__getattribute__(name)",
]
# Every class has one of each.
MEMBERS = dict(
    p=["@property\ndef p(self):\n    return self.a - self.b"] * 8
    + [
        "@property\ndef p(self):\n    return self.a * self.rate",
        "@property\ndef p(self):\n    return self.a\n@p.setter\ndef p(self, v):\n    self.b = v",
        "@property\ndef p(self):\n    self.b += 1\n    return self.b",
        "@cached_property\ndef p(self):\n    return self.a + self.b",
        "p = property(lambda self: self.b)",
    ],
    score=[
        "def score(self):\n    return self.a * 2 + self.b",
        "def score(self):\n    return self.p + self.rate",
        "@classmethod\ndef score(cls):\n    return cls.rate + cls.made",
        "@staticmethod\ndef score():\n    return C.rate",
    ],
    take=[
        "def take(self, x):\n    self.a += x\n    self.b += 1",
        "def take(self, x):\n    self.a = max(self.a, x)",
        "def take(self, x):\n    self.a, self.b = x, self.a",
        "def take(self, x):\n    self.made += x",
        "def take(self, x):\n    C.made += x",
        "def take(self, x):\n    self.log.append(x)",
        "def take(self, x):\n    self.rate = x",
    ],
)
CLASS_STATE = "rate = 2\nmade = 0\nlog = []"
OF_SUBCLASSES = [
    "rate = 7",
    "c = 11",
    "b = 1",
    "@property\ndef b(self):\n    return 2\n@b.setter\ndef b(self, v):\n    self.a = v",
    "p = 6",
    "@property\ndef rate(self):\n    return self.a",
    "@property\ndef c(self):\n    return -self.a",
    "def score(self):\n    return super().score() + 100",
    "def take(self, x):\n    super().take(-x)",
    "def __init__(self, a, b):\n    super().__init__(b, a)",
    "__slots__ = ()",
]

A = ["t.small", "t.small", "t.k", "t.other % 4", "t.seq % 5"]
B = ["t.other", "t.k % 3", "t.seq", "t.small", "1"]
# Of the instance `v`, and another called `w`.
READS = """\
v; v; v.a; v.b; v.c; v.p; v.rate; v.made; v.score(); v.log; len(v.log); C.made; bool(v); not v
len(v); v == w; v != w; v < w; v > w; v <= w; v >= w; v is w; v in [w]; v in (w, 1); v in {w: 1}
v == (1, 1); v == 1; [v] == [w]; (v, 1) < (w, 0); min(v, w); max(v, w); max([v, w]); sorted([v, w])
v or w; v and 1; any([v]); all([v, w]); list(filter(None, [v, w])); [v, w].count(w); [w, v].index(v)
v + w; 1 + v; 0 + v; v - w; v | w; v * 2; -v; abs(v); round(v); sum([v, w]); sum([v], w); v(2)
str(v); repr(v); f'{v}'; f'{v!r} {v!s}'; f'{v:>4}'; '%s' % v; '%d' % v; str([v]); '{0.a}'.format(v)
list(v); tuple(v); [*v]; sum(v); max(v); sorted(v); v[0]; v[-1]; v[:1]; 2 in v; dict([v]); int(v)
float(v); math.sqrt(v); type(v).__name__; isinstance(v, D); type(v) is C; isinstance(v, tuple)
getattr(v, 'c', 0); hasattr(v, 'b'); hasattr(v, 'p'); getattr(v, 'p', None); attrgetter('a', 'p')(v)
copy.copy(v); copy.deepcopy(v); replace(v, a=1); asdict(v); astuple(v); v._replace(b=2); v._asdict()
len({v, w}); v.name; v.value; type(v)(v.b, v.a); v.get(t.k, 0); v[t.k]; callable(v); v.count(1)"""
READS = READS.replace("\n", "; ").split("; ")
NUMBERS = ["v.a", "v.b", "v.p", "v.score()", "v.rate", "bool(v)", "len(v)", "(v < w)", "(v == w)"]
TESTS = ["v", "not v", "v == w", "v != w", "v < w", "v >= w", "v.p > 1", "v.a > w.a", "t.flag"]
CHANGES = ["v.a += 1", "v.b = t.k", "v.p = 3", "v.c = 1", "v.rate = t.k", "v.take(t.small)"]
CHANGES += ["object.__setattr__(v, 'b', 9)", "setattr(v, 'b', 9)"]
CHANGES += ["w.take(t.small)", "v += w", "w += v", "w = v", "w.a += v.a", "v.c.append(1)"]
CHANGES += [
    "C.rate = t.k",
    "del v.b",
    "v = copy.copy(w)",
    "v[t.k] += 1",
    "w[t.k] += 1",
    "w.append(1)",
]

# The state's start, the loop's statement, and what is returned.
ITEMS = "list(S.items())"
USES = [("[]", "S.append(READ)", "S")] * 14 + [
    ("0", "S += NUMBER", "S"),
    ("0", "if TEST:\n    S += 1", "S"),
    ("[]", "if TEST:\n    S.append(v)", "S"),
    ("None", "S = READ", "S"),
    ("0", "match v:\n    case C(a=1):\n        S += 1\n    case C(x, y):\n        S += y", "S"),
    ("0", "x, y = v\nS += x - 2 * y", "S"),
    ("0", "for x in v:\n    S = S * 3 % 1001 + x", "S"),
    # As keys.
    ("Counter()", "S[v] += 1", ITEMS),
    ("Counter()", "S[v, t.flag] += NUMBER", "S.most_common(3)"),
    ("{}", "S[v] = S.get(v, 0) + t.x", ITEMS),
    ("{}", "S[v] = t.seq", ITEMS),
    ("{}", "S.setdefault(v, v)", ITEMS),
    ("defaultdict(list)", "S[v].append(t.seq)", ITEMS),
    ("defaultdict(set)", "S[t.k].add(v)", "[sorted(map(repr, each)) for each in S.values()]"),
    ("set()", "S.add(v)", "sorted(map(repr, S))"),
    ("set()", "if v not in S:\n    S.add(v)\n    out.append(t.seq)", "len(S)"),
    ("[]", "if v not in S:\n    S.append(v)", "S"),
    ("{w: 1}", "out.append((w in S, v in S))", "len(S)"),
    ("{FIRST: 1}", "out.append(S.get(v))", ITEMS),
    # As accumulators.
    ("0", "S += v", "S"),
    ("0", "S = S + v", "S"),
    ("0.0", "S += v", "S"),
    ("[]", "S += v", "S"),
    ("[]", "S.extend(v)", "S"),
    ("Counter()", "S.update(v)", ITEMS),
    ("FIRST", "S += v", "S"),
    ("FIRST", "S = S + v", "S"),
    ("FIRST", "S = v + S", "S"),
    ("FIRST", "S |= v", "S"),
    ("FIRST", "S += t.small", "S"),
    ("FIRST", "S.take(t.small)", "S, S.rate, S.made"),
    ("FIRST", "S.a += NUMBER", "S"),
    ("FIRST", "S.p += 1", "S"),
    ("FIRST", "S.take(t.small)\nout.append(S.p)", "S"),
    ("FIRST", "if S:\n    S.take(t.small)\nelse:\n    S.a += 2", "S"),
    ("FIRST", "S[t.k] += t.small", "S"),
    ("defaultdict(int)", "S[t.k] += v", ITEMS),
    ("defaultdict(lambda: FIRST)", "S[t.k] += v", ITEMS),
    ("defaultdict(lambda: FIRST)", "S[t.other].take(t.small)", ITEMS),
    ("{}", "S[t.k] = S.get(t.k, 0) + v", ITEMS),
    ("{}", "S[t.k] = S[t.k] + v if t.k in S else v", ITEMS),
    ("{}", "S.setdefault(t.other, v).take(t.small)", ITEMS),
    ("{}", "if not S.get(t.k):\n    S[t.k] = v\nS[t.k].a += 1", ITEMS),
    # As carried state.
    ("None", "if S is None or v < S:\n    S = v", "S"),
    ("None", "if not S or v.a > S.a:\n    S = v", "S"),
    ("None", "S = S or v", "S"),
    ("None", "if v != S:\n    out.append(t.seq)\nS = v", "S"),
    ("None", "if S:\n    out.append(S.p - v.p)\nS = v", "S"),
    ("FIRST", "S = max(S, v)", "S"),
    ("FIRST", "S = min(v, S)", "S"),
    ("FIRST", "if v >= S:\n    S = v", "S"),
    ("FIRST", "if v.p > S.p:\n    S = v", "S"),
    ("(FIRST, 0)", "S = max(S, (v, t.seq))", "S"),
    ("{}", "if t.k not in S or S[t.k] < v:\n    S[t.k] = v", ITEMS),
    ("{}", "if t.other in S and S[t.other] == v:\n    out.append(t.seq)\nS[t.other] = v", ITEMS),
    ("{}", "S[t.k] = S.get(t.k) or v", ITEMS),
    ("deque(maxlen=3)", "S.append(v)\nout.append(max(S))", "S"),
    # As sort items.
    ("[]", "S.append(v)", "sorted(S)"),
    ("[]", "S.append((v, t.seq))", "sorted(S, reverse=True)[:3]"),
    ("[]", "S.append(v)", "sorted(S, key=attrgetter('p'))[:4]"),
    ("[]", "S.append(v)", "heapq.nlargest(3, S), min(S)"),
    ("[]", "S.append(v)", "sum(S)"),
    ("[]", "S.append(v)", "list(Counter(S).items())"),
    ("[]", "S.append(v)", "[READ for v in S]"),
    ("{}", "S[t.seq % 19] = v", "[READ for v in S.values() if TEST]"),
    ("[]", "heapq.heappush(S, v)\nif len(S) > 3:\n    heapq.heappop(S)", "sorted(S)"),
    ("[]", "bisect.insort(S, v)\ndel S[3:]", "S"),
]
# Whole expressions over the table.
REDUCTIONS = [
    "sum(ALL)",
    "sum((ALL), w)",
    "max(ALL)",
    "min((ALL), key=lambda v: NUMBER)",
    "max(txns, key=lambda t: NEW).seq",
    "sorted(ALL)[:3]",
    "[t.seq for t in sorted(txns, key=lambda t: NEW)]",
    "heapq.nsmallest(3, (ALL))",
    "list(Counter(ALL).items())",
    "len(set(ALL))",
    "list(dict.fromkeys(ALL))",
    "(any(ALL), all(ALL))",
    "w in (ALL)",
    "list(filter(None, (ALL)))",
    "[(v, len(list(g))) for v, g in groupby(ALL)]",
    "[len(list(g)) for _, g in groupby(txns, lambda t: w if t.k > 2 else math.nan)]",
    "reduce(lambda x, y: x + y, (ALL))",
    "list(accumulate(ALL))",
    "[READ for v in (ALL) if TEST]",
]
