// Shows that fetched records go on from those that a stream has taken, by reading them again.
//
// A log may be truncated or made anew, and grow again, between any two fetches, and librdkafka does
// not say where a fetch began. But a log loses only its end. So if a record is still there after
// the next one was fetched, that one came from a log with the same past. Every call blocks, and is
// for one thread at a time.
#pragma once

#include "io/task.h"
#include "server/streams/kafka_consumer.h"

namespace chunkwise {

// The anchor of a partition whose earlier records are all gone, and accounted for.
inline RecordFingerprint nothing_before(int64_t offset) {
  return {offset};
}

class KafkaVerifier {
 public:
  // What has been fetched of a partition.
  struct Claim {
    std::optional<RecordFingerprint> anchor;  // The last record before `offsets`.
    OffsetSpan offsets;
    std::vector<RecordFingerprint> records;
    bool checks_past = true;  // Otherwise it only shows that the broker serves these offsets.
  };

  struct Verdict {
    // The log's bounds, if the claim begins outside them.
    std::optional<OffsetSpan> outside;
    // The log has another record in the anchor's place, or in the gap after it.
    bool is_other_log = false;
    // It lacks the anchor, so its earlier records may never have been read. This is their last.
    std::optional<RecordFingerprint> unknown_record;
    // It lacks the anchor and every earlier record, so nothing in it shows which log it is.
    bool has_no_past = false;
    // It begins above 0 and has no earlier record, whether or not the anchor was one.
    bool is_emptied = false;
    // Its broker is slower than it has been, so nothing is known. See `has_answered`.
    bool is_late = false;
  };

  KafkaVerifier(const KafkaSource& source, FetchRoom room);

  const KafkaConsumer& consumer() const { return consumer_; }

  // A partition gets an error if it should be fetched again: kUnreachable if its broker is silent.
  // With `is_in_haste`, it waits for a broker only a few times as long as it has had to so far.
  std::map<int32_t, Result<Verdict>> verify(const std::map<int32_t, Claim>& claims,
                                            bool is_in_haste);
  // Whether the partition's broker has answered a fetch, since it was last late. It sends one if
  // need be, and alone does not wait: a later call tells, or throws that error.
  bool has_answered(int32_t partition, int64_t offset);
  // The last record in each span that has one. Throws such errors.
  std::map<int32_t, RecordFingerprint> last_records(OffsetSpans spans);

 private:
  struct Reading {
    std::vector<RecordFingerprint> records;
    std::optional<Error> failure;
    bool is_out_of_range = false;
    bool is_late = false;

    // Throws its failure.
    const std::vector<RecordFingerprint>& whole() const;
  };

  std::map<int32_t, Reading> read(const OffsetSpans& spans,
                                  Duration patience = KafkaConsumer::kAnswerTime);
  void note_answer(int32_t partition);
  Duration patience() const;
  Verdict judge(int32_t partition, const Claim& claim, Reading reading);

  KafkaConsumer consumer_;
  // When `has_answered` started each partition, and those of them that have given a message.
  std::map<int32_t, Time> hailed_;
  std::set<int32_t> answered_;
  std::set<int32_t> late_;
  std::optional<Duration> longest_wait_;  // For a message that did come.
};

}  // namespace chunkwise
