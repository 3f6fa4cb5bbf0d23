// What the brokers have lately said of a topic, beside its records: its id and its settings. It
// outlives a reader's clients. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "server/streams/backlog_age.h"
#include "server/streams/broker_link.h"

namespace chunkwise {

class KafkaConsumer;

class TopicWatch {
 public:
  explicit TopicWatch(KafkaSource source) : source_(std::move(source)) {}

  const KafkaSource& source() const { return source_; }

  // Kafka gives each topic a new one, from 2.8 on. Empty if the brokers do not tell it. It blocks
  // to ask them, unless that has been done since `time`. Brokers that were too old are left
  // alone for a while, unless it `insists`.
  std::string id_since(Time time, bool insists = false);
  // Those that the cluster has now. The stream's own addresses may all have been retired.
  void note_brokers(std::vector<std::string> addresses);

  // It blocks to ask the partition's leader, unless the last answer is younger than `age`. Throws
  // kUnavailable.
  void look_at_settings(KafkaConsumer& consumer, int32_t partition, Duration age);
  // Those of the last minute, oldest first.
  std::vector<TombstoneSettings> recent_settings() const;

 private:
  std::string ask_id();

  const KafkaSource source_;

  std::mutex link_mutex_;  // For these three. It is held while the brokers are asked.
  std::optional<BrokerLink> link_;
  size_t next_broker_ = 0;
  Time unserved_until_ = Time::min();

  mutable std::mutex mutex_;
  std::vector<std::string> brokers_;
  std::string id_;
  Time id_asked_ = Time::min();
  std::deque<std::pair<Time, TombstoneSettings>> settings_;
};

}  // namespace chunkwise
