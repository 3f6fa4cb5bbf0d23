# Newer clients: accept what has been shown to agree

## The problem

The cluster runs 3.11, and the client refused a list of known differences. Whatever nobody had listed gave 3.11's answer in silence:
3.13's dataclass `==` on a NaN, all of a `Source`, and most wording of errors.

## Options

| option | verdict |
|---|---|
| Lengthen the list | only reasoned about. The next difference is silent again |
| Run the client's Python in the cluster | [tried before](rebuild-and-compare.md#a-cluster-on-a-newer-python); the models and native code follow 3.11 |
| Accept a library function if its source is the same in both | compared for 40 modules. It says nothing of C, and flags harmless rewrites: most of `fractions` and `ipaddress` |
| Check a caught error's text as the job runs | only reasoned about. It would accept more, but puts a call that pieces cannot make into the handler |
| **List what agrees, and test the list on the real interpreters** | chosen |

`tests/client/test_agreement.py` calls each listed function, and each method of about 50 objects, with about 100 values, singly and in drawn pairs and
triples. For each call that differs it writes the jobs that could see the difference (return it, catch it, read its text), and asks the real checks to refuse
them. So methods need no list: a new or changed one fails the test. Decorators and the like cannot be probed so, and must be named in a case written by hand.
A few calls with arguments of the wrong type do differ and are excused by name there, such as `bisect` on a set.

## What the probes found that the list lacked

- `calendar.monthrange` gives an enum; `ip_address("::ffff:1.2.3.4")` prints otherwise; `b64decode` reads past padding otherwise.
- 3.11 raises where later ones do not: `splitlines(None)`, `strptime` with `%e`, `SimpleNamespace({...})`, `fromisoformat` with 24:00.
  Hence the rule for errors that end a job: one whose text is not listed becomes a refusal, which covers this whole kind.
- `randrange(1e3)` goes the other way, and raises only in later ones. Packing catches only a literal float or a division.
- From 3.14 the names in an inner class's annotations load by another instruction. They were not sent, and the job got a false `NameError`.

An independent hunt found what the probes could not, as they pass no keywords, subclasses or long lists: `csv`'s `lineterminator`, `sum` with a subclass of
float, and 3.13's other order when a NaN is sorted. The last depends on the data, so only the cluster could catch all of it.

## A dataclass's `==`

It is matched, since refusing dataclasses would refuse everyday jobs. My first guess was that the driver alone needed the rule, as pieces leave two NaNs
that meet to it. A test counted 200 equal pairs for 196. A tuple finds a shared NaN by identity without asking, so workers need the rule too. That still gave 200:
`Reading(x) == Reading(x)` had been merged into one object, which equals itself. Such objects are now made twice where NaNs may meet.

## Cost

Of the 206 wide jobs and 600 unseen ones, each of 3.12, 3.13 and 3.14 refuses one, as before: it uses `statistics.linear_regression`. The unseen ones were packed
both as functions and as a `Source`. I saw which library names these jobs use before I wrote the list, so new jobs may be refused more often.

## The rules in full, as of 0.6

A cluster without an environment of your release runs Python 3.11. From 3.12 to 3.14, a job then gets your own Python's answer or is `Refused` by name. That holds for
a `Source` too. `sum`, `Counter.total()`, sorting, a dataclass's `==`, and the text of an `OrderedDict` or an `Optional`, `textwrap`, `tee`, the error of `_replace` and the time of a UUID are as yours. A later release is refused until it has been compared.

| refused | for example |
|---|---|
| a library name or special attribute that has not been shown to agree (`packing/agreed.py` lists those that have) | `statistics.correlation`, `cmath`, `__code__`; a standard module passed around as a value |
| a use that is known to differ (`packing/changes.py`) | `%:z`; the weekday from `calendar.monthrange`, unless it is only used as a number; case, class, pattern or `repr` on a character newer than Unicode 14 |
| data that brings out a difference, when the job meets it | `%Y` before the year 1000; a float as a bound of `randint`; a fraction of a minute or the hour 24 in `fromisoformat`; base64 that goes on after its padding; `hypot` or `dist` under 1e-305; `parse_qs` of bytes beyond ASCII; `idna` of a capital that Unicode 3.2 does not fold; a `%:z` or `\B` from a table |
| computed code, and a computed name or format that may reach a difference | `eval(t.rule)`, `getattr(statistics, t.name)`. `eval` of a parameter and `getattr(t, column)` are fine |
| catching an error that only 3.11 may raise | `statistics.quantiles` under `except ValueError`, from 3.13; a less common call or keyword under a handler of `TypeError`, `ValueError` or `AttributeError`, such as `struct.pack` (`packing/catching.py` lists those that are fine) |
| reading the text of a caught error that may be worded otherwise | `str(error)` after `date(y, m, d)`. Your own error classes are fine, and so are `int`, `float` and `Decimal` |

An error that ends the job arrives in your Python's words if the job raised it itself, or if its wording is known. Otherwise it is
`Refused`, with the cluster's error in the message and as its `__cause__`.

Patch releases, those of 3.11 too, are compared by their answers (`packing/releases.py`). If yours has other security fixes than the cluster's, it refuses
`parseaddr`, `HTMLParser`, `urljoin`, `dir` of an enum's member, a possessive count on a group in a pattern and the like, and `is_private` or `is_global` of an address in a range that was moved, such as 192.0.0.0/24.
It also refuses a field with a line break that is not in a `csv.writer`'s `lineterminator`, unless both would quote it. A `Flag`, the hash of an IP network, and
an IPv4 address that is written as IPv6 act as yours do, but an `ip_interface` of such an address is refused.
These lists come from comparing releases, and cannot be shown to be whole. Only a client on Python 3.11.2 has the cluster's very library.
Before 3.14, an inner function's annotation that names something undefined is refused, in place of its `NameError`.
`./dev clients` compares each version with the cluster's.

`chunkwise run` has no Python of its own, so its answer is that of the cluster's 3.11. The same goes for an HTTP request without `python_minor`.
