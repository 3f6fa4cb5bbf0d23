# A second table's records are like the first's

They were named tuples that [posed as dicts](wrong-17-records-are-not-dicts.md), and a use that only a dict allows started the job again on real ones. That was a guess: `list(a)` alone gave the values,
and [tables with reordered columns](bug-second-records-compared-by-position.md) needed a watch of their own, which `a.__eq__(b)` passed by.

**Now** their class comes from the same code as the first table's (`cpython/records.cpp`), with every column in a slot. The posing, the restart, the watches on hashes and the handling of reordered columns are deleted.
Records of two tables are equal if their fields are, by name, and each hashes by its table's key, as `scan`'s do.

**Options** for their form in a program, which knows the `kRecord` values of one table only.

| option | outcome |
|---|---|
| give `kRecord` a table's number | not tried: the inference, the packing and every fetch of a missing column assume one schema |
| keep the named tuple's kind, and refuse each use as a tuple | not tried: that is a list of forms again, and one that is missed gives a wrong answer |
| a frozen dataclass | not tried: its objects are tables in native code, and get no typed columns in a join |
| a kind of class and a native tag of their own | chosen |

Only storage treats `kSecondRecord` as it does a named tuple (`has_fixed_fields`, `kFixedFields`). No code for sequences matches it, so a use that is not written out falls to CPython, which has the real class.
Reading a field, `==`, hashing and `isinstance` are native.

**Cost.** Milliseconds for a million records against 200,000, on one node with four workers of a busy machine. Three runs each, after a first.

| job | release 0.3 | now |
|---|---|---|
| a join by attributes, held | 98 to 116 | 105 to 137 (166 to 200 against 163 to 216 in two earlier rounds) |
| a join by attributes, sent | 124 to 155 | 97 to 125 |
| a join by `a["home"]` | 1,220 to 1,653, sequential | 82 to 99 |
| a `Counter` of whole records | 214 to 234 | 172 to 212 |
| returning all 200,000 | 230 to 311 | 330 to 356 |

All are parallel and native now. At first the `Counter` took twice as long, as a fold hashed every field with its name; it now hashes the key. Returning them took three to four times as long through CPython's pickler; the pickler of rows now writes them.
What remains there is probably the client's making of a `SimpleNamespace` with a dict for each.

Programs that unpack, order or change these records need the changelog's step. As for the first table, [a record is no real dict](wrong-48-a-record-is-no-real-dict.md), and each table has a class of its own.

**Tests.** `tests/system/test_second_records.py` and `test_tables_compared.py`.
