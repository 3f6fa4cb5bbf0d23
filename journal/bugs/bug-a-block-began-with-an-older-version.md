# A segment's block could begin with an older version

Found by the fuzzer of segments, after several minutes. Release 0.2 has the same code.

**How it showed.** A scan read the epoch of the row before a block's first.

**Cause.** A row that is marked as an older version is compared with the row before it. No writer of any release begins a block so, and only a faulty node could give such a block a right checksum.

**Fix.** `Segment::verify` refuses it. **Test.** `Segment.ABlockThatBeginsWithAnOlderVersionIsDamaged`, which fails without the fix. **Cost.** One mark is read for each block that is verified.
