"""Everyday spellings that pieces must run natively, without falling back."""

import pytest
import random_spellings
import tables
from harness import check, split
from seeds import outcomes_of

FOLDED = [
    "(one if t.flag else two).update({'u': t.tag, 'v': t.k}.items())",
    "if t.flag:\n    d = one\nelse:\n    d = two\nd[t.k] += 1\nd[t.small] += 2",
    "one.update(a=1, b=t.x)",
    "one.subtract(words(t))",
    "by[t.flag] += Counter({t.tag: t.k})",
    "last |= {t.tag: t.seq}",
    "seen |= set(words(t))",
    "by[t.flag] += Counter(words(t))",
    "one.update({t.small, t.k})",
    "one.update(set(words(t)) & WATCH)",
    "for word in FROZEN.intersection(words(t)):\n    one[word] += 1",
    "w = [a + b for a, b in zip(w, (t.x, t.k, 1))]",
    "one[t.at.isocalendar()] += 1",
    "one[compares(t.small, t.tag), monday(t.at.date())] += 1",
    "if rng.random() < 0.3:\n    one[t.tag] += 1",
    "one[t.tag] += narrowly(t.price, t.small)",
    "one[t.tag] += NARROW.multiply(t.price, 3)",
    "one[len(next(csv.reader([t.tag], delimiter=' ')))] += 1",
    "one[re.sub('[a-z]', lambda m: m[0].upper(), t.tag)] += 1",
    "name = 'a' if t.flag else 'b'\nsetattr(rows[t.k], name, getattr(rows[t.k], name) + 1)",
    "pairs[t.tag] = pairs[t.tag]._replace(n=t.k)",
    "one[t.at.isoformat()[:7], str(t.at)[:13], t.at.isoformat()[8:12], str(t.at)[5:10]] += 1",
    "one[int(hashlib.md5(f'a:{t.k}'.encode()).hexdigest(), 16) % 1000003] += 1",
    "one[hashlib.sha1(str(t.k).encode()).hexdigest()[:2] if t.flag else 0] += 1",
    "one[random.Random(t.k).random() < 0.5, random.Random(t.tag).choice('abc')] += 1",
    "one[t.price.as_tuple().digits[0], t.price.as_tuple().exponent] += 1",
    "one[repr(t.price.as_tuple()), t.price.as_tuple() == (0, (1,), 0)] += 1",
    "one[t.tag] += Decimal(t.seq / 8 + 0.005).quantize(Decimal('0.01'), 'ROUND_HALF_UP')",
    "one[str(Decimal(-t.seq / 7)), round(Decimal(t.seq / 200), 2)] += 1",
    "one[t.tag.translate(str.maketrans('ab', 'ba', ' x'))] += 1",
    "one[statistics.mode(words(t)), len(statistics.multimode(t.tag))] += 1",
    "one[statistics.linear_regression([1, 2.5, t.seq], [t.k, 0.1, 9]).slope] += 1",
    "one[statistics.correlation([1, 2.5, t.seq], [t.k, 0.1, 9])] += 1",
    "one[statistics.covariance([1, 2.5, t.seq], [t.k, 0.1, 9])] += 1",
    "one[math.fsum([0.1 * t.seq, 1e16, 1.0, -1e16, 1e-17 * t.k, 2.0**53])] += 1",
    "if m := re.match('(?P<a>.)(?P<b>.)?', t.tag):\n    one[m.groupdict()['b']] += 1",
    "match words(t):\n    case [a, *b, c]:\n        one[a, len(b), c] += 1",
    "match t.k, t.tag:\n    case (1, *_):\n        one[1] += 1\n"
    "    case (*a, _, _):\n        one[len(a)] += 1",
    "by[t.tag].update(n=1, yes=t.flag)",
    "one[type(t.x) is float, type(t.flag) is int, type(t.price) is Decimal, "
    "type([t.k]) is list] += 1",
    "one[type(Counter()) is Counter, type(t.at) is type(t.at.replace(tzinfo=None))] += 1",
    "one[len(dict.fromkeys(words(t), 0) | {t.tag: 1}), Counter(a=t.k, b=t.flag)['b']] += 1",
    "one[repr(statistics.quantiles([t.x, t.k, 3, t.flag, 3.0], n=t.k + 1))] += 1",
    "one[repr(statistics.quantiles([t.small, t.k, 7], n=10, method='inclusive'))] += 1",
    "one[repr([f([1.0, t.k, 1, t.small]) "
    "for f in (statistics.median, statistics.median_low)])] += 1",
    "one[statistics.median([t.at - t.at.replace(hour=1, microsecond=t.k), t.at - t.at])] += 1",
    "one[sum([t.at.replace(day=1) - t.at] * 3, t.at - t.at) / (t.k + 1)] += 1",
    "one[math.isclose(t.x, t.price, rel_tol=0.5), math.isclose(t.k, 2.5, abs_tol=1)] += 1",
    "one[math.log10(abs(t.price) + 1), math.modf(t.x), math.prod([t.k, t.x, t.flag])] += 1",
    "one[bin(t.small), hex(t.small * 99), t.price > t.x, 2.5 >= t.price, str(t.price**3)] += 1",
    "one[t.price.is_zero(), (-t.price).is_signed(), '{a:>5}{}{b}'.format(1, a=t.tag, b=t.x)] += 1",
    "one[t.at.strftime('%a %A %b %B %I%p %M'), t.at.isoformat(timespec='minutes')] += 1",
    "for a, b in itertools.permutations(words(t), 2):\n    one[a, b] += 1",
    "one[hmac.new(b'k', t.blob, 'sha1').hexdigest()[0], hashlib.sha3_256(t.blob).digest()] += 1",
    "one[difflib.SequenceMatcher(None, t.tag, 'a tag').ratio()] += 1",
    "one[urllib.parse.urlparse('http://a' + t.tag + '/b').netloc] += 1",
    "one[{range(0, 3): 1, range(3, 9): 2}.get(t.k), t.small in [range(2, 5)][t.k * 0]] += 1",
    "for m in re.finditer('(?P<a>a)|(g)|(?P<n>[0-9])|L', t.tag):\n    one[m.lastgroup] += 1",
    "one[isinstance(t.maybe, (str, type(None)))] += 1",
    "fresh = copy.deepcopy({1: [t.k], 2: set()})\nfresh[1].append(2)\none[sum(fresh[1])] += 1",
]


@pytest.mark.parametrize("body", FOLDED)
def test_it_is_parallel_and_native(body):
    run = check(random_spellings.job_of(body), tables.awkward(), cuts=(9, 200))
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons


@pytest.mark.parametrize(
    "walk", ["one.update(set(words(t)) & FROZEN)", "for word in FROZEN:\n    one[word] += 1"]
)
def test_a_list_that_changes_after_a_set_is_walked_is_no_constant(walk):
    body = walk + "\nfor i in range(len(w)):\n    w[i] += t.k * i"
    check(random_spellings.job_of(body), tables.awkward(), cuts=(9, 200))


@pytest.mark.parametrize(
    "source",
    [
        """
        import random
        def job(txns):
            random.seed(3)
            return [t.seq for t in txns if random.random() < 0.1], random.random()
        """,
        """
        from collections import Counter
        def job(txns):
            counts = Counter(t.tag for t in txns if t.flag)
            counts.subtract(t.note for t in txns)
            return counts
        """,
        """
        import heapq
        from dataclasses import astuple, dataclass
        @dataclass(order=True)
        class Alert:
            score: int
            tag: str
        def job(txns):
            return [astuple(a) for a in heapq.nlargest(5, (Alert(t.k, t.tag) for t in txns))]
        """,
        """
        from itertools import groupby
        def job(txns):
            found = 0
            for _, group in groupby(txns, lambda t: t.k):
                rows = list(group)
                for i, t in enumerate(rows):
                    found += next((u for u in rows[i + 1 : i + 3] if u.flag), None) is not None
            return found
        """,
        """
        from itertools import groupby
        def job(txns):
            left = []
            for _, rows in groupby(txns, lambda t: t.k):
                waiting = []
                for t in rows:
                    waiting.append(t)
                    if t.flag:
                        waiting.remove(max(waiting, key=lambda w: w.k))
                left.append([w.seq for w in waiting])
            return left
        """,
    ],
)
def test_a_whole_job_is_parallel_and_native(source):
    run = check(source, tables.awkward())
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons


def test_a_set_that_holds_none_is_gone_through_by_pieces():
    run = check(
        """
        def job(txns):
            seen = {}
            for t in txns:
                for member in {t.maybe, t.k}:
                    seen[member] = seen.get(member, 0) + 1
            return sorted(seen.items(), key=repr)
        """,
        tables.awkward(),
    )
    assert run.modes == {"parallel"} and run.engines == {"native"}, run.reasons


def test_random_spellings_give_cpythons_answer():
    assert outcomes_of(random_spellings, 100).count("parallel") >= 50


@pytest.mark.parametrize("test", ["t.note", "True"])
def test_a_long_list_is_sorted_by_a_column_that_may_be_none(test):
    source = f"""
        def job(txns):
            rows = [(t.note, t.maybe or 0, t.seq) for t in txns if {test}]
            ranks = sorted(t.maybe for t in txns if {test} and (t.maybe or t.note is None))
            return sorted(rows)[::7], ranks[::5]
        """
    check(source, tables.awkward(), thresholds=[4])


def test_a_long_list_is_built_if_its_items_are_made_after_a_walk_over_a_set():
    source = """
        WATCH = {"a", "b", "g"}
        def job(txns):
            rows = [[word for word in WATCH if word in t.tag] for t in txns]
            for row in rows:
                row.append("more")
            return sum(len(row) for row in rows)
        """
    check(source, tables.awkward(), thresholds=[4])


def test_a_held_counter_is_subtracted_by_its_counts():
    source = """
        from collections import Counter
        def job(txns):
            ours, theirs = Counter(t.seq // 2 for t in txns), Counter(t.seq // 3 for t in txns)
            ours.subtract(theirs)
            return ours
        """
    check(source, tables.awkward(), thresholds=[4])


def test_a_group_is_not_read_ahead_of_a_change_of_context():
    source = """
        import decimal, itertools
        def job(txns):
            shares = []
            for _, group in itertools.groupby(((t.k, t.price / 7) for t in txns), lambda p: p[0]):
                with decimal.localcontext(prec=4):
                    shares.append([share for _, share in group])
            return shares
        """
    check(source, tables.awkward())


def test_a_long_list_of_dicts_stays_in_the_cluster():
    source = """
        def job(txns):
            rows = [dict(k=t.k, x=t.x) for t in txns]
            for row in rows:
                row["big"] = row["x"] > 20
            return sum(row["k"] for row in rows if row["big"]), rows[3]
        """
    check(source, tables.awkward(), thresholds=[4])
    assert len(split(source, tables.awkward(), threshold=4).passes) >= 3


OPERATORS = """
from collections import defaultdict
from dataclasses import dataclass
@dataclass(frozen=True)
class Money:
    cents: int
    def __add__(self, other):
        return Money(self.cents + other.cents) if isinstance(other, Money) else NotImplemented
    def __mul__(self, factor):
        return Money(self.cents * factor)
class Tally:
    def __init__(self):
        self.n = 0
    def __len__(self):
        return self.n * self.n
    def __iadd__(self, t):
        self.n += t.small
        return self
def job(txns):
    money, tallies, n = defaultdict(lambda: Money(0)), defaultdict(Tally), 0
    for t in txns:
        {}
    return dict(money), {{k: v.n for k, v in tallies.items()}}, n
"""


@pytest.mark.parametrize(
    "body, is_native",
    [
        ("money[t.tag] += Money(t.k) * 2", True),
        ("money[t.tag] = money[t.tag] + Money(t.k)", True),
        ("tallies[t.tag] += t", True),
        ("tallies[t.k] += t; n += len(tallies[t.k])", True),
        ("tallies[t.k] += t; n += 1 if tallies[t.k] else 100", False),
        ("tallies[t.k] += t; n += sum(map(len, [tallies[t.k]])) + all([tallies[t.k]])", False),
        ("n += sum([Money(t.k), Money(1)], Money(2)).cents", False),
        ("money[t.tag] += Money(1) if t.seq < 250 else 1", False),
    ],
)
def test_the_jobs_own_operators_are_inlined(body, is_native):
    run = check(OPERATORS.format(body), tables.awkward())
    assert not is_native or run.engines == {"native"}, run.reasons
