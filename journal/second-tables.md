# A second table in a job

## Problem

A side table had to be a parameter, which is refused past 16 MiB. Joining accounts or labels is the commonest scoring work.

A program has one record type: `kRecord` is resolved against one schema in 83 places, and a held collection packs records by column number.

## Options

| option | why not, or why |
|---|---|
| a schema for each record value | the right end state, but it changes inference, both engines and packing at once |
| one schema, the union of the tables' columns | `account` may have two types, and a missing column must raise `AttributeError` |
| real records in the second table's loops, converted to objects where they meet the first's | objects have no typed columns, so `{a.account: a for a in accounts}` would be encoded row by row, and their `repr` and hash would have to be imitated |
| **a generator that makes a named tuple of each record** | the driver writes it as source, so it is lowered with the analyst's loop. Named tuples already have typed columns and joins |

Only the last was built. Its cost is that these records are not quite records: `a["home"]` and `dict(a)` raise.

## Two ways to be wrong, both closed

- A pass over the second table has that table's schema, so a held collection of the first table's records would be read with the wrong column
  names. Such a collection is filled first, and a record of another class is not plain data. The loop is then sequential.
- A collection that such a pass makes must belong to the first table's context, or later loops over it could not use that table's records.

The first attempt in the node kept "the table being read" in a member of `Reader`. A page that is read ahead can overlap a round on the other table, so
each request now names its own.
