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

Only the last was built. Its cost is that these records are not quite records: they have a length, and a loop over one gives its fields.

## Two ways to be wrong, both closed

- A pass over the second table has that table's schema, so a held collection of the first table's records would be read with the wrong column
  names. Such a collection is filled first, and a record of another class is not plain data. The loop is then sequential.
- A collection that such a pass makes must belong to the first table's context, or later loops over it could not use that table's records.

The first attempt in the node kept "the table being read" in a member of `Reader`. A page that is read ahead can overlap a round on the other table, so
each request now names its own.

## Subscripts

`a["home"]` and `dict(a)` came later, from a subclass with `__getitem__` and `keys`. Giving pieces those methods as they are took a join of 10 million records from 0.3 s to 4,
since native code refuses a class with special methods. Subscripts are inlined anyway, so pieces now get methods that only leave the record to the driver.

The test of `dict(a)` on a record of two codes, `("US", "GB")`, gave `{'U': 'S', 'G': 'B'}`: a piece's copy of a class had only its special methods, and `dict` looks
for `keys`. That held for the analyst's own classes too.

## Sending or joining

The choice between sending a dict and joining it took the table's size from the longest pass so far. After a pass over the labels alone, that was the labels', so nothing was sent.
Seconds for 10 million records on 8 busy cores, the last three of five runs:

| join | before | by the table's rough size | and 128 lookups for a named tuple | DuckDB |
|---|--:|--:|--:|--:|
| 500,000 accounts, at the leading key | 0.15-0.36 | 0.13-0.47 | 0.13-0.58 | 0.24-0.34 |
| the same at another key | 0.37-0.50 | 1.8-2.1 | 0.42-0.49 | 0.21-0.30 |
| 50,000 labels | 0.34-0.38 | 0.11-0.12 | 0.11-0.12 | 0.04-0.07 |

Sending half a million named tuples lost badly, since each worker decodes them all. Of the labels' time, about a quarter goes to the two rounds that build the dict.
