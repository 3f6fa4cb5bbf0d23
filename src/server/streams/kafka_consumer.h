// One librdkafka client of one topic. It joins no consumer group and stores no offsets there. Every
// call blocks, as does its destruction. `start`, `stop` and `next` are for one thread at a time.
#pragma once

#include <librdkafka/rdkafka.h>

#include <memory>
#include <mutex>
#include <set>

#include "io/task.h"
#include "server/streams/kafka_traffic.h"
#include "server/streams/topic_survey.h"

namespace chunkwise {

RecordFingerprint fingerprint_of(const rd_kafka_message_t& record);

class KafkaConsumer {
 public:
  template <class T>
  using Owned = std::unique_ptr<T, void (*)(T*)>;
  using Message = Owned<rd_kafka_message_t>;

  enum class Sees : uint8_t { kCommitted, kAborted };

  static constexpr Duration kAnswerTime = 5s;

  // A broker that has nothing holds a fetch for `fetch_wait`. Throws kInvalidInput for a bad
  // property.
  KafkaConsumer(const KafkaSource& source, FetchRoom room, Duration fetch_wait,
                Sees sees = Sees::kCommitted);
  ~KafkaConsumer();

  // These three throw kUnavailable after seconds of silence.
  TopicShape shape();
  OffsetSpans bounds(const std::vector<int32_t>& partitions);
  // The topic's, from the partition's leader. Empty if it refuses to tell them.
  std::map<std::string, std::string> topic_settings(int32_t partition);
  // Empty if the brokers give none. It waits only until they have first answered.
  std::string cluster_id() const;
  const std::string& topic() const { return name_; }

  void start(int32_t partition, int64_t offset);
  void stop(int32_t partition);
  const std::set<int32_t>& started() const { return started_; }
  // A committed record, an end or an error of a started partition. Null if none comes in time.
  Message next(Duration wait);

  // For each partition, the first of these offsets that has neither a record nor a transaction's
  // marker. It must see aborted records too, and must not have started the partitions.
  std::map<int32_t, Result<std::optional<int64_t>>> first_holes(const OffsetSpans& spans);

  // As of the last fetch, if there has been one.
  std::optional<int64_t> end_of(int32_t partition) const;
  bool is_receiving() const { return traffic_.is_receiving(kAnswerTime); }
  // By a slow link or a quota, at this moment.
  bool is_held_up() const { return is_receiving() || traffic_.has_fetched_within(0s); }
  // An answer may be late because the link is slow, or aborted records are being passed over.
  bool is_busy(Duration lately = kAnswerTime) const {
    return is_receiving() || traffic_.has_fetched_within(lately);
  }

 private:
  static void note_error(rd_kafka_t* client, int code, const char* reason, void* self);
  std::optional<int64_t> read_to_hole(int32_t partition, OffsetSpan offsets);
  void watch_traffic(rd_kafka_conf_t* settings);
  Owned<const rd_kafka_metadata_t> metadata();
  // `request` gets the milliseconds that it may wait.
  void ask(const std::function<rd_kafka_resp_err_t(int)>& request);
  void require(rd_kafka_resp_err_t code);

  std::string name_;
  std::string login_advice_;
  std::mutex mutex_;
  std::string last_error_;
  KafkaTraffic traffic_;
  Owned<rd_kafka_t> client_{nullptr, rd_kafka_destroy};
  Owned<rd_kafka_topic_t> topic_{nullptr, rd_kafka_topic_destroy};
  Owned<rd_kafka_queue_t> queue_{nullptr, rd_kafka_queue_destroy};
  std::set<int32_t> started_;
};

}  // namespace chunkwise
