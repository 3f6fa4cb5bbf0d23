#include "server/streams/old_rejects.h"

#include "base/error.h"
#include "server/streams/kafka_consumer.h"
#include "server/streams/stream_batch.h"

namespace chunkwise {
namespace {

constexpr Duration kFetchWait = 5ms;

using Contents = std::pair<Field, Field>;  // A message's key and value.

Field kept_part(const void* bytes, size_t size) {
  if (bytes == nullptr) return {};
  return std::string_view(static_cast<const char*>(bytes), std::min(size, kMostRejectedBytes));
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

bool would_keep_rejects(const StreamInfo& stream, const RecordBatch& rejects, FetchRoom room) {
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
  while (!consumer.started().empty()) {
    const KafkaConsumer::Message message = consumer.next(KafkaConsumer::kAnswerTime);
    if (!message && consumer.is_busy()) continue;
    if (!message) {
      throw Error(ErrorCode::kUnavailable, "cannot read the topic '{}': no broker answers",
                  consumer.topic());
    }
    if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR) return false;
    std::map<int64_t, Contents>& own = unproven.at(message->partition);
    const auto [offset, contents] = *own.begin();
    if (message->offset < offset) continue;
    const Contents found(kept_part(message->key, message->key_len),
                         kept_part(message->payload, message->len));
    if (message->offset != offset || found != contents) return false;
    own.erase(offset);
    if (own.empty()) consumer.stop(message->partition);
  }
  return true;
}

}  // namespace chunkwise
