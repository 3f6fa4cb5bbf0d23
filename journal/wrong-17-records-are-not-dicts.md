# A record in a job was no dict

Found in the project's own documents, and shown by an independent tester (a model). A job that worked on `list(table.scan())` counted 0 for 500 with `match`, `isinstance` or `t.get` inside `try`,
and `json.dumps` wrote a record's `repr`. A record had only subscripts and `keys`.

It now has a dict's reading methods and operators, its text, and the flag that `match` asks for. Its `__class__` is `dict`, which `isinstance` accepts, and json's encoder is given its fields.
A piece leaves such a use to the driver, so those loops are right but not parallel. A change to a record is refused, as an exception could be caught.

Starting the job again on real dicts was considered. It needs the same hooks to notice the use, and then reads every column of every record, even for a use in a rare branch.

**Still open.** A second table's records are named tuples, as documented, and programs unpack them. They cannot also be dicts.

Test: `tests/client/test_record_uses.py`, with 30 uses in three kinds of loop. Jobs that use attributes and subscripts pay nothing.
