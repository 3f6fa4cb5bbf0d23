# Saved keys that differed became one

**Found by** independent testers (models).

**How it showed.** `save` reported 24 entries and stored 23, for a dict of local hours on the night that the clocks go forward. So it did for dates beside
datetimes, and for dataclasses with `eq=False`.

**Cause.** The check for repeated keys was skipped for a dict's keys and a set's items, as they are distinct in Python. But storing turns times into UTC, and an
object into its fields.

**Fix.** The check is skipped only if every key is a plain value that is stored as it is, or an exact tuple of two or more of them. Checking all keys was not
chosen: it compares 64-bit hashes, so it would now and then refuse a sound result of billions of entries.

**Test.** `tests/system/test_saved_keys.py`, with seven kinds of key in dicts and sets.

**Cost.** Eight bytes and a hash for each entry whose key is not plain.
