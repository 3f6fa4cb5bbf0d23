# Odd fractions of a second, and base64's padding

**Found by** a developer (a model), comparing 3.11 with 3.12 and 3.14 on 900,000 mutated times and all short texts of base64.

**How it showed.** From 3.14, `fromisoformat` read `10:30:00:123`, which that Python rejects, and a few fractions of an offset otherwise than it does. From 3.12, `b64decode("AAAA=", validate=True)` was answered where the client raises an error.
A `fromisoformat` that the job had only in a value, as in a list of readers, was not watched at all.

**Cause.** The watch looked only at texts with a point or a comma, and its pattern let the date swallow the time. Nobody knew of the padding. The words that turn a watch on were not sought among the values.

**Fix.** Each is refused when the job meets it (`driver/guard/client_python.cpp`), and the values' text is searched too.

**What failed.** Watching every job of a 3.14 client added 6 ms to each, for compiling the patterns. A pattern for the third colon doubled the time of a loop of `fromisoformat`.

**Still open.** A `fromisoformat` whose name the job puts together as it runs is not watched.

**Tests.** `a_fraction_after_a_colon`, `base64_with_too_much_padding` and `the_hour_24_through_a_value` in `tests/client/versions.txt`.

**Cost.** A million calls of `fromisoformat` from 3.14 took 263 ms before and 234 ms after. Each `b64decode` of a newer client pays for one more call and, from 3.13, a pattern; that was not timed.
