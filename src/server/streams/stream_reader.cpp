#include "server/streams/stream_reader.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/probe.h"
#include "cluster/state/state.h"
#include "io/backoff.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

constexpr Duration kTimeout = 10s;
constexpr Duration kRetryStopsAfter = 10s;
constexpr Duration kTopicCheckInterval = 2s;
constexpr uint64_t kMostBatchBytes = 8 << 20;
constexpr uint64_t kMostQueueBytes = 128 << 20;
constexpr Duration kSightingLife = 5s;
// Each of a reader's two clients has a thread for every broker.
constexpr uint64_t kBytesPerReader = 3 << 19;
constexpr uint64_t kBytesPerBroker = 320 << 10;

}  // namespace

// One pool thread at a time reads from it.
struct StreamReader::Connection {
  // Closing takes time, and the node's thread may be the last to let go.
  static std::shared_ptr<Connection> open(const StreamInfo& stream,
                                          std::shared_ptr<TopicWatch> watch, StreamRules rules,
                                          std::map<int32_t, int64_t> positions,
                                          std::map<int32_t, PartitionSighting> sightings,
                                          uint64_t queue_bytes) {
    const FetchRoom room{queue_bytes, std::max<size_t>(1, positions.size())};
    std::shared_ptr<Connection> connection(
        new Connection{{std::move(watch), room}, std::move(rules), std::move(positions)},
        [](Connection* closed) { std::thread([closed] { delete closed; }).detach(); });
    for (const auto& [partition, offset] : connection->positions) {
      connection->client.start(stream, partition, sightings[partition].at);
    }
    return connection;
  }

  StreamBatch read(size_t most_bytes) {
    const size_t most =
        std::max<size_t>(1, most_records(rules.schema) * most_bytes / kMaxWriteBytes);
    if (reading.events.empty()) reading = client.read(most, most_bytes);
    StreamBatch batch = make_stream_batch(rules, reading, positions);
    for (const auto& [partition, stop] : batch.stops) {
      client.stop(partition);
    }
    return batch;
  }

  KafkaClient client;
  StreamRules rules;
  std::map<int32_t, int64_t> positions;
  KafkaReading reading;  // What is left of the last one.
};

StreamReader::StreamReader(Host& host, StreamId stream, StreamShare share)
    : host_(host),
      id_(stream),
      share_(std::move(share)),
      last_batch_{{host.env.random().nonzero()}} {
  tasks_.spawn(read_forever());
}

uint64_t StreamReader::memory_for(int32_t brokers) {
  return kBytesPerReader + brokers * kBytesPerBroker;
}

bool StreamReader::fits(const StreamShare& share) const {
  return share.settings == share_.settings &&
         std::ranges::equal(share.offsets, share_.offsets, [](const auto& logs, const auto& own) {
           return logs.first == own.first && logs.second <= own.second;
         });
}

StreamShareReport StreamReader::report() const {
  StreamShareReport report{shape_ ? shape_->partitions : 0,
                           lacks_broker_ || !broker_trouble_.empty()};
  for (const auto& [partition, offset] : share_.offsets) {
    PartitionReport& each = report.partitions[partition];
    each.node = host_.env.address();
    each.trouble = broker_trouble_.empty() ? write_trouble_ : broker_trouble_;
    if (const auto seen = sightings_.find(partition); seen != sightings_.end()) {
      const auto [at, end] = seen->second;
      if (end > offset || at > host_.env.now() - kSightingLife) each.end = end;
    }
    // Trouble with all the brokers says more than a partition's failure to reach its own.
    const auto stop = stops_.find(partition);
    if (stop != stops_.end() && (stop->second.skipped || broker_trouble_.empty()))
      each.stop = stop->second;
  }
  return report;
}

uint64_t StreamReader::lag() const {
  uint64_t lag = 0;
  for (const auto& [partition, seen] : sightings_) {
    lag += std::max<int64_t>(0, seen.end - share_.offsets.at(partition));
  }
  return lag;
}

Task<> StreamReader::read_forever() {
  Env& env = host_.env;
  for (Backoff backoff(100ms, 5s); true;) {
    const Time began = env.now();
    const Result<> ended = co_await attempt(read_until_outdated());
    if (env.now() - began > kTimeout) backoff.reset();
    if (ended) continue;
    if (ended.error().code() == ErrorCode::kStale) {
      CW_PROBE("streams.overtaken");
    } else if (write_trouble_ != ended.error().what()) {
      write_trouble_ = ended.error().what();
      spdlog::warn("a stream waits: {}", write_trouble_);
    }
    co_await env.sleep(backoff.next(env.random()));
  }
}

Task<std::pair<StreamInfo, Epoch>> StreamReader::ask_log() {
  StoreNode& store = host_.store;
  const LogReply reply =
      co_await store.log().query(encode(Question(AskStreams{})), host_.env.now() + kTimeout);
  co_await store.client().reach(reply.stamp.epoch, host_.env.now() + kTimeout);
  auto streams = decode<AskStreams::Answer>(reply.bytes);
  if (!streams.contains(id_)) throw stream_overtaken_error();
  co_return std::pair(std::move(streams.at(id_)), reply.stamp.epoch);
}

Task<> StreamReader::read_until_outdated() {
  Env& env = host_.env;
  StoreNode& store = host_.store;
  StreamInfo stream;
  std::tie(stream, connected_at_) = co_await ask_log();
  // If that is of later offsets, no batch of this connection commits.
  if (store.view().layout().protocol() >= kProtocolOf07) {
    const LogReply reply =
        co_await store.log().query(encode(Question(AskOtherKeys{id_})), env.now() + kTimeout);
    stream.keyed_otherwise = decode<AskOtherKeys::Answer>(reply.bytes);
  }
  if (!watch_ || watch_->source() != stream.source)
    watch_ = std::make_shared<TopicWatch>(stream.source);
  const TableInfo table = co_await store.client().find_table(stream.table, env.now() + kTimeout);
  const auto has_same_columns = [&] {
    const TableInfo* current = store.view().layout().table(table.id);
    return current != nullptr && current->schema.version == table.schema.version;
  };

  std::map<int32_t, int64_t> positions;
  offsets_read_at_ = connected_at_;
  for (auto& [partition, offset] : share_.offsets) {
    offset = stream.offset_of(partition);
    if (offset < kRewoundMark) {
      positions[partition] = offset;
    } else {
      stops_[partition] = {rewound_reason(), offset, offset};
    }
  }
  const uint64_t memory = env.memory().limit();
  // Twice the room that `stream add` allows, for the streams of a lost node or of an older release.
  host_.memory.set_limit(2 * std::min(memory, UINT64_MAX / 2));
  // Only a connection tells the number of brokers. If they then do not fit, it asks again.
  const int32_t brokers = shape_ ? shape_->brokers : 1;
  std::optional<MemoryBudget::Reservation> room = host_.memory.try_reserve(memory_for(brokers));
  if (!room) {
    broker_trouble_ =
        "its node has no memory for another stream; raise node_memory_bytes, add nodes or remove "
        "streams";
    throw Error(ErrorCode::kLimitExceeded, "{}", broker_trouble_);
  }
  const auto queue_share = [&] {
    return std::min(kMostQueueBytes, memory / 32 / std::max<size_t>(1, host_.readers));
  };
  const uint64_t queue_bytes = queue_share();
  const uint64_t batch_bytes = std::clamp<uint64_t>(queue_bytes / 8, 1 << 18, kMostBatchBytes);
  const StreamRules rules{table.name,
                          table.schema,
                          stream.source.topic,
                          stream.ignored,
                          static_cast<bool>(stream.rejects),
                          std::min(memory / 64, kMaxWriteBytes / 2),
                          std::exchange(stream.rejected, {}),
                          stream.keyed_otherwise};
  const std::map<int32_t, PartitionSighting> sightings = sightings_;
  lacks_broker_ = false;
  Result<std::shared_ptr<Connection>> opened =
      co_await attempt(host_.threads.run([=, watch = watch_] {
        return Connection::open(stream, watch, rules, positions, sightings, queue_bytes);
      }));
  if (!opened) broker_trouble_ = opened.error().what();
  const std::shared_ptr<Connection> connection = opened.take();
  TaskGroup watch;
  watch.spawn(watch_topic(connection, std::move(*room)));

  // The next batch is read while the last one commits.
  Completions<> committing;
  Time retry_stops = Time::max();
  for (Time end = Time::max(); env.now() < end;) {
    StreamBatch batch = co_await host_.threads.run([=] { return connection->read(batch_bytes); });
    // A record is bad only if it has no place in the newest columns.
    if (!batch.stops.empty() || !batch.rejects.empty()) {
      co_await store.client().refresh_schemas(env.now() + kTimeout);
    }
    if (!has_same_columns()) break;
    if (!batch.stops.empty()) retry_stops = std::min(retry_stops, env.now() + kRetryStopsAfter);
    if (env.now() >= retry_stops && !batch.may_be_passing_over) end = env.now();
    note_news(batch, stream.source.topic);
    if (batch.has_jumped || queue_share() < queue_bytes / 2) end = env.now();
    if (shape_ && shape_->brokers > brokers && host_.memory.reserved() > host_.memory.reservable())
      end = env.now();
    if (committing.pending() > 0) (co_await committing.next()).result.take();
    committing.add(commit(stream, std::move(batch)));
  }
  if (committing.pending() > 0) (co_await committing.next()).result.take();
}

Task<> StreamReader::watch_topic(std::shared_ptr<Connection> connection,
                                 MemoryBudget::Reservation room) {
  while (true) {
    Result<TopicShape> shape =
        co_await attempt(host_.threads.run([connection] { return connection->client.shape(); }));
    if (shape) {
      shape_ = *shape;
      room.resize(memory_for(shape->brokers));
    }
    broker_trouble_ = shape ? "" : shape.error().what();
    if (shape) {
      co_await host_.threads.run(
          [connection, known = *shape] { connection->client.tend_watch(known); });
    }
    co_await host_.env.sleep(kTopicCheckInterval);
  }
}

void StreamReader::note_news(const StreamBatch& batch, std::string_view topic) {
  lacks_broker_ |= batch.lacks_broker;
  for (const auto& [partition, seen] : batch.sightings) {
    sightings_[partition] = seen;
  }
  for (const int32_t partition : batch.sound) {
    if (!batch.stops.contains(partition)) stops_.erase(partition);
  }
  for (const auto& [partition, stop] : batch.stops) {
    if (!batch.sightings.contains(partition)) sightings_[partition].at = Time::min();
    // The reason may quote a record, which is not for the node's log.
    if (std::exchange(stops_[partition], stop) == stop) continue;
    spdlog::warn("partition {} of the topic {} has stopped; see `chunkwise stream list`", partition,
                 topic);
  }
}

// A write has one table, so rejects come first, and the log notes whose they are.
Task<> StreamReader::commit(StreamInfo stream, StreamBatch batch) {
  const AdvanceStream advance{id_, batch.steps, stream.version};
  AdvanceStream in_place{id_, {}, stream.version};
  for (const OffsetStep& step : batch.steps) {
    in_place.steps.push_back(
        {step.partition, step.from, step.from, {}, {}, std::move(batch.rejected[step.partition])});
    share_.offsets[step.partition] = step.to;
  }
  // Another reader's rejects move no offset, so no later look at the offsets speaks for them.
  if (Epoch read_at = connected_at_; !batch.rejects.empty())
    co_await write(stream.rejects, std::move(batch.rejects), std::move(in_place), read_at);
  if (!batch.steps.empty())
    co_await write(stream.table, std::move(batch.records), advance, offsets_read_at_);
  host_.records += batch.count;
  if (!batch.sound.empty()) write_trouble_.clear();
}

// Whether nobody else has taken any of what this reader has fetched, or will.
bool StreamReader::is_next(const StreamInfo& stream, const AdvanceStream& advance) const {
  return can_advance(stream, advance) && std::ranges::all_of(share_.offsets, [&](const auto& own) {
           return stream.offset_of(own.first) <= own.second;
         });
}

// After a purge, its records are stored only once the log has shown that they were not taken
// before.
Task<> StreamReader::write(TableId table, WriteBatch batch, AdvanceStream advance,
                           Epoch& offsets_read_at) {
  StoreNode& store = host_.store;
  const Time deadline = host_.env.now() + kTimeout;
  if (batch.empty()) {
    co_await store.client().submit(advance, deadline);
    co_return;
  }
  const auto is_purged = [&] {
    const TableInfo* known = store.view().layout().table(table);
    return known != nullptr && known->last_purge.epoch > offsets_read_at;
  };
  while (true) {
    if (is_purged()) {
      const std::pair<StreamInfo, Epoch> now = co_await ask_log();
      if (!is_next(now.first, advance)) throw stream_overtaken_error();
      offsets_read_at = now.second;
    }
    ++last_batch_.sequence;
    last_batch_.first_tried_after = store.client().new_attempt().first_tried_after;
    Result<Epoch> written = co_await attempt(store.write({.table = table,
                                                          .id = last_batch_,
                                                          .batch = batch,
                                                          .advance = advance,
                                                          .offsets_read_at = offsets_read_at},
                                                         deadline));
    if (written) co_return;
    if (written.error().code() != ErrorCode::kStale || !is_purged()) written.take();
  }
}

}  // namespace chunkwise
