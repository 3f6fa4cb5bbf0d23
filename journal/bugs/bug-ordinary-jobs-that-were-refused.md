# Ordinary jobs that the client refused

**Found by** independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| A module's class under `@total_ordering` was refused with a `NameError`, if the decorator had been imported by name. Release 0.2 did so too | the packer used the module's name for the decorator, which it binds only if the class's text needs it, and the decorator is cut from that text | it is reached through `functools`, as `dataclass` is |
| From Python 3.12 on, a job with an `OrderedDict` and any f-string was refused. That came with the fix to wrong-20 | the class's text changed in 3.12, and the check saw only the job's words | the cluster writes the text as the client's Python does (`versioned_ordered_dict.cpp`), so nothing is refused |
| A `ca_file` that is missing, or no certificate, raised a bare `OSError` | nothing caught it | `InvalidInput` names the file |

**Tests.** `ordered_by_an_imported_decorator` in `tests/client/state.txt`, the cases `ordered_dict*` in `versions.txt`, and
`test_a_ca_file_that_is_no_certificate_is_named`.
