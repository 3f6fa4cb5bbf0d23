# hole-742: An audit event that was longer than its table's share was dropped whole

A model suspected it from the code, and it repeated. A user padded a job on a chosen table with long names of parameters, or values that double when escaped, and flooded other tables. No trace of that job stayed.

**Cause.** [Each table has a share](hole-554-audit-accounts-crowded.md) of a full record, but a share could only keep whole lines.

**Fix.** Such a line on another's table is shortened. It keeps its user, time, id, source and all its tables, and 300 bytes of each long text.
A limit on names would have left the values, which are promised whole up to 16 KiB.

**Cost.** While another node has the whole line, a listing may show the event twice. A share that is smaller than even the shortened line still keeps nothing. That is about 1 KB, or 10 KB with 33 tables of the longest names.

**Test.** `test_an_event_that_is_longer_than_its_share_is_shortened`.
