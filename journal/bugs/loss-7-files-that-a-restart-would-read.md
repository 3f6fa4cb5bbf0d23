# The scrub did not look at the files that a restart would read

Found by independent testers (models).

## How it showed

Segments were removed, or the manifest was damaged, under each running node in turn. Nothing noticed, `status` counted three copies, and a restart lost the
table. A node that started with a bad manifest deleted its intact segments at once.

## Cause

The scrub checked a mapping, which outlives its file, and nothing read the manifest after the start. The start took every file that the manifest did not name for garbage.

## Fix

- The scrub compares each file with its checked mapping, and writes back what differs. That needs no peer, so it saves a cluster of one too.
- Every 10 s a node compares the sizes of its segment files and of `commit-log`, and its manifest's checksum. The log's files are rewritten once for each scrub.
- Files that a start cannot use are *remnants*. The manifest lists them, and they go only when the node has their keys again. A replica that lacks a file
  is tried again at each start, and the parts of loads are taken back without a manifest.

The same mistake was in the intake files: one bad header hid all later chunks, and the file was then removed. The reader now looks for the next header.
Nothing checked them under a running node either; the scrub now does, and their lost chunks are copied again.

## Tests

`tests/ingest/scrub_test.cpp` and `tests/system/test_vanished_files.py`.

## Cost

The scrub reads each byte twice, the second time from the page cache. A node that lost its manifest needs room for both copies of a range until the new one
is whole. The scrub sees what the kernel reads, so damage under a page that stays cached shows only once that page has been evicted.
