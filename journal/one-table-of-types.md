# One table of types at every border

**Problem.** An independent tester (a model) took 99 odd values through four paths: as a parameter, to pieces, from pieces and as a result. 33 changed on one of them with no error, and 21 of those as results. Fourteen encoders each decided what may travel,
and most ended in the object's own `__reduce__`, which promises a copy and not the same value. Each earlier fix had added one more special case to one encoder.

**Rule.** A value crosses if its exact type has a row in `packing/support/rows.py`, or its class is written in Python over a base that has one. A row gives a recipe, names the attributes that the recipe covers, and says whether a result may name the type.
The client's list of what it may call is now that column of the table.

## What to do with what a row does not name

| option | outcome |
|---|---|
| refuse it, as the review proposed | sound, but an attribute on a `Counter` or a network would refuse a job whose answer is in reach |
| carry it beside the recipe, and set it past any property or `__setattr__` | **chosen.** It is one generic step (`recipe_of`), so a row cannot forget it |

## A class's own `__getstate__` or `__reduce__`

Such hooks say what a copy needs, and a job's answer is not a copy: a cache that `__setstate__` empties is full in CPython. To refuse these classes would refuse ordinary jobs, and to ignore their hooks would refuse those that leave out a lock.
So the driver first asks whether every attribute can cross (`Returner._crosses`). If so, no hook runs. If not, or if the object keeps its hash, its own recipe runs and the attributes that can cross are put back over the result.
An object that its recipe finds again, as in a registry, keeps that recipe. Parameters stay as they were: the cluster compares what it has rebuilt with the client's object, and refuses a difference.
Inside a package's value nothing compares, so there the client chooses as the driver does.

## A package's class with no row

Rows cannot be written for every package that an environment may hold, and a parameter of such a class works today. So it still goes by its own pickle, which is the one place where that is trusted.
The client tries the recipe if it leaves out an attribute, and sends the public ones that the trial lacks beside it. A private list of readings that `__reduce__` left out still came empty, which was a wrong answer.
So whatever the trial lacks or has otherwise now goes too, if all of that is plain data. Beside a handle or a kept hash it does not: a flag that says "opened" would then be a lie.
State in C that such a recipe loses is not seen. Pieces and results take no such value.

## Functions and classes that the job makes

A local function came back as the constant that one call gave, and a local dataclass without its methods, so `bool(x)` could flip.

| option | outcome |
|---|---|
| refuse every local function, and every local class with a special method | refuses `defaultdict(lambda: Stats())` and a dataclass with `__lt__` or `__repr__`, which work |
| send the code back | the client would run code that a node chose |
| name the function by its place in one that the client sent, and send its variables | **chosen.** The client runs only its own code, and gets CPython's value |

That is done only if the function's variables can cross, and it reads no global or the job has left its modules as they were. Otherwise a factory that takes no arguments and gives two equal, unshared values is that constant.
A method or a factory that is neither raises `Refused` when it is used, and any other function refuses the result. A `Source` has no code in the client, so its methods are of that last kind.

Parts that nobody asked for must not make a result large: a method's variables, an error's cause, the object of an `AttributeError`. Each has 16 MiB, and never fetches a held collection. The dict behind a view has 1 MiB, since `d.keys()` is often returned to avoid the values.

## Wrong guesses

- A function's first line seemed enough to name it. The driver gives lambdas that share a line false ones, and compiles a comprehension twice. They are now numbered by where their text ends.
- `is_generated` seemed the right test for hooks that lose nothing. It also passes the `__reduce_ex__` of `Enum` and of `Counter`, as it goes by their module. A differential test of enums caught that.
- A stand-in that raises as it is looked up seemed right for every member. Python clears such an error for `__repr__` and the comparisons, and uses the default. So a method's stand-in raises only when it is called.
- A reference count of 2 seemed to show that nothing else holds an object's `__dict__`. In the driver a guard around `sys.getrefcount` adds its own, so every object took the slow way, and a chain of 200 was too deep. The count is now measured on a probe.
- The function around a local one was first pickled by its name, so a result with any local method could not be picked up without its job. It is now only looked up, and the method refuses its use if it is absent.
- An independent tester (a model) compared 450 ordinary pairs of a value and a path with the last release. A constant factory had become a function of the client's own, which refused arguments but could not come back from the next job. It is a `partial` of `deepcopy` again.
  The items of a dict were refused for its factory, and a frozen local dataclass with slots could not be copied.
- A plain `object()` has a row, so it skipped the question whether it is the client's own, and came back as a copy.

## What it replaced

`returnable.py`; in the driver `faithful_recipe`, `subclass_recipe`, `view_recipe`, `factory_recipe` and all of `local_classes.cpp`; the client's special way to call an exception's class; and the writers' cases for views, scoped addresses, class methods and NumPy's generators.
`ValuePickler` and `pickle_plain` stay as faster ways for the same rows, and ask the table which classes they may write.

## Cost

Seconds for a whole job on one node with two workers, the best and the worst of three runs. The machine was busy, so only large differences count. The later build ran twice.

| result | before | after |
|---|--:|--:|
| 500,000 held records | 0.62-0.97 | 0.59-1.11 |
| 300,000 records in the driver | 0.80-1.09 | 0.84-0.95 |
| a held dict of 500,000 floats | 0.11-0.13 | 0.10-0.17 |
| 300,000 pairs of a Decimal and a date, by CPython's pickler | 2.1-2.9 | 1.6-2.1 |
| 200,000 Counters | 2.5-2.7 | 2.0-2.7 |
| 200,000 objects of a sent dataclass, each with a deque | 2.7-4.5 | 2.1-3.1 |
| 200,000 objects of a local dataclass, each with a set | 5.0-5.4 | 1.6-2.5 |
| 20,000 inner `defaultdict`s, each with a lambda | 0.55-0.74 | 0.51-1.12 |
| a view of 500,000 values | 0.22-0.25 | 0.21-0.23 |
| 300,000 different NaNs, by CPython's pickler | 0.05-0.09 | 0.9-1.7 |
| 50,000 caught errors | 0.27-0.33 | 1.2-2.3 |

The reducer is now Python and was C++, yet it is no slower: it decides once for each type what the old one asked of every object. Objects with their own `__getstate__` took nearly three times as long in a tester's run, as each attribute is looked through first. Errors cost more, as they now bring their fields and frames.
So do NaNs that neither fast writer takes: each is named, so that one which is met twice stays one key. A recipe for each took 1.9 s, and its bits as a persistent id half of that.

## Test

`tests/client/test_rows.py` takes a value of each row through all four paths, and compares what `looks.py` sees: types, attributes, items and calls, and never a pickle.
