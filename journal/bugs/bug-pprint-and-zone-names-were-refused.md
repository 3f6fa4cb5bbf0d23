# `pprint` and the names of zones were refused

Found by independent testers (models). Both ran in 0.2, and no release refused them.

- From Python 3.12, `pprint` was on no list of what agrees. Its source differs only in imports, and the probes find no difference, so it is accepted.
- `zoneinfo.available_timezones()` opens every zone's file, `localtime` too, which was taken for a look at the machine. And its answer is a machine's own: two Pythons here list different names.
  A client now sends its list with a job that names the function, and a job without a Python client gets the node's. Opening a listed zone that the cluster lacks is refused.

Tests: `pretty_printing` and `names_of_zones` in `tests/client/versions.txt`, and `tests/system/test_command_values.py`. Only such a job pays: the client opens about 600 files.
