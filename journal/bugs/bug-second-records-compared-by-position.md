# Records of two second tables compared by position

Found by an independent tester (a model). With `ledger(id, cents, cur)` and `bank(id, cur, cents)` as second tables, no two records were equal, and
`set(ledger) - set(bank)` kept them all. Release 0.2 had it. A developer (a model) found the same with scanned records of one that are sent to a job over the other.

They are named tuples, and [the watch for uses as a dict](wrong-17-records-are-not-dicts.md) paired each second table only with the job's own, and with scanned records in its own order.

Now comparing records of such a pair, or hashing both kinds, starts the job again on dicts. Machine code and held collections compare tuples by position in many
places, and would not notice. So such a class has `has_reordered_twin`. The inference leaves every step that may compare or hash its records to the driver, where it
does so for objects that go by identity (`run_special_methods`), and they are no keys for a fold or a held collection (`standard_class`).

The first fix kept the two classes out of pieces altogether. A second tester (a model) showed that two lookup tables of 13 rows then made the main loop sequential,
100 times slower, and ended a job that had fitted. A third showed the same of the second fix for `r != None` and `r[2]`, and for loops that reach only one of the two classes. Those are now left
alone (`test_so_are_loops_in_which_the_two_kinds_cannot_meet`).

Only reasoned about: giving both tables one order would change what unpacking gives, and dicts from the start would too.

**Cost.** For such a pair only, a loop that reaches both kinds and compares or hashes a whole record runs in the driver, some 30 times slower. A join by attributes of two tables of
a million records on four cores took 0.14 to 0.19 s before, 2.6 to 3.0 s with the first fix, and now 0.18 to 0.23 s after a first run of 0.66 s, beside a build.

**Still open, as part of wrong-17.** Records of tables whose columns have other names are equal if their values are, as the release promises of named tuples. A direct call of `a.__eq__(b)` also goes by position.

Tests: `tests/system/test_tables_compared.py`.
