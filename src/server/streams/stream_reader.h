// Reads some partitions of one stream into its table, for as long as it lives. After any failure or
// doubt it connects anew, at the offsets that the log has. For the node's thread only.
#pragma once

#include "ingest/store_node.h"
#include "server/blocking_pool.h"
#include "server/streams/stream_batch.h"

namespace chunkwise {

class StreamReader {
 public:
  struct Host {
    Env& env;
    StoreNode& store;
    BlockingPool& threads;
    size_t readers = 0;    // They share the memory for fetching ahead.
    uint64_t records = 0;  // That they have committed.
    MemoryBudget memory;   // For `memory_for`. It is not the node's, where it would hold up writes.
  };

  // What a reader takes even while it is idle, with a Kafka cluster of that size.
  static uint64_t memory_for(int32_t brokers);

  StreamReader(Host& host, StreamId stream, StreamShare share);

  // False if it has other partitions or settings, or somebody else has moved an offset.
  bool fits(const StreamShare& share) const;
  StreamShareReport report() const;
  // In offsets.
  uint64_t lag() const;

 private:
  struct Connection;

  Task<> read_forever();
  Task<> read_until_outdated();
  Task<> watch_topic(std::shared_ptr<Connection> connection, MemoryBudget::Reservation room);
  void note_news(const StreamBatch& batch, std::string_view topic);
  Task<> commit(StreamInfo stream, StreamBatch batch);
  Task<> write(TableId table, WriteBatch batch, AdvanceStream advance, Epoch& offsets_read_at);
  Task<std::pair<StreamInfo, Epoch>> ask_log();
  bool is_next(const StreamInfo& stream, const AdvanceStream& advance) const;

  Host& host_;
  StreamId id_;
  StreamShare share_;      // With the offsets that it has committed, or is committing.
  Epoch connected_at_;     // When it had them, and the rejects that are written, from the log.
  Epoch offsets_read_at_;  // When the log last showed that nobody else has moved them.
  std::shared_ptr<TopicWatch> watch_;
  BatchId last_batch_;
  std::optional<TopicShape> shape_;
  std::map<int32_t, PartitionSighting> sightings_;
  std::map<int32_t, PartitionStop> stops_;
  std::string write_trouble_;
  std::string broker_trouble_;
  bool lacks_broker_ = false;  // Of some partition, since it last connected.
  TaskGroup tasks_;
};

}  // namespace chunkwise
