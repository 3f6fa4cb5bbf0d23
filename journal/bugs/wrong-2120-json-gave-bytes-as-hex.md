# wrong-2120: A job's JSON gave bytes as hex

**Found by** an independent tester (a model).

**How it showed.** Every way in reads base64, and hex is valid base64. So a job's records loaded as other bytes, and deleting the keys that it had found deleted nothing.

**Cause.** The driver's JSON was written apart from that of records.

**Fix.** Bytes, byte arrays and keys of bytes are base64.

**Tests.** `test_json_has_the_whole_value_or_names_its_type`.
