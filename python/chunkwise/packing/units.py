"""Lays statements out as the sources of a request: units that run in order, each in its module."""

from dataclasses import dataclass, field

from .snippets import Snippet

VALUES_FILENAME = "<values>"


@dataclass
class _Unit:
    module: str
    filename: str
    lines: dict[int, str] = field(default_factory=dict)
    runs_code: bool = False

    def add(self, first_line: int, text: str) -> None:
        self.lines.update(enumerate(text.split("\n"), first_line))

    def append(self, statement: str) -> None:
        self.add(len(self.lines) + 1, statement)

    def has_room_for(self, snippet: Snippet, runs_code: bool) -> bool:
        """A unit runs from the top, so what runs code must come below all that it may need."""
        if runs_code or self.runs_code:
            return snippet.first_line > max(self.lines)
        wanted = range(snippet.first_line, snippet.first_line + snippet.text.count("\n") + 1)
        return self.lines.keys().isdisjoint(wanted)

    def to_json(self) -> dict[str, str]:
        lines = [""] * (max(self.lines, default=0) + 1)
        for number, line in self.lines.items():
            lines[number - 1] = line
        return {"module": self.module, "filename": self.filename, "text": "\n".join(lines)}


class Units:
    def __init__(self) -> None:
        self._openings: dict[str, _Unit] = {}  # The first unit of each module.
        self._rest: list[_Unit] = []
        self._settings: list[str] = []

    def open(self, module: str) -> None:
        self._openings.setdefault(module, _Unit(module, VALUES_FILENAME))

    def add_setting(self, module: str, statement: str) -> None:
        """For a statement that changes the library, and so comes before any value is built."""
        self.open(module)
        self._settings.append(statement)

    def add_independent(self, module: str, statement: str) -> None:
        """For a statement that needs nothing of the job's. These all run first."""
        self.open(module)
        self._openings[module].append(statement)

    def add_statement(self, module: str, statement: str) -> None:
        self.open(module)
        if self._last() != (module, VALUES_FILENAME):
            self._rest.append(_Unit(module, VALUES_FILENAME))
        self._rest[-1].append(statement)

    def add_definition(self, module: str, snippet: Snippet, runs_code: bool) -> None:
        """With `runs_code`, defining it uses what was sent before."""
        self.open(module)
        same_file = self._last() == (module, snippet.filename)
        if not same_file or not self._rest[-1].has_room_for(snippet, runs_code):
            self._rest.append(_Unit(module, snippet.filename))
        self._rest[-1].add(snippet.first_line, snippet.text)
        self._rest[-1].runs_code |= runs_code

    @property
    def modules(self) -> list[str]:
        return list(self._openings)

    def to_json(self) -> list[dict[str, str]]:
        units = [*self._openings.values(), *self._rest]
        if self._settings:
            units.insert(0, _Unit(units[0].module, VALUES_FILENAME))
            for statement in self._settings:
                units[0].append(statement)
        return [unit.to_json() for unit in units]

    def _last(self) -> tuple[str, str] | None:
        return (self._rest[-1].module, self._rest[-1].filename) if self._rest else None
