# A record in a job was no dict

Found in the project's own documents, and shown by an independent tester (a model). A job that worked on `list(table.scan())` counted 0 for 500 with `match`, `isinstance` or `t.get` inside `try`,
and `json.dumps` wrote a record's `repr`. A record had only subscripts and `keys`.

It now has a dict's reading methods and operators, its text, and the flag that `match` asks for. Its `__class__` is `dict`, which `isinstance` accepts, and json's encoder is given its fields.
A piece leaves such a use to the driver, so those loops are right but not parallel. A change to a record is refused, as an exception could be caught.

Starting the job again on real dicts was considered. It needs the same hooks to notice the use, and then reads every column of every record, even for a use in a rare branch.

Test: `tests/client/test_record_uses.py`, with over 40 uses in three kinds of loop. Jobs that use attributes and subscripts pay nothing.

## A second table's records

They are named tuples, as documented, and programs unpack them, while a local run gets `scan`'s dicts. They now also act as those wherever a tuple would raise or say no:
a subscript by name, a dict's methods, `in` with a column's name, `isinstance`, `match`, `==` with a dict, their text and their JSON. A job that changes one, or is sent scanned records of that table, which hash otherwise,
starts again as plain Python on a list of real dicts.

That is all in the slots of the class (`cpython/second_records.h`). Methods in its source were only reasoned about: a class with any makes the splitter lose track of its objects, in every job.
A piece leaves a subscript by name or a method to the driver, so such loops are right but not parallel. Native code took `in`, `==`, `isinstance` and `Counter(a)` as a tuple's, and now asks the class.

**Still open.** Going through one gives its values, `in` finds them too, it is a tuple for `isinstance`, and it hashes as one. `list(a)` cannot give both the values, which programs of the release rely on, and the names.

Test: `tests/system/test_second_records.py`. Jobs that use attributes pay nothing in pieces, and two comparisons of names for each that the driver reads.
