#include "server/streams/stream_batch.h"

#include <absl/strings/ascii.h>

#include "io/task.h"
#include "server/api/json.h"
#include "server/api/json_records.h"
#include "server/streams/rejected_bytes.h"

namespace chunkwise {
namespace {

using enum KafkaEvent::Kind;

constexpr size_t kMostReasonBytes = 500;
// The log has a note of each until its batch has committed.
constexpr size_t kMostRejects = 4096;

char first_of(std::string_view json) {
  json = without_byte_order_mark(json);
  const auto* first = std::ranges::find_if_not(json, absl::ascii_isspace);
  return first == json.end() ? '\0' : *first;
}

std::string unproven_reason(int64_t offset) {
  return fmt::format(
      "the broker lacks the last record that was read, so those before offset {} may be others, "
      "which were never read. If the topic was only compacted, or its old records have expired, "
      "`stream skip` at that offset goes on, and leaves out nothing. If it was truncated or made "
      "anew, remove the stream, and add it again with --from",
      offset);
}

constexpr const char* kOtherTopicReason =
    "the topic has another id than the one that was read, so it was made anew. Remove the stream, "
    "and add it again with --from. If it has the same records at the same offsets, `stream skip` "
    "at "
    "the stream's offset goes on, and leaves out nothing";

std::string old_gap_reason(int64_t offset, const KafkaEvent& gap) {
  return fmt::format(
      "compaction may have removed tombstones at the offsets {} to {}, and in later gaps, so the "
      "table may keep records that were deleted: {}. Read the topic into an empty table, or accept "
      "that with `stream skip` at the first of those offsets",
      offset, gap.next - 1, gap.value.value_or(""));
}

std::string other_keys_reason(int64_t offset) {
  return fmt::format(
      "the tombstone at offset {} may delete nothing, or the wrong record, since the Kafka key of "
      "the "
      "record before it is not the table's key. Delete its record yourself, and have the producer "
      "send the table's key columns as the Kafka key",
      offset);
}

// Throws kInvalidInput, after which it is of no more use.
class OperationsBuilder {
 public:
  OperationsBuilder(const StreamRules& rules, JsonRowReader& reader)
      : rules_(rules), reader_(reader) {}

  void add(const KafkaEvent& event) {
    deletes_ += event.value ? '\0' : '\1';
    if (!event.value) return add_tombstone(event.key);
    if (event.value->size() > rules_.most_record_bytes) {
      throw Error(ErrorCode::kInvalidInput, "it has {} bytes, and node_memory_bytes allows {}",
                  event.value->size(), rules_.most_record_bytes);
    }
    if (first_of(*event.value) != '{')
      throw Error(ErrorCode::kInvalidInput, "it is not a JSON object");
    reader_.read(*event.value, [&](Row row) { builder_.add(without_ignored(row)); });
  }

  WriteBatch finish() { return WriteBatch::make(rules_.schema, builder_.take(), deletes_); }

  Key first_key() const {
    Key key;
    append_key(key.bytes, rules_.schema, builder_.records().view(rules_.schema), 0);
    return key;
  }

 private:
  Row without_ignored(Row row) {
    if (rules_.ignored.empty()) return row;
    cells_.clear();
    std::ranges::copy_if(row, std::back_inserter(cells_), [&](const Cell& cell) {
      return std::ranges::count(rules_.ignored, cell.column.value_or("")) == 0;
    });
    return cells_;
  }

  void add_tombstone(const std::optional<Bytes>& key) {
    if (!key) throw Error(ErrorCode::kInvalidInput, "it has neither a value nor a key");
    const Schema& schema = rules_.schema;
    const bool is_str = schema.columns[schema.key.front()].type == ColumnType::kStr;
    // In bare text, white space and a byte order mark are part of the key.
    const char first = is_str && schema.key.size() == 1 ? (*key)[0] : first_of(*key);
    if (first == '{')
      return reader_.read(*key, [&](Row row) { builder_.add_key(without_ignored(row)); });
    const RowSink add = std::bind_front(&OperationsBuilder::add_key_values, this);
    if (first == '[') return reader_.read(fmt::format("[{}]", *key), add);
    if (first == '"') return reader_.read(fmt::format("[[{}]]", *key), add);
    if (key->starts_with('\0')) {
      throw Error(
          ErrorCode::kInvalidInput,
          "its key begins with a zero byte, as those of a schema registry do; a tombstone's "
          "key must be JSON or plain text");
    }
    const Cell bare{{}, is_str ? Cell::Kind::kString : Cell::Kind::kBare, *key};
    add({&bare, 1});
  }

  void add_key_values(Row values) {
    const Schema& schema = rules_.schema;
    if (values.size() != schema.key.size() || builder_.records().size + 1 != deletes_.size()) {
      throw Error(
          ErrorCode::kInvalidInput,
          "a tombstone's key must be a JSON object or array with the table's {} key columns",
          schema.key.size());
    }
    cells_.assign(values.begin(), values.end());
    for (size_t i = 0; i < cells_.size(); ++i) {
      cells_[i].column = schema.columns[schema.key[i]].name;
    }
    builder_.add_key(cells_);
  }

  const StreamRules& rules_;
  JsonRowReader& reader_;
  RecordBuilder builder_{rules_.schema, rules_.schema.all_columns()};
  Bytes deletes_;
  std::vector<Cell> cells_;
};

class BatchMaker {
 public:
  // Unless it `tries_each` record alone first, a bad one makes it throw.
  BatchMaker(const StreamRules& rules, const std::map<int32_t, int64_t>& before, bool tries_each)
      : rules_(rules), before_(before), positions_(before), tries_each_(tries_each) {}

  // The batch, and how many of the events it is of.
  std::pair<StreamBatch, size_t> make(std::span<const KafkaEvent> events) {
    size_t taken = 0;
    while (taken < events.size() && rejects_.size < kMostRejects) {
      const KafkaEvent& event = events[taken++];
      if (positions_.contains(event.partition) && !batch_.stops.contains(event.partition))
        take(event);
    }
    if (batch_.count > 0) batch_.records = operations_.finish();
    if (rejects_.size > 0) batch_.rejects = WriteBatch::make(rejects_schema(), std::move(rejects_));
    for (const auto& [partition, position] : positions_) {
      const int64_t from = before_.at(partition);
      if (position == from && !last_taken_.contains(partition) && !caught_up_.contains(partition))
        continue;
      batch_.steps.push_back({partition, from, position, {}, caught_up_[partition]});
      if (const KafkaEvent* last = last_taken_[partition]) {
        batch_.steps.back().last_record = last->fingerprint;
      }
      batch_.steps.back().is_keyed_otherwise = is_keyed_otherwise(partition);
      batch_.sound.insert(partition);
    }
    return {std::move(batch_), taken};
  }

 private:
  void take(const KafkaEvent& event) {
    int64_t& position = positions_.at(event.partition);
    if (event.kind == kRewound) position += kRewoundMark;
    if (event.kind == kRewound || event.kind == kFailure) {
      batch_.stops[event.partition] = {event.value.value_or(rewound_reason()), position, position};
      return;
    }
    if (event.kind == kUnproven) {
      batch_.stops[event.partition] = {unproven_reason(position), position, position,
                                       event.fingerprint};
      return;
    }
    if (event.kind == kOtherTopic) {
      batch_.stops[event.partition] = {.reason = event.value.value_or(kOtherTopicReason),
                                       .offset = position,
                                       .skip_to = position,
                                       .skipped = event.fingerprint,
                                       .is_other_topic = true};
      return;
    }
    if (event.kind == kOldGap) {
      batch_.stops[event.partition] = {old_gap_reason(position, event), position, event.next,
                                       event.fingerprint, true};
      return;
    }
    if (event.kind == kCaughtUp) caught_up_[event.partition] = event.caught_up;
    if (event.kind == kEmptied) last_taken_[event.partition] = &event;
    if (event.kind == kEnd) batch_.sound.insert(event.partition);
    if (event.next <= position) return;
    if (event.kind == kExpired) {
      batch_.has_jumped = rules_.has_rejects;
      return reject(event, fmt::format("the broker no longer has the offsets {} to {}", position,
                                       event.next - 1));
    }
    if (event.kind == kRecord) {
      // Compaction and transactions leave gaps.
      position = event.next - 1;
      if (const Result<> tried = try_alone(event); !tried) {
        return reject(event, fmt::format("the record at offset {} is bad: {}", position,
                                         tried.error().what()));
      }
      // A key that names its columns cannot be misread.
      if (!event.value && event.key && first_of(*event.key) != '{' &&
          is_keyed_otherwise(event.partition))
        return reject(event, other_keys_reason(position));
      operations_.add(event);
      if (event.value && event.key && !event.key->empty()) last_keyed_[event.partition] = &event;
      ++batch_.count;
      last_taken_[event.partition] = &event;
    }
    position = event.next;
  }

  // Whether a tombstone with the Kafka key of the last record that had one would miss that record.
  bool is_keyed_otherwise(int32_t partition) {
    if (const KafkaEvent* record = std::exchange(last_keyed_[partition], nullptr)) {
      const auto key_of = [&](const KafkaEvent& event) {
        OperationsBuilder alone(rules_, reader_);
        alone.add(event);
        return alone.first_key();
      };
      Result<bool> is_hit =
          capture([&] { return key_of({.key = record->key}) == key_of(*record); });
      keyed_otherwise_.insert(partition);
      if (is_hit && *is_hit) keyed_otherwise_.erase(partition);
    }
    return keyed_otherwise_.contains(partition);
  }

  Result<> try_alone(const KafkaEvent& event) {
    if (!tries_each_) return {};
    return capture([&] {
      OperationsBuilder alone(rules_, reader_);
      alone.add(event);
      alone.finish();
    });
  }

  void reject(const KafkaEvent& event, const std::string& cause) {
    // It may quote bytes that are not UTF-8.
    std::string reason = parse_json(to_text(cause.substr(0, kMostReasonBytes)));
    int64_t& position = positions_.at(event.partition);
    if (!rules_.has_rejects) {
      batch_.stops[event.partition] = {reason, position, event.next, event.fingerprint};
      return;
    }
    last_taken_[event.partition] = &event;
    const int64_t offset = std::exchange(position, event.next);
    const auto written = rules_.rejected.find(event.partition);
    if (written != rules_.rejected.end() && written->second.contains(event.fingerprint)) return;
    batch_.rejected[event.partition].insert(event.fingerprint);
    const std::optional<Bytes> key = rejected_bytes(event.key, rules_.ignored);
    const std::optional<Bytes> value = rejected_bytes(event.value, rules_.ignored);
    if (event.value && !value) reason += ". Its value is not kept, as it may hold ignored members";
    const auto field_of = [](const std::optional<Bytes>& bytes) {
      return bytes ? Field(std::string_view(*bytes)) : Field();
    };
    const Field fields[] = {std::string_view(rules_.table),
                            std::string_view(rules_.topic),
                            int64_t{event.partition},
                            offset,
                            std::string_view(reason),
                            field_of(key),
                            field_of(value)};
    for (ColumnData& column : rejects_.columns) {
      column.append(fields[column.index]);
    }
    ++rejects_.size;
  }

  const StreamRules& rules_;
  const std::map<int32_t, int64_t>& before_;
  std::map<int32_t, int64_t> positions_;
  std::map<int32_t, const KafkaEvent*> last_taken_;
  std::map<int32_t, const KafkaEvent*>
      last_keyed_;  // Where `keyed_otherwise_` does not yet count it.
  std::set<int32_t> keyed_otherwise_ = rules_.keyed_otherwise;
  std::map<int32_t, std::optional<CatchUp>> caught_up_;
  bool tries_each_;
  JsonRowReader reader_;
  OperationsBuilder operations_{rules_, reader_};
  RecordBatch rejects_ = RecordBatch::with_all_columns(rejects_schema());
  StreamBatch batch_;
};

}  // namespace

Schema rejects_schema() {
  using enum ColumnType;
  return Schema::make({{"table", kStr},
                       {"topic", kStr},
                       {"partition", kInt},
                       {"offset", kInt},
                       {"reason", kStr},
                       {"key", kBytes, true},
                       {"value", kBytes, true}},
                      {"table", "topic", "partition", "offset"});
}

std::string rewound_reason() {
  return "the broker lacks records that were read, or has others in their place: the topic was "
         "truncated or made anew, or is another cluster's; remove the stream, and add it again "
         "with --from";
}

StreamBatch make_stream_batch(StreamRules& rules, KafkaReading& reading,
                              std::map<int32_t, int64_t>& positions) {
  std::vector<KafkaEvent>& events = reading.events;
  auto quick = capture([&] { return BatchMaker(rules, positions, false).make(events); });
  auto [batch, taken] = quick ? quick.take() : BatchMaker(rules, positions, true).make(events);
  events.erase(events.begin(), events.begin() + static_cast<ptrdiff_t>(taken));
  batch.sightings = reading.sightings;
  batch.lacks_broker = reading.lacks_broker;
  batch.may_be_passing_over = reading.may_be_passing_over;
  for (const OffsetStep& step : batch.steps) {
    positions[step.partition] = step.to;
    if (step.is_keyed_otherwise == true) rules.keyed_otherwise.insert(step.partition);
    if (step.is_keyed_otherwise == false) rules.keyed_otherwise.erase(step.partition);
  }
  std::erase_if(positions, [&](const auto& each) { return batch.stops.contains(each.first); });
  return std::move(batch);
}

}  // namespace chunkwise
