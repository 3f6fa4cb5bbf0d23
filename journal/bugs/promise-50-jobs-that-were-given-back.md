# Times, base64, weekdays and enums that were refused needlessly

**Found by** a developer (a model), from what the release's tests had had to give up. Release 0.2 had no check against these jobs.

| job | cause | fix |
|---|---|---|
| `fromisoformat` under `except ValueError`, from 3.14 | that Python reads `24:00` | the cluster refuses the hour 24 when the job meets it |
| any `b64decode`, from 3.13 | it reads on after the padding | the same for such a text |
| `csv.writer(out, lineterminator="\n")`, from 3.12 | it quotes any line break | [the same](wrong-20-flags-and-patch-releases.md) for such a field |
| `first, days = calendar.monthrange(...)`, from 3.12 | the weekday became an `IntEnum` | it is accepted if its function only adds, subtracts, multiplies or compares it, or gives it to `int`, `range` or `day_name` |
| an enum that mixes in a dataclass, on 3.11 | a member does not keep its arguments | a generated `__init__` only stores them, so they are its fields. The rebuilt class is compared as any other |
| the same with a written `__init__` that only stores its arguments | the same | its bytecode shows that. One that computes cannot be undone, and stays refused |

The first two rules were checked against 3.14 on [the same inputs](wrong-20-odd-fractions-and-padding.md) as the other watches. From 3.12 on, the text of such an enum's members is another, so it stays refused there.

**Tests.** `times_that_cannot_be_read`, `the_hour_24*`, `base64*` and `weekday_*` in `tests/client/versions.txt`, and `enum_with_a_dataclass*` in `state.txt`. `test_an_enum_whose_mix_in_stores_its_arguments`.

Three more were given back later:

- `csv.writer` with `skipinitialspace`. Newer Pythons quote an empty field if the delimiter is a space, so the cluster refuses only such a field, when the job meets it (`test_an_empty_field_between_spaces`).
- An enum whose mix-in computes in its `__init__`, on 3.11.2. Each value is made without it and then filled (`test_an_enum_whose_mix_in_has_an_init`). That fails for values that hash or compare by their state, as Python does both before they are filled.
- `_replace(**changes)` under `except ValueError`, from 3.13. The cluster now raises the client's `TypeError` for an unknown field (`replacing_*` in `versions.txt`).
