"""Random jobs that build a collection, pass it through readers and a sort, and then want little of
it: the best few, a few ranks, its size, some keys. Between any two steps they may raise, print,
make an alias, or change the collection, its elements or what its sort key reads.

    random_demands.py FIRST_SEED COUNT [PROCESSES]    checks each against plain CPython
    random_demands.py SEED                            prints and checks one
"""

import dataclasses
import random
import re
import sys
import textwrap

import demand_parts as parts
import harness
import soak
from random_collections import table

PROBES = {
    "driver.held": "held",
    "frontend.end_of_sorted": "end",
    "frontend.ranks_selected": "ranks",
    "driver.group_lists": "groups",
    "frontend.holding_given_up": "given up",
}


def indent(text):
    return textwrap.indent(text, "    ")


def guarded(code):
    told = "repr(error).replace('chunkwise.Record', 'Record')"
    return f"try:\n{indent(code)}\nexcept Exception as error:\n    see({told})"


@dataclasses.dataclass
class Collection:
    name: str
    is_dict: bool
    element: parts.Element


class Writer:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.lines, self.helpers, self.collections = [], [], []
        # Most jobs are tame, so that the short cuts are taken and not only refused.
        self.wildness = self.pick([0, 0, 0.15, 0.5])

    def pick(self, options):
        return self.random.choice(options)

    def chance(self, probability):
        return self.random.random() < probability

    def new(self, is_dict, element):
        self.collections.append(Collection(f"c{len(self.collections)}", is_dict, element))
        return self.collections[-1]

    def spell(self, template, c, **more):
        """`score<x>` is the score of the element x, and `touch<x>` changes x if it can."""
        wild = self.chance(self.wildness)
        text = template.format(
            c=c.name,
            k=self.pick(parts.ODD_LIMITS if wild else parts.LIMITS),
            score=self.pick(parts.ODD_SCORES if wild else parts.SCORES),
            number=self.pick(parts.ODD_NUMBERS if wild else parts.NUMBERS),
            label=self.pick(parts.LABELS),
            where=self.pick(parts.CONDITIONS),
            percent=self.pick([0, 1, 25, 50, 95, 99]),
            **more,
        )
        for word, form in ("score", c.element.score), ("touch", c.element.touch):
            text = re.sub(word + r"<(.*?)>", lambda match: form.replace("@", match[1]), text)
        return text

    def add(self, code):
        self.lines.append(guarded(code) if self.chance(self.wildness) else code)

    def build(self):
        is_dict = self.chance(0.5)
        element = self.pick(parts.VALUES if is_dict else parts.ITEMS)
        c = self.new(is_dict, element)
        if is_dict:
            start, step = self.pick(element.ways)
        elif self.chance(0.35):
            return self.add(self.spell(self.pick(parts.GATHERED).replace("@", element.make), c))
        else:
            start, step = "[]", "{c}.append(" + element.make + ")"
        key = self.pick(parts.LABELS)
        steps = [self.spell(step, c, key=key)]
        if self.chance(0.5):
            steps = [f"if {self.pick(parts.CONDITIONS)}:\n{indent(steps[0])}"]
        if self.chance(self.wildness):
            steps.insert(self.random.randrange(2), self.pick(parts.IN_THE_LOOP))
        loop = "for t in txns:\n" + indent("\n".join(steps))
        code = f"{c.name} = {start}\n" + (guarded(loop) if self.chance(self.wildness) else loop)
        self.lines.append(self.wrapped(code, "txns", c))

    def wrapped(self, code, source, made):
        """The same statements, perhaps in a helper or in a method."""
        arguments = f"{source}, floor, top, weights, out"
        body = indent(f"{code}\nreturn {made.name}")
        if self.chance(0.15):
            self.helpers.append(f"def make_{made.name}({arguments}):\n{body}")
            return f"{made.name} = make_{made.name}({arguments})"
        if self.chance(0.1):
            body = re.sub(rf"\b{made.name}\b", f"self.{made.name}", body)
            method = indent(f"def make_{made.name}(self, {arguments}):\n{body}")
            self.helpers.append(f"class Maker_{made.name}:\n{method}")
            return f"{made.name} = Maker_{made.name}().make_{made.name}({arguments})"
        return code

    def pass_on(self):
        c = self.collections[-1]
        template, is_dict, element = self.pick(parts.OF_DICTS if c.is_dict else parts.OF_LISTS)
        made = self.new(is_dict, element(c.element))
        self.lines.append(self.wrapped(self.spell(template, c, d=made.name), c.name, made))

    def ranking(self, c):
        """What to go through, the element that gives, and the keywords that rank it."""
        source, element, keys = self.pick(parts.DICT_RANKINGS if c.is_dict else parts.RANKINGS)
        element = element(c.element)
        key = self.pick(keys + (parts.ODD_KEYS if self.chance(self.wildness) else []))
        if not key and not element.is_ordered and not self.chance(self.wildness):
            key = keys[-1]
        return source, element, f", key={key}" if key else ""

    def sort(self):
        c = self.collections[-1]
        source, element, key = self.ranking(c)
        options = key + self.pick(["", "", ", reverse=True", ", reverse=top > 2"])
        if not c.is_dict and self.chance(0.4):
            return self.add(self.spell(f"{{c}}.sort({options[2:]})", c))
        made = self.new(False, element)
        code = self.spell(f"{made.name} = sorted({source}{options})", c)
        self.lines.append(self.wrapped(code, c.name, made))

    def select(self):
        c = self.collections[-1]
        source, _, key = self.ranking(c)
        self.add(self.spell(self.pick(parts.SELECTIONS).replace("@", source + key), c))

    def read(self, c=None):
        c = c or self.pick(self.collections)
        self.add(self.spell(self.pick(parts.DICT_READS if c.is_dict else parts.READS), c))

    def meddle(self):
        while self.chance(self.wildness + 0.05):
            c = self.pick(self.collections[-2:])
            own = parts.DICT_MEDDLING if c.is_dict else parts.LIST_MEDDLING
            self.lines.append(guarded(self.spell(self.pick(parts.MEDDLING + own * 2), c)))

    def chain(self):
        self.build()
        self.meddle()
        while self.chance(0.45):
            self.pass_on()
            self.meddle()
        if self.chance(0.3):
            self.select()
        else:
            for _ in range(self.pick([0, 1, 1, 1, 1, 1, 2])):
                self.sort()
                self.meddle()
            self.read(self.collections[-1])
        while self.chance(0.45):
            self.meddle()
            self.read()

    def groups(self):
        c = self.new(False, self.pick([parts.NUMBER, parts.NUMBER, *parts.ITEMS]))
        add = self.spell(f"groups[{self.pick(parts.GROUPS)}].append({c.element.make})", c)
        outer, self.lines = self.lines, []
        if self.chance(0.7):
            self.sort()
        self.meddle()
        for _ in range(self.random.randint(1, 3)):
            self.read(self.collections[-1])
        head = self.spell(self.pick(parts.EACH_GROUP), c)
        build = f"groups = defaultdict(list)\nfor t in txns:\n    {add}"
        self.lines = [*outer, build, head, indent("\n".join(self.lines))]
        if self.chance(0.2):
            self.lines.append("see(dict(groups))")

    def source(self):
        self.groups() if self.chance(0.15) else self.chain()
        shown = [c.name for c in self.collections if self.chance(0.05)]
        result = self.pick(["out"] * 9 + [self.collections[-1].name])
        start = "out, weights = [], [1, -1]"
        body = "\n".join([start, *self.lines, f"return {', '.join([result, *shown])}"])
        job = "\n".join([*self.helpers, f"def job(txns, floor, top):\n{indent(body)}\n"])
        helpers = [text for name, text in parts.HELPERS.items() if name in job]
        return "\n".join([parts.PRELUDE, *helpers, re.sub(r"\bsee\(", "out.append(", job)])


def write(seed):
    return Writer(seed).source()


def check(source, seed):
    """Asserts CPython's answer, and says which short cuts were taken."""
    r = random.Random(seed)
    rows = table(r.choice([1, 30, 60, 60, 150, 400]), seed // 500 % 50)
    cuts = [r.choice([1, 3, 20]) if len(rows.rows) < 400 else 50]
    before = harness.split("def job(txns): pass", rows).probes
    run = harness.check(source, rows, seed=seed, cuts=cuts, floor=15.0, top=r.choice([1, 3, 7]))
    seen = [word for probe, word in PROBES.items() if run.probes.get(probe) != before.get(probe)]
    return ", ".join(seen) or "in the driver"


if __name__ == "__main__":
    sys.exit(soak.main(write, check, *map(int, sys.argv[1:])))
