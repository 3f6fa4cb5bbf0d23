# What backups and streams assume of S3 and Kafka

No test runs against Amazon's S3 or Apache Kafka, and a stand-in shares its author's beliefs. So a model that had written none of the code listed its assumptions, and checked each
against the makers' documents. The code is `server/backup/s3_store.cpp`, `cli/backup/` and `server/streams/`, on Debian 12's libcurl 7.88.1 and librdkafka 2.0.2. No code was changed then; the fixes are in
[offsets of another log](bugs/loss-offsets-of-another-log.md) and [archived pages](bugs/loss-backups-on-archived-pages.md).

## What fails

| fault | how it is known | a fix, not tried |
|---|---|---|
| Offsets are kept without the cluster's id, the topic's id or a leader epoch. Records are passed over in silence whenever an offset comes to mean another record | Run: a stream read 5 records from one mock cluster, and `stream change --brokers` named another with 8. The table got only the last 3 of those, and nothing stopped | Keep the cluster's id, and refuse another. Leader epochs need librdkafka 2.1, and topics' ids 2.3 |
| A backup builds on archived pages, since only their sizes are compared | Run: the stand-in answered `InvalidObjectState` for the first backup's pages. The second backup succeeded, and its restore failed | Take a file whose listed `StorageClass` is an archive for missing |
| SCRAM, which is the manual's example, cannot log in to Kafka 4 | Read: K5 and K7 | librdkafka 2.6.1 |
| A listing with status 200 and bad XML is not asked for again | Run: one such reply ended the backup with `Unavailable`. No part of it is trusted, so nothing is lost | Parse within the retries |

## Sources

These were stored copies, of various ages.

| | source |
|---|---|
| S1 | Amazon's API reference, as botocore 1.43.107 ships it: `GetObject`, `PutObject`, `DeleteObject`, `ListObjectsV2`, the error codes and the endpoints |
| S2 | The S3 User Guide, in `awsdocs/amazon-s3-userguide`: `VirtualHosting.md`, the consistency model in `Welcome.md`, `ErrorBestPractices.md`, `upload-objects.md` |
| S3 | The openings of Amazon's "Signature Calculations for the Authorization Header" and "Transitioning objects using Amazon S3 Lifecycle" |
| S4 | botocore's `S3SigV4Auth`, run on 43 gets and puts of real backups. They had a session token, the path `a b+é~&=%*(x)`, and continuation tokens with `+/=`. Every signature was the same |
| K1 | librdkafka 2.0.2: `CONFIGURATION.md`, and the table of KIPs in `INTRODUCTION.md` |
| K2 | Parts of `rdkafka_fetcher.c` and `rdkafka_msgset_reader.c`, of versions later than 2.0.2 |
| K3 | Apache's `TopicConfig.java` |
| K4 | Excerpts of `KafkaConsumer`'s Javadoc on transactions, and of the design page's guarantees for compaction, as other repositories copy them |
| K5 | librdkafka's `CHANGELOG.md` for 2.1.0 to 2.3.0 and 2.5.3 to 2.10.0 |
| K6 | librdkafka's pull request 3428 |
| K7 | Users' reports: kcat's issue 462, Milvus's pull request 52667 |

## S3

| assumption | source | verdict |
|---|---|---|
| Paths and queries are encoded once, and signed in order, with the body's hash | S3, S4 | holds |
| A session token is a signed header. An expired one is not retried | S4, S1 | holds |
| The bucket goes in the host's name, or in the path if it has a dot | S2 | holds. Amazon means to end the path style some day |
| The host ends in `amazonaws.com` | S1 | fails in China and the sovereign and isolated regions, which need `AWS_ENDPOINT_URL_S3` |
| No redirect need be followed | S2, S1 | holds: they come from the global endpoint, which is not used, or the wrong region's |
| A listing ends only at `IsTruncated` false. Pages may be short, and tokens are opaque | S1 | holds |
| Any prefix can be listed | S1 | fails in directory buckets, which also have other endpoints |
| Keys need no `encoding-type` | S1 | holds for the backup's own names. Control characters in the user's path could not be checked |
| Status 200 means success | S1 | holds for get, put and delete; nothing is copied or sent in parts. For listings, see above |
| 5xx but 501, 409, `RequestTimeout`, `IncompleteBody` and `BadDigest` may pass | S1, S2 | holds. `RequestTimeTooSkewed` is final, so each node's clock must be right |
| A failed put may have happened, and can be repeated | S2 | holds: names are random, and a change of the catalog can be applied to its own result |
| `If-Match` and `If-None-Match` give 412, or 409 in a race | S1 | holds. After 409 the old ETag is sent again, and a 412 then leads to a new get |
| `If-Match` on a missing key gives `NoSuchKey` | | could not be checked. 412 is treated alike, and another error fails the command |
| Gets and listings show every finished put and delete. No object is partial | S2, S1 | holds |
| A missing key gives `NoSuchKey` | S1 | holds only with `s3:ListBucket`; otherwise 403. A right that is limited to a prefix could not be checked |
| One put takes a file | S2 | holds: the limit is 5 GB |
| `Content-MD5` satisfies Object Lock | S1 | holds |
| A delete frees the bytes | S1, S2 | fails with versioning, which also keeps a catalog for each heartbeat |
| A listed file of the right size can be read | S1, S3 | **fails** in archives. Files under 128 KB are not moved by default, so digests can stay readable while their pages are not |
| The rights to get, put, list and delete are enough | S1 | fails with SSE-KMS, which needs rights to the key |

## Kafka

| assumption | source | verdict |
|---|---|---|
| Offsets rise, with gaps for compaction, markers and aborted transactions | K4 | holds |
| `read_committed` hides markers and aborted records | K1, K2 | holds |
| An end-of-partition event passes no record that may yet commit | K2 | holds: it comes only when the fetch position is the last stable offset |
| `--from latest` passes no open transaction | K6 | holds: it is the last stable offset too |
| Lag is what could be read | K2 | fails harmlessly: it goes by the high watermark, so it counts open transactions |
| An offset out of range gives an error, and no jump | K1, K2 | holds. A follower that is behind sends the reader back to the leader |
| After a bad checksum the library goes on, so later events must not count | K2 | holds, and they do not |
| A tombstone's payload is null, and an empty value's is not | K2 | holds. The empty value is a bad record |
| Tombstones last for `delete.retention.ms` | K3, K4 | holds. That also bounds the first reading of a topic |
| A truncated partition, or a topic made anew, ends before the stream's offset | K1, K3, K5 | **fails** once it has grown again. 2.0.2 lacks KIP-320, so a live reader cannot tell either |
| Other brokers have the same offsets | the run above | **fails** |
| Asking for metadata makes no topic | K1 | holds |
| An added partition starts at 0 | | could not be checked. If it starts later, the missing offsets are reported |
| A batch larger than `fetch.max.bytes` still comes | K1 | holds up to `receive.message.max.bytes`, 100 MB, which cannot be set |
| `queued.max.messages.kbytes` bounds a whole reader | K1 | could not be checked. For the simple consumer it is said to be for each partition, but these share one queue |
| Asking for a partition's bounds ends in 5 s | K5 | fails before 2.3.0, which began to enforce that timeout |
| TLS checks the certificate and the host's name by default | K1 | holds |
| A client's certificate is sent with its chain | K5 | fails before 2.8.0 for `ssl.certificate.pem` and keystores |
| SCRAM works | K5, K7 | **fails** with Kafka 4: the client's nonce is sent twice |
| Kerberos and OAuth work | K1 | Kerberos needs a ticket that something else renews, and was not run. OAuth's properties are not allowed |
