"""What the splitter takes to be unchanged, unread or unseen, in jobs where it is not."""

import textwrap

import pytest
import tables
from harness import check, split

HEAD = """\
import copy, decimal, functools, heapq, io, itertools, operator
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from decimal import Decimal
"""


def agree(source, thresholds=(0,)):
    source = HEAD + textwrap.dedent(source)
    return check(source, tables.awkward(200), cuts=[9, 60], thresholds=thresholds)


def runs_once_in_parallel(source):
    first, second = (
        split(HEAD + textwrap.dedent(source), tables.awkward(200), threshold=0) for _ in range(2)
    )
    restarts = ["frontend.holding_given_up", "frontend.model_unfaithful"]
    return first.modes == {"parallel"} and all(
        first.probes.get(p) == second.probes.get(p) for p in restarts
    )


@pytest.mark.parametrize("key", ["t.k", "t.tag"])
@pytest.mark.parametrize(
    "changed, read",
    [
        ("e['first']", "e['first']"),
        ("by[[k][0]]['first']", "e['first']"),
        ("e['first']", "by[[k][0]]['first']"),
        ("get(e, 'first')", "e['first']"),
        ("e['first']", "get(e, 'first')"),
    ],
)
def test_a_generator_sees_changes_to_a_part_of_an_entry(key, changed, read):
    agree(
        f"""
        GETTERS = [(operator.getitem, 1)]
        def job(txns):
            by = defaultdict(lambda: {{"tags": [], "first": {{}}}})
            for t in txns:
                by[{key}]["tags"].append((t.flag, t.seq))
            n = 0
            for k, e in by.items():
                for get, weight in GETTERS:
                    {changed}.update((f, s) for f, s in e["tags"] if f not in {read})
                n += sum(e["first"].values())
            return n
        """
    )


@pytest.mark.parametrize("depth", [1, 7])
def test_an_entry_that_lacks_a_method_raises_before_the_arguments_do(depth):
    agree(
        f"""
        def job(txns):
            by = {{t.seq: {"[" * depth}None if t.seq == 40 else [1]{"]" * depth} for t in txns}}
            a = b = 0
            for k, entry in by.items():
                try:
                    entry{"[0]" * depth}.append(1 // (k - 40))
                except AttributeError:
                    a += 1
                except ZeroDivisionError:
                    b += 1
            return a, b
        """
    )


@pytest.mark.parametrize("use", ["op(e, 'xs').append(k)", "kept.append(op(e, 'xs'))"])
def test_a_step_that_only_specialising_resolves_gives_a_part_of_an_entry(use):
    agree(
        f"""
        STEPS = [(operator.getitem, 1)]
        def job(txns):
            by = {{t.seq: {{"xs": [t.small]}} for t in txns}}
            kept = []
            for k, e in by.items():
                for op, weight in STEPS:
                    {use}
            for xs in kept[:3]:
                xs.append(0)
            return sum(len(e["xs"]) for e in by.values())
        """
    )


def test_a_step_that_stays_refused_leaves_its_collection_in_the_cluster():
    source = """
        def job(txns):
            by = {t.seq: [t.small] for t in txns}
            n = 0
            for k, xs in by.items():
                if k == 70:
                    n += operator.length_hint(xs)
                n += xs[0]
            return n, sum(len(xs) for xs in by.values())
        """
    agree(source)
    assert runs_once_in_parallel(source)


@pytest.mark.parametrize("key", ["t.k", "t.tag", "t.k, t.flag", "t.seq % 11"])
@pytest.mark.parametrize(
    "reader",
    [
        "[sum(h) for h in top.values()]",
        "sum(h[-1] for h in top.values())",
        "max(lasts), min(lasts)",
    ],
)
def test_a_fused_reader_sees_the_layout_of_heaps(key, reader):
    agree(
        f"""
        def job(txns):
            top = defaultdict(list)
            for t in txns:
                h = top[{key}]
                if len(h) < 4:
                    heapq.heappush(h, t.x)
                else:
                    heapq.heappushpop(h, t.x)
            {"lasts = [h[-1] for h in top.values()]" if "lasts" in reader else ""}
            return {reader}
        """
    )


MODEL = """
    @dataclass
    class Model:
        counts: dict = None
        total: int = 0
        def fit(self, txns):
            self.counts = defaultdict(int)
            for t in txns:
                self.counts[t.big] += 1
        def score(self, txns):
            for t in txns:
                self.total += self.counts[t.seq]
    def job(txns):
        model = Model()
        model.fit(txns)
        model.score(txns)
        return {}
    """


@pytest.mark.parametrize(
    "look", ["repr(model)", "repr(copy.deepcopy(model))", "'{0.counts}'.format(model)", "model"]
)
def test_the_keys_that_lookups_add_show_through_an_object(look):
    agree(MODEL.format(look))


def test_keys_that_nothing_sees_cost_no_second_run():
    assert runs_once_in_parallel(MODEL.format("model.total, model.counts[3]"))


@pytest.mark.parametrize(
    "look",
    [
        "wrapped(sold, 5)",
        "sum(wrapped(sold, t.seq)[0] for t in txns)",
        "size(sold[5]), size(sold), size(groups)",
        "sold if n >= 0 else job(txns)[0]",
    ],
)
@pytest.mark.parametrize("factory, change", [("int", " += 1"), ("list", ".append(1)")])
def test_the_keys_that_lookups_add_show_in_a_helper(look, factory, change):
    agree(
        f"""
        def measured(function):
            return lambda counts, key: (len(counts), function(counts, key))
        @measured
        def wrapped(sales, key):
            return sales[key]
        def size(groups):
            return groups and len(groups)
        def job(txns):
            sold = defaultdict({factory})
            for t in txns:
                sold[t.big]{change}
            n, groups = 0, defaultdict(list)
            for t in txns:
                if sold[t.seq]:
                    groups[t.flag].append(t.seq)
            return {look}
        """
    )


@pytest.mark.parametrize("read", ["share[150]", "sum(share[t.seq] for t in txns)"])
@pytest.mark.parametrize(
    "factory, change",
    [
        ("lambda: Decimal(1) / 3", "decimal.getcontext().prec = 40"),
        ("lambda: start()", "start = lambda: 7"),
        ("lambda: start()", "start.__defaults__ = (7,)"),
        ("start", "start.__defaults__ = (7,)"),
        ("lambda: max([1, 2], key=rank)", "sign = -1"),
    ],
)
def test_a_key_gets_the_default_of_the_time_of_its_lookup(factory, change, read):
    agree(
        f"""
        def job(txns):
            start, sign = lambda first=1: first, 1
            rank = lambda x: sign * x
            share = defaultdict({factory})
            for t in txns:
                share[t.big] = t.small
            total = 0
            for t in txns:
                total += share[t.seq]
            {change}
            return total, {read}
        """
    )


@pytest.mark.parametrize(
    "first",
    [
        "next(t.k for t, _, _ in stream if t.k >= 6)",
        "sum(t.small for t, _, _ in itertools.islice(stream, 150))",
        "sum(1 // (t.k - 6) for t, _, _ in stream)",
        "any(t.k >= 6 for t in (t for t, _, _ in stream))",
    ],
)
@pytest.mark.parametrize(
    "turn, second",
    [
        ("yield t, spent, n", "[(len(spent), n) for _, spent, n in stream]"),
        ("yield t, spent, n", "stream.send(None)[1:]"),
        ("for _ in range(4): yield t, spent, n", "stream.send(None)[1:]"),
    ],
)
def test_a_generator_keeps_its_state_for_its_next_reader(first, turn, second):
    agree(
        f"""
        def replay(txns):
            spent, n = defaultdict(float), 0
            for t in txns:
                spent[t.k] += t.x
                n += spent[t.k] > 50
                {turn}
        def job(txns):
            stream = replay(txns)
            try:
                {first}
            except ZeroDivisionError:
                pass
            return {second}
        """
    )


@pytest.mark.parametrize("choice", ["min(offers)", "max(offers)", "sorted(offers)[0]"])
@pytest.mark.parametrize(
    "member", ["(t.small, t.seq if t.flag else (t.k, t.seq))", "t.seq if t.flag else (t.k, t.seq)"]
)
def test_the_order_of_a_set_decides_which_members_are_compared(choice, member):
    agree(
        f"""
        def job(txns):
            by = defaultdict(set)
            for t in txns:
                by[t.k].add({member})
            found = []
            for offers in by.values():
                try:
                    found.append({choice})
                except TypeError as error:
                    found.append(str(error))
            return found
        """
    )


def test_a_sorted_set_of_tested_fields_needs_no_order():
    source = """
        def job(txns):
            by = defaultdict(set)
            for t in txns:
                if t.note and t.flag:
                    by[t.k].discard(t.note)
                elif t.note is not None:
                    by[t.k].add(t.note)
            return [sorted(notes) for notes in by.values()]
        """
    assert agree(source).modes == {"parallel"} and runs_once_in_parallel(source)


KEYS = """
    def note(log):
        log.insert(0, 1)
    def counted(method):
        return lambda self: (note(self.log), method(self))[1]
    class Noter:
        def __init__(self, log):
            note(log)
    class Watched:
        n = 1
        def __init__(self, log=None):
            self.seen = log
        @property
        def seen(self):
            return 1
        @seen.setter
        def seen(self, log):
            log is None or note(log)
    class K:
        def __init__(self, v, log):
            self.v, self.log = v, log
        def __eq__(self, other):
            return self.v == other.v if isinstance(other, K) else NotImplemented
        {}
    def job(txns):
        log = []
        counts = Counter(K(t.k, log) for t in txns)
        return len(counts), len(log), sum(t.small for t in txns)
    """


def with_members(members):
    return KEYS.format(members.replace("\n", "\n        "))


@pytest.mark.parametrize(
    "members",
    [
        *(
            f"def __hash__(self): {effect}; return self.v"
            for effect in [
                "self.log.insert(0, 1)",
                "heapq.heappush(self.log, 1)",
                "log = self.log; log += [1]",
                "operator.iadd(self.log, [1])",
                "put = self.log.append; put(1)",
                "list(map(self.log.append, [1]))",
                "sorted([1], key=self.log.append)",
                "Noter(self.log)",
            ]
        ),
        "def __hash__(self): return -self\ndef __neg__(self): note(self.log); return self.v",
        "def __hash__(self): return self[0]\ndef __getitem__(self, i): note(self.log); return i",
        "def __hash__(self): return self.w\nw = property(lambda self: note(self.log) or 1)",
        "def __hash__(self): return self * 2\ndef __mul__(self, n): note(self.log); return n",
        "def __hash__(self): return abs(self)\ndef __abs__(self): note(self.log); return 1",
        "def __hash__(self): return Watched(log=self.log).n",
        "def __hash__(self): made = Watched(); made.seen = self.log; return 1",
        "@counted\ndef __hash__(self): return self.v",
        "__hash__ = lambda self: self.log.append(1) or self.v",
        "def code(self): self.log.append(1); return self.v\n__hash__ = code",
    ],
)
def test_a_hash_with_any_effect_runs_as_often_as_in_cpython(members):
    agree(with_members(members))


@pytest.mark.parametrize(
    "members",
    [
        "def __hash__(self): return hash((type(self).__name__.lower(), round(self.v)))",
        "def __hash__(self): h = 7; h ^= self.w; return h\n@property\ndef w(self): return self.v",
        "def __hash__(self): xs = [self.v, 1]; xs.sort(key=abs); return hash(tuple(map(str, xs)))",
        "KEY = operator.attrgetter('v')\ndef __hash__(self): return hash(self.KEY(self))",
    ],
)
def test_a_harmless_hash_leaves_the_job_its_passes(members):
    assert "parallel" in agree(with_members(members)).modes


@pytest.mark.parametrize(
    "state, member, look",
    [
        ("itertools.count(1)", "def __hash__(self): return any(state)", "next(state)"),
        ("defaultdict(int)", "def __hash__(self): return state[len(state)]", "len(state)"),
        ("[]", "def __getattribute__(self, name): return state.append(1)", "len(state)"),
    ],
)
def test_a_hash_may_change_something_by_reading_it(state, member, look):
    agree(
        f"""
        state = {state}
        @dataclass(frozen=True)
        class K:
            v: int
            {member}
        def job(txns):
            return len(Counter(K(t.k) for t in txns)), {look}
        """
    )


READING_QUESTIONS = """
        state = defaultdict(int)
        class K:
            def __init__(self, v): self.rest = [1, v]
            def __hash__(self): return state[len(state)]
            def __len__(self): return state[len(state)] + 2
            def __iter__(self): return self
            def __next__(self):
                if not self.rest: raise StopIteration
                return self.rest.pop()
"""


@pytest.mark.parametrize(
    "call",
    [
        "Counter(made(txns))",
        "Counter((1, k) for k in made(txns))",
        "frozenset(made(txns))",
        "Counter(itertools.chain((t.k for t in txns), made(txns)))",
        "dict(made(txns))",
        "set(made(txns))",
        "{k: 1 for k in made(txns)}",
        "list(filter(None, made(txns)))",
    ],
)
@pytest.mark.parametrize(
    "body",
    [
        "yield from map(K, [t.k for t in txns])",
        "yield from (t.tag.ljust(2)[:2] for t in txns if t.tag); yield K(1)",
        "yield from (K(t.k) for t in txns)",
    ],
)
def test_a_question_that_reads_is_asked_as_often_wherever_its_object_was_made(body, call):
    agree(
        f"""{READING_QUESTIONS}
        def made(txns):
            {body}
        def job(txns):
            return len({call}), len(state)
        """
    )


@pytest.mark.parametrize(
    "use",
    [
        "counts = Counter(names)",
        "counts = frozenset(names)",
        "counts = Counter(); counts.update(names)",
    ],
)
def test_a_question_that_reads_is_asked_as_often_behind_a_statement_that_is_not_lowered(use):
    agree(
        f"""
        state = defaultdict(int)
        class Name(str):
            def __hash__(self): return state[len(state)]
        def job(txns):
            names = (Name(t.k) for t in txns if t.seq % 20 == 0)
            {use}
            return len(counts), len(state)
        """
    )


FORMATTING_HASH = """
        state = defaultdict(int)
        class K:
            def __init__(self, v): self.v = v
            def __hash__(self): {}
            @property
            def noted(self): return state[len(state)]
"""


@pytest.mark.parametrize(
    "body",
    [
        "return hash(('%%(k%d)s' % len(state)) % state)",
        "text = '%%(k%d)s' % len(state); text %= state; return hash(text)",
        "return hash(('{d[%d]}' % len(state)).format(d=state))",
        "return hash(('{k%d}' % len(state)).format_map(state))",
        "return hash('{k.noted}'.format(k=self))",
        "return getattr(self, 'noted')",
    ],
)
def test_a_hash_may_read_what_a_text_names(body):
    agree(
        f"""{FORMATTING_HASH.format(body)}
        def job(txns):
            return len(Counter(map(K, (t.k for t in txns)))), len(state)
        """
    )


@pytest.mark.parametrize(
    "value",
    [
        "'%s' % self.v",
        "'%s:%s' % (self.v, 1)",
        "'%(v)s' % {'v': self.v}",
        "self.v % 7",
        "hash(self.v) % self.v",
        "'{v:.2f}'.format(v=self.v)",
        "getattr(self, 'v')",
    ],
)
def test_a_hash_that_formats_plain_values_leaves_the_job_its_passes(value):
    run = agree(
        f"""{FORMATTING_HASH.format(f"return hash({value})")}
        import random
        def job(txns):
            draw = random.Random(1)
            return sum(t.k for t in txns), len(Counter(K(1) for t in txns if draw.random() < 0.5))
        """
    )
    assert run.passes[0]["mode"] == "parallel", run.reasons


@pytest.mark.parametrize(
    "call",
    [
        "[t.k for t in drawn]",
        "{t.k for t in drawn}",
        "{t.seq: t.k for t in drawn}",
        "Counter(t.k for t in drawn)",
        "sum(t.k for t in drawn)",
        "max(t.k for t in drawn)",
        "[i for i, t in enumerate(drawn)]",
    ],
)
def test_a_question_that_reads_leaves_its_passes_to_a_job_whose_models_ask_alike(call):
    run = agree(
        f"""{READING_QUESTIONS}
        import random
        def job(txns):
            draw = random.Random(1)
            drawn = (t for t in txns if draw.random() < 0.5)
            return sum(t.k for t in txns), {call}
        """
    )
    assert run.passes[0]["mode"] == "parallel", run.reasons


@pytest.mark.parametrize(
    "place, patch, result",
    [
        (
            "heapq.nlargest.__defaults__",
            "(operator.neg,)",
            "heapq.nlargest(2, (t.k for t in txns))",
        ),
        ("asdict.__kwdefaults__['dict_factory']", "list", "[asdict(Row(t.k)) for t in txns]"),
    ],
)
def test_a_patched_function_is_not_imitated(place, patch, result):
    agree(
        f"""
        from dataclasses import asdict
        @dataclass
        class Row:
            k: int
        def job(txns):
            usual = {place}
            {place} = {patch}
            try:
                return {result}
            finally:
                {place} = usual
        """
    )


def test_a_harmless_comparison_beside_another_classes_operator_keeps_loops_parallel():
    assert runs_once_in_parallel(
        """
        class Stats:
            n = 0
            def __add__(self, other):
                both = Stats()
                both.n = self.n + other.n
                return both
        class Alert:
            score = 1
            def __lt__(self, other):
                return -self.score + 1 < -other.score
        def job(txns):
            return sum(t.k for t in txns), (Stats() + Stats()).n, Alert() < Alert()
        """
    )


@pytest.mark.parametrize("key", ["-self.score", "abs(self.score)", "self.score * 2"])
def test_a_comparison_reaches_only_the_methods_of_its_own_operators(key):
    assert runs_once_in_parallel(
        f"""
        class Stats:
            seen = []
            def __add__(self, other):
                self.seen.append(1)
            def __str__(self):
                self.text = "s"
                return self.text
        class Alert:
            score = 1
            def __lt__(self, other):
                return {key} < other.score
        def job(txns):
            return sum(t.k for t in txns), Stats() + 1, str(Stats()), Alert() < Alert()
        """
    )


def test_a_property_without_a_setter_is_not_assigned():
    assert runs_once_in_parallel(
        """
        class Price:
            @property
            def cents(self):
                return 1
        class Money:
            def __init__(self, cents):
                self.cents = cents
            def __lt__(self, other):
                return Money(self.cents).cents < other.cents
        def job(txns):
            return sum(t.k for t in txns), Price().cents, Money(1) < Money(2)
        """
    )


MACHINE = """
class Machine:
    def __init__(self):
        self.seen = []
    def step(self, t):
        self.seen = self.seen[-2:] + [t.small]
        return sum(self.seen)
def job(txns):
    d = defaultdict(Machine)
"""


@pytest.mark.parametrize(
    "ending, is_kept",
    [
        ("return sum(d[t.k].step(t) for t in txns)", False),
        ("return max(d[t.k].step(t) for t in txns)", False),
        ("return Counter([d[t.k].step(t) for t in txns if t.small or 1 / t.seq])", False),
        ("return sum(d[t.k].step(t) for t in txns), len(d)", True),
        ("return sum(d[t.k].step(t) for _ in 'ab' for t in txns)", True),
        ("return [sum(d[t.k].step(t) for t in txns) for _ in 'ab']", True),
        ("return max((d[t.k].step(t) for t in txns), key=lambda n: n * len(d))", True),
        ("f = lambda: len(d)\n    return sum(d[t.k].step(t) for t in txns), f()", True),
        ("for _ in 'ab':\n        n = sum(d[t.k].step(t) for t in txns)\n    return n", True),
        ("e = d\n    return sum(d[t.k].step(t) for t in txns), len(e)", True),
        ("g = (d[t.k].step(t) for t in txns)\n    return any(n > 15 for n in g), sum(g)", True),
    ],
)
def test_state_ends_with_the_last_expression_that_reads_it(ending, is_kept):
    source = f"{MACHINE}    {ending}"
    agree(source, thresholds=(0, 10**9))
    notes = split(HEAD + source, tables.awkward(200), threshold=0).collections
    assert is_kept or not any(note.startswith("d ") for note in notes), notes


@pytest.mark.parametrize(
    "use",
    [
        "sizes(by_key(txns))",
        "sorted(len(v) for v in by_key(txns).values())",
        "[list(v) for v in by_key(txns).values()]",
        "firsts(by_key(txns))",
        "max(by_key(txns).items(), key=lambda item: len(item[1]))",
        "[k for k, v in sorted(by_key(txns).items(), key=lambda item: list(item[1]))]",
        "sorted(same(by_key(txns))[3]), list(same(by_key(txns)).get(3))",
    ],
)
def test_what_callers_and_helpers_see_of_a_dict_of_sets(use):
    source = f"""
        def by_key(txns):
            seen = defaultdict(set)
            for t in txns:
                seen[t.k].add(t.big % 50 * 64)
            return seen
        def sizes(sets):
            return {{k: len(v) for k, v in sets.items()}}
        def firsts(sets):
            entries = list(sets.items())
            return [next(iter(entry[1])) for entry in entries]
        def same(sets):
            return sets
        def job(txns):
            return {use}
    """
    agree(source, thresholds=(0, 10**9))
