# Sending a function to the cluster

**Problem.** The analyst passes a function object. The cluster must get source, since it analyses the
code and takes no pickles, and errors and `explain` must show the analyst's own line numbers.

## Options

These were reasoned about, and the last was built.

- *Send the whole file.* A script's top level connects to the cluster and opens files, and a notebook
  has no file.
- *Send the top-level statements that the function depends on.* Then `LIMIT = float(sys.argv[1])` is run
  again in the cluster, and a constant that a later cell changed has its old value: a silently
  different answer from the local run.
- *Send definitions as source and everything else by its present value.* Defaults of arguments and
  plain class attributes are values too.

## What that forced

- A nested function is moved to the top level with its body's indentation unchanged, which Python
  allows, so that multi-line strings and line numbers stay as they were. Its enclosing variables become
  globals. Two closures of one factory would then share them, so the second gets a module to itself.
- Source is read when the job is sent, not when it was imported. If the file was edited in between, the
  cluster would run code that the analyst has never run. The client compiles the file, compares the
  bytecode with the function's, and asks for a reload if they differ.
- `from random import random` is a method of a hidden generator. Sent by value it would carry the
  client's seed, and the job would pass as deterministic. It is sent as an import, and refused.
- An object that is reached twice must stay one object. Packing runs once to find such objects, and again
  only if there are any.

Packing `riskiest` with its helper takes about 0.1 ms once its file has been parsed.

The later [rebuild and compare](rebuild-and-compare.md) replaced running classes and decorators again.

## Fail-over

A paused node accepts a connection and says nothing, just as a slow one does. Each attempt gets a share
of the timeout that starts at 0.6 s and doubles, and the node is told its share, so that a live one
answers with the cause before the client leaves.

The first version told a job's node the whole timeout, but waited only for the share. With two of three
nodes paused, the client kept leaving the live one before it could say that the log had no leader, and
the final error blamed a paused node. A system test caught that. Jobs now send `start_timeout` as well.

## The rules in full, as of 0.6

### What is sent

The function may come from a module, a script, a notebook or the prompt, and may be a lambda, a closure or a
`functools.partial`. The client follows the names that it uses:

| a name for | is sent as |
|---|---|
| a function of your own, in any module | its source, on its own line numbers, with the defaults and attributes that it has now. Nothing else in that module runs, and no decorator of yours runs again |
| a class of your own | its bases, fields, methods and attributes as they are now. Its subclasses come too if the job asks for `__subclasses__` |
| part of the standard library | an import. Your Decimal context, `csv` settings, `available_timezones()`, warning filters and loggers' levels come along. So do a changed `sys.set_int_max_str_digits` and a filter that makes warnings errors, with which every job runs as plain Python |
| any other value, and each parameter | an expression for the value that it has now. An object reached twice stays one object, and a view stays attached to what it views |
| another package, such as NumPy | an import, and its values as pickles, if the cluster has your environment. Otherwise the job is `Refused`, except that NumPy's and pandas' scalars become plain ones |

The cluster compares the objects that it has rebuilt with a description of yours. If they differ, the job is
`Refused`, and the message names the object. These are refused too:

- any change to the standard library that the job can reach, directly or through other modules: a global, private or not, a class's
  attribute, a default or a registration. The client compares these with a fresh interpreter, which it starts for the first job that needs it
  and keeps. Caches, streams, hooks and the like may differ (`packing/survey.py` has the list);
- a question about the locale, and a locale other than C if the job formats by it;
- a codec or error handler of your own if the job encodes or decodes, and a `copyreg` function if it copies;
- a job that logs, if a logger has a handler or filter of your own class, or one that the job could look at;
- a look at the class of a library function that the cluster guards, such as `type(warnings.simplefilter)`, or at the library's docstrings from a newer Python without its environment;
- an `lru_cache` that holds a result which its function no longer gives, and `cache_info()` of a cache that has been used;
- weak containers, and a set or dict with a key whose hash has changed;
- an object that keeps its hash, if it is a key, is hashed, or is in a package's value or a result. That is unless the other side can work the hash out again, from the other attributes or by a constructor without effects;
- an object together with a part that cannot be attached to it again, such as a class and its `vars`, or a cache and a list that it holds;
- a search of `globals()` or `sys.modules`. `eval`, `globals()[name]`, a pandas query and a formula find the globals that the job's strings name, and likewise the members of your modules. A package finds one of over 16 MiB only after an `@`, and if no local has its name. Reading any other is refused.

Changes that a job makes to these values stay in the cluster. The client raises `InvalidInput` for a
value that holds itself, and for a function whose file was edited after it was imported. Source typed at
the plain prompt is found in readline's history. A program on standard input keeps none: pass `chunkwise.Source(text, "function_name")` in
place of the function.

### What comes back

Results keep their types, float bits and dict order, and a set keeps its order if its members hash alike in every process, as numbers do. They may hold the built-in types, those of
`calendar`, `collections`, `datetime`, `decimal`, `fractions`, `array`, `uuid`, `zoneinfo` and `ipaddress`, paths, compiled patterns, exceptions, arrays and frames, and objects of your own classes.
One table lists the types (`packing/support/rows.py`). Anything else is `Refused`, because a result is a pickle and the client calls nothing that is not listed. So is a dict or set that would have fewer entries here.

| value | comes back |
|---|---|
| a record | as a `chunkwise.Record`, which is what `scan` gives |
| any object | with all its attributes and slots. Its class's `__new__`, `__setitem__` and properties do not run. Its `__getstate__` or `__reduce__` does only if an attribute cannot come back, or it keeps its hash or is found in a registry |
| an object that you sent, and that is equal only to itself, or a time zone | as that very object, unless the job has changed it, or you have since. So do the lists, dicts and the like that it holds |
| an exception | with its cause, context and notes, and the lines of its traceback |
| a function or class that is defined inside the job | made again from your own code, with the job's variables. Its annotations are left out. A local `Enum` is refused |
| a view of a dict | with its dict, unless that takes over 1 MiB |

A local function is not made again if it is in a `Source`, if a variable of its own cannot come back or takes over 16 MiB, if it draws from `random`, or if it reads globals and the job has changed any, or has one that could hide a change, such as an iterator or an array. It then refuses the result, unless it is a method or takes no arguments,
as a `defaultdict`'s factory does. Those raise `Refused` when they are called, as do the local functions of a result that is picked up without its job. A factory that always gives the same still does so. Any other part that could not come back, such as a lock that `__getstate__` leaves out, raises `Refused` when it is used.
Nor is a local function that computes made again if the job has left the Decimal context changed. Use `localcontext()` in the job.

Without your environment, a traceback that a job logs has the marks of Python 3.11.
A job's own exception is raised again with its type, its message and traceback frames for your lines, and the `record` that its loop had reached.

### The client's retries

Requests go to the nodes in turn. A client that connected by address asks for new ones every five seconds while it is in use.
Above eight nodes, a client keeps to as many as it has requests at once.
A request that fails, or gets no answer, goes to the next node until its
timeout, and the node is tried last for five seconds, or up to 80 if it keeps using up attempts' time. The first attempt gets 0.6 s, plus 0.1 s for
each megabyte sent; each attempt that is slow doubles that. A retry names the node that gave no
answer, so that the next one does not wait for it too. Once two nodes have said that a write was still crossing a slow link, the next gets all the time that is left.
A node of another cluster that has taken one of the addresses is passed over, and is sent no write or job.

### Parameters on the command line

Quotes, brackets and `None` make a Python literal: `--param "account='1042'"`. A bare word gets the type that the function declares, has as its default,
or uses it as, through its variables, collections, objects and other functions. That may be `str`, `int`, `float`, `bool`, `Decimal`, or a `datetime` with an offset. Any number will do for an `int`. Another word that is not of that type is refused,
and so is one for a declared `date`, `time`, `timedelta`, `UUID`, IP address or plain enum: convert it in the function.

With no such sign, the word is a Python literal if it parses as one, and otherwise text. The job is refused if that guess might miss: for a number that is looked for among
texts, or has the name of a `str` column, for a fraction that may be compared with decimals, for a date among what may be times, and for words such as `01`, `1,000` and `false`.
Where only the data can tell, as in `json.loads(t.doc)["n"] == p`, a number stays one unless it meets a text that spells it or serves as a key, and then the job is refused. Such a loop is not parallel until you declare the parameter.
