#include "server/streams/old_rejects.h"

#include "base/error.h"
#include "server/streams/kafka_consumer.h"
#include "server/streams/rejected_bytes.h"
#include "server/streams/stream_batch.h"

namespace chunkwise {
namespace {

constexpr Duration kFetchWait = 5ms;
// A seek throws away what has been fetched, so a reject that is near is reached by reading on.
constexpr size_t kBytesBeforeSeek = 4 << 20;
constexpr size_t kBytesPerMessage = 64;

using Contents = std::pair<Field, Field>;  // A message's key and value.

// Whether it is what a stream keeps of those bytes, with or without these ignored members.
bool is_kept_of(const Field& kept, const void* bytes, size_t size,
                std::span<const std::string> ignored) {
  if (bytes == nullptr) return kept == Field();
  const auto again =
      rejected_bytes(std::string_view(static_cast<const char*>(bytes), size), ignored);
  if (kept == (again ? Field(std::string_view(*again)) : Field())) return true;
  return !ignored.empty() && is_kept_of(kept, bytes, size, {});
}

std::map<int64_t, std::map<int64_t, Contents>> by_partition_and_offset(const RecordBatch& rejects) {
  const Schema schema = rejects_schema();
  std::map<int64_t, std::map<int64_t, Contents>> sorted;
  for (size_t row = 0; row < rejects.size; ++row) {
    const auto field = [&](std::string_view name) {
      const ColumnData& column = rejects.columns.at(schema.find(name).value());
      return column.view().field(column.type, row);
    };
    sorted[std::get<int64_t>(field("partition"))][std::get<int64_t>(field("offset"))] = {
        field("key"), field("value")};
  }
  return sorted;
}

}  // namespace

bool would_keep_rejects(const StreamInfo& stream, const RecordBatch& rejects, FetchRoom room,
                        const std::stop_token& stop) {
  auto unproven = by_partition_and_offset(rejects);
  std::vector<int32_t> partitions;
  for (const auto& [partition, offset] : stream.offsets) {
    if (unproven.contains(partition)) partitions.push_back(partition);
  }
  if (partitions.size() < unproven.size()) return false;
  KafkaConsumer consumer(stream.source, room, kFetchWait);
  for (const auto& [partition, bounds] : consumer.bounds(partitions)) {
    // All the offsets that have expired get one reject, at the first of them.
    std::map<int64_t, Contents>& own = unproven.at(partition);
    const auto& [first, contents] = *own.begin();
    if (first < bounds.begin && first == stream.offset_of(partition) && contents != Contents())
      return false;
    own.erase(own.begin(), own.lower_bound(bounds.begin));
    if (!own.empty()) consumer.start(partition, own.begin()->first);
  }
  std::map<int32_t, size_t> passed_bytes;
  while (!consumer.started().empty()) {
    if (stop.stop_requested()) throw Error(ErrorCode::kCancelled, "its request has ended");
    const KafkaConsumer::Message message = consumer.next(KafkaConsumer::kAnswerTime);
    if (!message && consumer.is_busy()) continue;
    if (!message) {
      throw Error(ErrorCode::kUnavailable, "cannot read the topic '{}': no broker answers",
                  consumer.topic());
    }
    const bool is_end = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
    if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR && !is_end) return false;
    std::map<int64_t, Contents>& own = unproven.at(message->partition);
    size_t& passed = passed_bytes[message->partition];
    passed += kBytesPerMessage + message->key_len + message->len;
    // The stream writes nothing for a gap, such as compaction leaves.
    own.erase(own.begin(), own.lower_bound(message->offset));
    if (is_end && !own.empty()) return false;
    if (const auto reject = own.extract(message->offset)) {
      const auto& [key, value] = reject.mapped();
      if (!is_kept_of(key, message->key, message->key_len, stream.ignored) ||
          !is_kept_of(value, message->payload, message->len, stream.ignored))
        return false;
      passed = 0;
    }
    if (!own.empty() && passed < kBytesBeforeSeek) continue;
    consumer.stop(message->partition);
    if (!own.empty()) consumer.start(message->partition, own.begin()->first);
    passed = 0;
  }
  return true;
}

}  // namespace chunkwise
