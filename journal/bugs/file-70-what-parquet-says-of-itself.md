# Parquet's checksums, Spark's calendar and an index that is only bounds

Independent testers (models) found three ways in which a load changed values. One rule ends them: heed what the file states, and stop where it has two readings.

## Checksums (file-70)

One flipped bit loaded 1284.07 as 1273.83, since Arrow verifies a page's checksum only on request. It is now requested, and exports write checksums. Reading 151 MB took 0.49 to 0.78 s of processor time, against 0.42 to 0.59
(three runs each, in turn, on a busy machine; 18 to 32% more within a pair).

No checksum covers a page's header, and Arrow skips a page whose type it does not know. So the rows that were read are counted against the footer.

## The old calendar (file-73)

Spark before 3.0 (3.1 for INT96), and later ones in their legacy mode, count days by the Julian calendar up to 1582. 1000-01-01 loaded as 1000-01-06, and the placeholder 0001-01-01 was refused as out of range.

| option | why not, or why |
|---|---|
| refuse every early date under the mark | the placeholder is common, and a date has one reading |
| convert times in every zone | up to 1900 that takes old Java's zone rules, which differ from `zoneinfo`'s |
| **convert dates, and times if the file names UTC; refuse the rest** | exact wherever it loads |

A leap day that only the Julian calendar has is refused, not moved. Files of Hive and of a Spark that names no version are refused only for a date before 1582-10-15. An Arrow table keeps its file's marks through any
computation, so its early dates are refused and not converted. Files without marks cost nothing; a marked column costs one minimum, and a conversion of each distinct value if any is early.
The test files are written by Arrow with Spark's marks; none came from Spark itself.

## A named RangeIndex (file-29)

[Earlier fixes](file-29-sorted-tables-that-were-passed-on.md) searched the client's heap for the frame, and compared addresses of buffers, to guess whether a table had been sorted. Three kinds of table, and every Parquet file, still got each other's keys.
Nothing in a sorted table or its file differs from an unsorted one, so all are now refused, and about 100 lines of guessing are gone. That also refuses a right file from `frame.to_parquet()` if its index is a named range.
Trusting files alone was considered, since pandas reads them so, but it leaves the wrong keys. The message names `index=True`, and `pandas.read_parquet` for a file that exists.

A stored index with the name of a column was dropped if it held integers, even other ones than the column's. It is now compared with the column, as a frame's is.

**Tests.** `tests/system/test_parquet.py`, and the tests of indexes in `test_frames.py`. Seventeen cases fail without these changes.
