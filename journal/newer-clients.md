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
