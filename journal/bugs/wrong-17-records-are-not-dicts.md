# A record in a job was no dict

Found in the project's own documents, and shown by an independent tester (a model). A job that worked on `list(table.scan())` counted 0 for 500 with `match`, `isinstance` or `t.get` inside `try`,
and `json.dumps` wrote a record's `repr`. A record had only subscripts and `keys`.

It now has a dict's reading methods and operators, its text, and the flag that `match` asks for. Its `__class__` is `dict`, which `isinstance` accepts, and json's encoder is given its fields.
A piece leaves such a use to the driver, so those loops are right but not parallel. A change to a record is refused, as an exception could be caught.

Starting the job again on real dicts was considered. It needs the same hooks to notice the use, and then reads every column of every record, even for a use in a rare branch.

Test: `tests/client/test_record_uses.py`, with over 40 uses in three kinds of loop. Jobs that use attributes and subscripts pay nothing.

## A second table's records

They are named tuples, as documented, and programs unpack them, while a local run gets `scan`'s dicts. The first fix let them act as dicts wherever a tuple would raise or say no.
That left a mixture: `[a[name] for name in a]` went through the values, and a set of them did not find an equal record of the job's table.

Now a use that only a dict allows shows which kind the job is written for, and it starts again on a list of real dicts, in which every use agrees. Those uses are a subscript that no tuple takes, a dict's methods, `|`, a change,
`in` with a column's name, `==` with an equal dict, hashing the records of two tables that have the same columns, and being sent scanned records of that table.
`isinstance`, `match`, their text and their JSON show nothing of the kind, as programs that unpack them do those too, so for those they pose as dicts.

That is all in the slots of the class (`cpython/second_records.h`). Methods in its source were only reasoned about: a class with any makes the splitter lose track of its objects, in every job.

**Still open, and no fix is possible.** In a job with no such use, going through a record gives its values, `in` finds them, and it is a tuple for `isinstance`. The release promises `[1, "cd"]` for `list(a)`, and a run on `scan`'s dicts gives
`["id", "home"]`. One program cannot get both, and a refusal would end programs such as `writer.writerow(a)`.
Taking a job that subscripts the first table's records for one that wants dicts was only reasoned about: the release ran such jobs on named tuples too, so it would be a guess.

Test: `tests/system/test_second_records.py`.

**Cost.** Jobs that use attributes pay nothing in pieces, and two comparisons of names for each that the driver reads. A job that uses the records as dicts, which raised in the release, runs twice up to that use and holds the table in the driver. Its other loops are still passes.
