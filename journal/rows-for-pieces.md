# Pieces take only what has a row

## The problem

Of 99 odd values, 13 changed between the driver and pieces, and 11 of those went through pickle. That border trusted a class by the start of its module's name, and then called whatever `__reduce__` it had.
Each fix had added a case to a list of losses. That list said what was known to be wrong, so anything unknown passed.

## Options

| option | what it gave |
|---|---|
| pickle, load again and compare | it doubles the cost of each kept value, and the comparison needs the same knowledge of each class. Not built |
| the recipes that results use, for every value | they are for a client that may trust no pickle, and check all their data. They also carry pandas' record of who shares a block, so a kept frame would stay shared with one that has died in its piece. Not built |
| a row for each class, which says whether its own pickle is whole | chosen |

A census of the classes with pickling hooks, under NumPy 1.24 to 2.5 and pandas 1.5 to 3.0, gave the rows of `package_rows.py`. Most say that the class's own pickle is whole, and name its attributes. The others have a recipe.
A class that is written in Python and has no hooks needs none, as it is its attributes. Classes that a package makes to one pattern share a row: dtypes, offsets, zones, distributions and estimators.

An object with an attribute that its row does not name keeps its loop in the driver. The table could carry that attribute, but the analysis takes a package's value for one that never changes, and a list there could.

The list of packages stays, with one job: it says whose code pieces may run. A model that draws numbers travels faithfully, and must still not score in pieces.

`to_value` keeps its encoders of the library's types, as native code reads their forms. Each is used only if the table has the type, and the object holds no more.

## What it costs

Of 165 fitted models and similar objects, which include each estimator of the listed modules that could be fitted on plain data, the same 161 are accepted as before.

Microseconds of processor time to pickle and load one value, under Python 3.13 with pandas 3. Each is the least of five runs on a busy machine, where runs differed by up to twice.

| value | before | after |
|---|--:|--:|
| array of two floats | 24 | 15 |
| `datetime64` | 23 | 12 |
| `Period` | 19 | 13 |
| `Timestamp` | 8.6 | 9.0 |
| `Timestamp` in a zone | 39 | 50 |
| series of two | 169 | 115 |
| frame of two columns | 411 | 367 |

The gain is from working out once for each class what was asked of each object. A time in a zone is made again and compared, as only that shows whether its fold or its hour would change.
Cutting that check to three fields left it at 1.4 times the old cost.

A large `predict` now sends its rows by the table too. To cut and load 400,000 rows of ten floats took 14 ms before and 12 to 14 after for an array, and 22 and 27 ms for a frame. Whole jobs were not timed.

## Wrong guesses

- That a dtype's own pickle is whole. It gives a copy of what NumPy has only once, and NumPy 1 adds empty metadata to that of times.
- That pandas' managers have the same attributes in each version. Those of 1.5 have `refs` and `parent`, and every series stayed in the driver until the row named them. That is how a new version will fail: slower, and right.
- That a series holds no more after it has been read. Before pandas 3, `.str` and `.dt` stay among its attributes, and such loops stopped splitting. A comparison of the modes of 41 jobs, before and after, showed it.
- That a job could report an array's `flags` for the test. Reading them starts it again without split loops, and the test would have shown nothing.
- The table's cache of types lies in a module, and a driver is reused only if no module has changed. So the loaded types are looked up when the interpreter starts.
