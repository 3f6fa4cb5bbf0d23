"""Fails if two files define a type of one name in one namespace.

The linker would silently give both the same inline members.
"""

import collections
import re
import sys
from pathlib import Path

NAMESPACE = re.compile(r"(?:inline )?namespace ?([\w:]*) ?\{(?:  //.*)?$")
# Clang-format puts no comment at the end of a namespace that holds one line.
SHORT_NAMESPACE = re.compile(r"^namespace [\w:]* ?\{\n[^\n{]*\n\}$", re.MULTILINE)
DEFINITION = re.compile(r"(?:struct|class|enum class) (\w+)(?: final)?(?: :.*)? \{")


def types_in(path: Path) -> set[str]:
    found, namespaces = set(), []
    for line in SHORT_NAMESPACE.sub("", path.read_text()).splitlines():
        if opened := NAMESPACE.match(line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (defined := DEFINITION.match(line)) and all(namespaces):
            found.add("::".join([*namespaces, defined[1]]))
    return found


def main(paths: list[str]) -> int:
    files = collections.defaultdict(list)
    for path in paths:
        for name in types_in(Path(path)):
            files[name].append(path)
    clashes = {name: places for name, places in files.items() if len(places) > 1}
    for name, places in clashes.items():
        print(f"{name} is defined in {' and '.join(places)}")
    return 1 if clashes else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
