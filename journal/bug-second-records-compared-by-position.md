# Records of two second tables compared by position

Found by an independent tester (a model). With `ledger(id, cents, cur)` and `bank(id, cur, cents)` as second tables, no two records were equal, and
`set(ledger) - set(bank)` kept them all. Release 0.2 had it. A developer (a model) found the same with scanned records of one that are sent to a job over the other.

They are named tuples, and [the watch for uses as a dict](wrong-17-records-are-not-dicts.md) paired each second table only with the job's own, and with scanned records in its own order.

Now comparing records of such a pair, or hashing both kinds, starts the job again on dicts. Machine code and held collections compare tuples by position in many
places, and would not notice. So the lowering does not take those two classes (`has_reordered_twin`), and their records stay in the driver.

Only reasoned about: giving both tables one order would change what unpacking gives, and dicts from the start would too. A check at each place where pieces compare,
hash or shuffle a tuple would keep the loops parallel, but one missed place is a wrong answer.

**Cost.** The loops over such a pair are sequential even if they only read fields, and what they keep must fit the driver. A join of two tables of a million records
on four cores took 0.14 to 0.19 s before, and takes 2.6 to 3.0 s. Other jobs, and the other loops of these, pay nothing.

**Still open, as part of wrong-17.** Records of tables whose columns have other names are equal if their values are, as the release promises of named tuples.

Tests: `tests/system/test_tables_compared.py`.
