# A `Flag` dropped unknown bits, and other changes of patch releases

**Found by** an independent tester (a model), from Python 3.11.17, 3.12 and 3.14. Release 0.2 had them too.

**How it showed.** `Risk(t.bits)` with a bit that no member has raised `ValueError` in the client, and dropped the bit in the job. A member with several bits lost them. From 3.11.17, a CSV field with a carriage return was left unquoted,
`::ffff:127.0.0.4` had another text and was no loopback, and a set of networks had another order.

**Cause.** These changed within 3.11, after the cluster's 3.11.2. The client went by the minor version, or did not ask at all.

**Fix.** The client asks its own library about each (`packing/releases.py`), and the cluster follows it before anything is rebuilt. `driver/guard/later_library.cpp` has the later members of `Flag` and `ipaddress`.
The `Flag` was compared with 3.11.17's on 140 values of 70 classes, in seven uses each. A csv writer's rule is in C, so such a field is refused when the job writes it.

**Not chosen.** Refusing these jobs by their words, which would refuse every `lineterminator` and `Flag`. A file in between that adds the quotes would keep a loop that writes CSV from splitting.

**What failed.** Making the members when a job first needs them counted as its own `exec`, and made it sequential. They are now made as the process starts. For the same reason the digest that notices a patched library is taken again after the change.

**Still open.** `dir` of an enum's member, `parse_qs` of bytes that are not ASCII, and the `reverse_pointer` of an IPv4-mapped interface.

**Tests.** `test_flags_*` and `test_an_ipv4_address_that_is_written_as_ipv6_acts_as_here` in `tests/client/test_versions.py`, and `a_flag_with_an_unknown_bit`, `a_set_of_networks` and `csv_*` in `versions.txt`. CI has no later 3.11, so its newer Pythons show them.

**Cost.** From 3.14, writing 300,000 rows of CSV took 575 ms before and 724 ms after (medians of five, on a busy machine). A tiny job with a network took 29 and 27 ms.
