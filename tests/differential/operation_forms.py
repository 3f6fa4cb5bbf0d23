"""The operations that random_operations.py nests, by the type that each gives.

`<i>` stands for an expression of type `i`. The first list of each type needs no other expression.
"""


def each(template, words):
    return [template.replace("@", word) for word in words.split()]


ORDERS = "< <= > >= == !="
FORMS = {
    # An int, and a small one.
    "i": (
        ["t.i", "t.i", "t.j", "t.k", "t.b", "n", "1", "-7", "1000", "2**53", "2**63", "-2**63"],
        each("(<i> @ <i>)", "+ - * // % & | ^")
        + each("(<i> @ <k>)", "// % >> *")
        + each("@(<f>)", "int round math.floor math.ceil math.trunc")
        + each("@(<d>)", "int round math.floor math.ceil math.trunc")
        + each("@(<i>, <i>)", "min max math.gcd math.lcm")
        + each("<s>.@(<s>)", "find rfind index rindex count")
        + each("<s>.@(<s>, <k>)", "find rfind count")
        + each("<s>.@(<s>, <k>, <k>)", "find rfind rindex count")
        + each("<t>.@", "year month day hour minute second microsecond fold weekday()")
        + each("<a>.@", "year month day isoweekday() toordinal() isocalendar()[0]")
        + each("<e>.@", "days seconds microseconds")
        + ["(<i> << <k>)", "(<k> ** abs(<k>))", "(<i> ** 2)", "(-<i>)", "(~<i>)", "abs(<i>)"]
        + ["int(<s>)", "int(<s>, 16)", "len(<s>)", "ord(<s>[0])", "round(<i>, <k>)", "<k>"]
        + ["(<i>).bit_length()", "(<i>).bit_count()", "divmod(<i>, <i>)[1]", "pow(<i>, 2, <i>)"]
        + ["(<i> * 0x9E3779B97F4A7C15 % 2**64 >> 3)", "(<i> * 2**45 % <i>)", "(<e> // <e>)"]
        + ["<a>.isocalendar().week", "len(<y>)", "<y>[<k>]", "zlib.crc32(<y>)", "len(<l>)"]
        + ["sum((<i>, <i>, <b>))", "(<i> if <b> else t.m)", "(t.m or <i>)", "(<b> + <b>)"],
    ),
    "k": (["t.k", "t.k", "t.k", "n", "0", "1", "2", "-1", "5"], ["(<i> % 7 - 2)", "(<k> - <k>)"]),
    "f": (
        ["t.x", "t.x", "t.y", "rate", "0.5", "-0.0", "1e-7", "1e16", "100.0"],
        each("(<f> @ <f>)", "+ - * / // %")
        + each("(<f> @ <i>)", "+ - * / // %")
        + each("(<i> @ <f>)", "+ - * / // %")
        + each("math.@(<f>)", "sqrt exp expm1 log log2 log10 log1p sin tan asin atan tanh erf")
        + each("math.@(<f>)", "cosh acosh atanh fabs degrees radians gamma lgamma cbrt exp2")
        + each("math.@(<i>)", "sqrt log log2 log10 fabs")
        + each("math.@(<f>, <f>)", "pow fmod atan2 hypot log remainder")
        + each("@(<f>, <f>)", "min max")
        + each("@(<f>, <i>)", "min max")
        + each("statistics.@([<f>, <i>, <f>])", "mean fmean median stdev pvariance")
        + each("float(<@>)", "i s d b")
        + ["(<i> / <i>)", "(abs(<f>) ** <f>)", "(<f> ** <k>)", "(-<f>)", "abs(<f>)", "(<e> / <e>)"]
        + ["round(<f>, <k>)", "round(<f>, 2)", "<e>.total_seconds()", "<t>.timestamp()"]
        + ["math.fsum([<f>, <f>, <f>])", "sum([<f>, <i>, <f>])", "divmod(<f>, <f>)[0]"]
        + ["(1 / (1 + math.exp(-<f>)))", "math.ldexp(<f>, <k>)", "(<f> if <b> else <i>)"],
    ),
    "d": (
        ["t.p", "t.p", "t.q", "cent", "Decimal('-0')", "Decimal('1E+2')", "Decimal(3)"],
        each("(<d> @ <d>)", "+ - * / // %")
        + each("(<d> @ <i>)", "+ - * / // %")
        + each("(<i> @ <d>)", "+ - * / // %")
        + each("<d>.quantize(cent, 'ROUND_@')", "HALF_UP UP FLOOR CEILING 05UP HALF_DOWN")
        + each("(<d> / <d>).quantize(@)", "cent t.q")
        + each("@(<d>, <d>)", "min max")
        + each("statistics.@([<d>, <d>, <d>])", "mean median variance")
        + each("Decimal(<@>)", "i s b")
        + ["(-<d>)", "(+<d>)", "abs(<d>)", "round(<d>, <k>)", "round(<d>, 1)", "Decimal(str(<f>))"]
        + ["<d>.normalize()", "<d>.to_integral_value()", "sum([<d>, <d>, <k>])", "(<d> ** 2)"],
    ),
    "b": (
        ["t.b", "(t.k > 0)", "(t.m is None)"],
        [form for kind in "ifdsytaeh" for form in each(f"(<{kind}> @ <{kind}>)", ORDERS)]
        + [
            form
            for kinds in ("if", "fi", "df", "id")
            for form in each("(<%s> @ <%s>)" % (*kinds,), ORDERS)
        ]
        + each("(<f> @ rate)", ORDERS) * 3
        + each("(<d> / <d> @ <f>)", ORDERS)
        + each("((<k>, <s>) @ (<b>, <s>))", ORDERS)
        + each("<s>.is@()", "alpha alnum digit decimal numeric space lower upper title ascii")
        + each("<s>.@(<s>)", "startswith endswith")
        + each("<s>.@((<s>, 'a'))", "startswith endswith")
        + each("math.is@(<f>)", "nan inf finite")
        + each("bool(<@>)", "i f d s y e l")
        + each("(<@> in {0, 1, 2.5, 1000, Decimal('0.5'), 'a', None})", "i f d s b")
        + each("(<@> in (1, 2, 7))", "i f d b")
        + each("(<@> in range(-2, 9, 3))", "i b")
        + ["(<s> in <s>)", "(<s> in <l>)", "(<s> in ('a', '', '12'))", "(not <b>)", "(<b> ^ <b>)"]
        + ["(<b> and <b>)", "(<b> or <b>)", "math.isclose(<f>, <f>)", "(<k> < <f> <= <i>)"],
    ),
    "s": (
        ["t.s", "t.s", "t.s", "t.u", "t.u", "word", "''", "'a'", "' '", "','", "'é'"],
        each("<s>.@()", "lower upper casefold title capitalize swapcase strip lstrip rstrip")
        + each("<s>.@(<s>)", "strip lstrip rstrip removeprefix removesuffix")
        + each("<s>.@(<k> * 2)", "zfill ljust rjust center expandtabs")
        + each("<s>.@(<s>)[<k>]", "partition rpartition split rsplit")
        + each("<s>.@(<s>)[0]", "partition rpartition split rsplit")
        + each("<s>.@()[-1]", "split rsplit")
        + each("str(<@>)", "i f d b t a e h y l")
        + each("repr(<@>)", "f d s a")
        + each("format(<@>, <p>)", "i i f f d s b")
        + each("(<r> % <@>)", "i f d s b")
        + each("(<r> % (<@>,))", "i f s")
        + each("'{}|{:>4}'.format(<@>, <k>)", "i f d s b a")
        + each("<@>.strftime(<c>)", "t t a")
        + each("format(<@>, <c>)", "t a")
        + each("<@>.isoformat()", "t a h")
        + each("unicodedata.normalize('@', <s>)", "NFC NFD NFKC NFKD")
        + ["<s>[<k>]", "<s>[<k>:]", "<s>[:<k>]", "<s>[<k>:<k>]", "<s>[::-1]", "<s>[<k>:<k>:<k>]"]
        + ["(<s> + <s>)", "(<s> * <k>)", "<s>.replace(<s>, <s>)", "<s>.replace(<s>, <s>, <k>)"]
        + ["<s>.join(<l>)", "<s>.join(<s>)", "<s>.rjust(7, <s>)", "max(<s>, <s>)", "<l>[<k>]"]
        + ["<s>.translate({97: 'xy', 32: None, 233: 101})", "<y>.hex()", "<y>.decode()"]
        + ["hashlib.md5(<y>).hexdigest()", "chr(<i> % 2000)", "(<s> or <s>)", "(t.o or <s>)"]
        + ["f'{t.x}{t.m}{t.p}{t.o}{t.b}'", "f'{t.x:.2f} {t.i:,} {t.s!r:>6} {t.at:%d %b}'"],
    ),
    "l": (
        ["t.s.split()", "list(t.u)"],
        each("<s>.@(<s>)", "split rsplit")
        + each("<s>.@(<s>, <k>)", "split rsplit")
        + each("<s>.@(None, <k>)", "split rsplit")
        + each("<s>.@(maxsplit=<k>)", "split rsplit")
        + ["<s>.splitlines()", "sorted(<l>)", "<l>[<k>:]", "(<l> + <l>)", "[<s>, <s>]"],
    ),
    "y": (
        ["t.z", "b'a'"],
        ["<s>.encode()", "(<y> + <y>)", "<y>[<k>:]", "<y>.upper()", "<y>.strip()", "(<y> * <k>)"],
    ),
    # A dict of some class, a sequence, and what comes out of them.
    "m": (
        ["{t.k: t.x, 1: t.m}", "Counter({t.k: t.i % 5 - 1, 2: 0})", "OrderedDict({2: t.b, t.k: 1})"]
        + ["defaultdict(str, {t.k: None})", "Counter([t.k, 1, 1])", "dict.fromkeys([t.k, 0])"],
        each("(<m> @ <m>)", "| | & + -")
        + each("@(<m>)", "dict Counter OrderedDict + -")
        + ["<m>.copy()", "{**<m>, <k>: <f>}", "dict(zip(<q>, <q>))", "Counter(<q>)"],
    ),
    "q": (
        ["[t.k, t.m, 1]", "(t.k, t.b, 2.0)", "deque([1, t.k, 2], 3)", "range(t.k)"],
        each("@(<q>)", "list tuple deque sorted")
        + each("list(<m>.@())", "keys values")
        + each("sorted((<q> @ <m>.keys()) - {None})", "| & - ^")
        + each("sorted((set(<q>) @ set(<m>)) - {None})", "| & - ^")
        + ["(<q> + <q>)", "(<q> * <k>)", "<q>[<k>:<k>]", "<q>[::<k>]", "list(reversed(<q>))"],
    ),
    "o": (
        ["t.m"],
        ["<m>[<k>]", "<m>[<k>]", "<m>.get(<k>)", "<m>.pop(<k>, <s>)", "<m>.setdefault(<k>)"]
        + ["<q>[<k>]", "<q>.index(<k>)", "<q>.count(<f>)", "sum(<q>)", "next(iter(<q>), <s>)"]
        + each("@(<q>, default=None)", "min max")
        + each("(<m> @ <m>)", "== <= !=")
        + each("(<q> @ <q>)", "== < >=")
        + each("(<m>.@() == <m>.keys())", "keys values items")
        + [
            "(<k> in <m>)",
            "((<k>, <b>) in <m>.items())",
            "((<q>, 1) in <m>.items())",
            "(<f> in <q>)",
            "list(<m>.items())",
            "repr(<q>)",
            "max(<m>, key=abs)",
        ],
    ),
    # A datetime, a date, a time and a timedelta.
    "t": (
        ["t.at", "t.at", "t.on", "start"],
        each("(<t> @ <e>)", "+ -")
        + each("<t>.replace(@=<k>)", "month day hour minute microsecond fold")
        + each("<t>.replace(tzinfo=@)", "None zone fixed timezone.utc")
        + each("<t>.astimezone(@)", "zone zone fixed timezone.utc")
        + each("datetime.fromtimestamp(<@>, zone)", "i f")
        + each("datetime.fromtimestamp(<@>, timezone.utc)", "i f")
        + ["(<e> + <t>)", "max(<t>, <t>)", "<t>.replace(year=<a>.year)", "datetime(2024, <k>, 30)"]
        + ["datetime.combine(<a>, <h>)", "datetime.utcfromtimestamp(<f>)"],
    ),
    "a": (
        ["t.at.date()", "t.on.date()", "date(2024, 2, 29)"],
        each("(<a> @ <e>)", "+ -")
        + each("<a>.replace(@=<k>)", "year month day")
        + ["<t>.date()", "date.fromordinal(<i>)", "date(<a>.year, <k>, <a>.day)", "min(<a>, <a>)"],
    ),
    "h": (["t.at.time()", "time(12)"], ["<t>.time()", "time(<k>, 30)"]),
    "e": (
        ["(t.at - t.on)", "timedelta(days=1)", "timedelta(hours=t.k)", "gap"],
        each("(<e> @ <e>)", "+ - %")
        + each("(<e> @ <i>)", "* / //")
        + each("(<e> @ <f>)", "* /")
        + each("timedelta(@=<i>)", "days seconds microseconds milliseconds weeks")
        + each("timedelta(@=<f>)", "days seconds")
        + ["(<t> - <t>)", "(<a> - <a>)", "(-<e>)", "abs(<e>)", "(<k> * <e>)", "max(<e>, <e>)"],
    ),
}
