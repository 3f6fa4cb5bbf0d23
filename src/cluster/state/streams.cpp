#include "cluster/state/streams.h"

#include "cluster/state/commands.h"

namespace chunkwise {
namespace {

void require_no_jump(const StreamInfo& stream, const std::map<int32_t, int64_t>& earlier) {
  for (const auto& [partition, start] : stream.offsets) {
    const int64_t offset = earlier.contains(partition) ? earlier.at(partition) : 0;
    if (start <= offset) continue;
    throw Error(ErrorCode::kInvalidInput,
                "the table's last stream from '{}' ended at offset {} of partition {}, and the "
                "brokers now begin at {}, so it would lack the records and deletes in between. "
                "Read the topic into an empty table, or accept that by naming offsets with --from",
                stream.source.topic, offset, partition, start);
  }
}

}  // namespace

Error stream_exists_error(std::string_view table, std::string_view topic) {
  return {ErrorCode::kInvalidInput, "'{}' already has a stream from the topic '{}'", table, topic};
}

bool can_advance(const StreamInfo& stream, const AdvanceStream& advance) {
  return stream.version == advance.version &&
         std::ranges::all_of(advance.steps, [&](const OffsetStep& step) {
           const auto written = stream.rejected.find(step.partition);
           const auto is_written = [&](const RecordFingerprint& record) {
             return written != stream.rejected.end() && written->second.contains(record);
           };
           return stream.offset_of(step.partition) == step.from && step.from <= step.to &&
                  std::ranges::none_of(step.rejected, is_written);
         });
}

void Streams::add(const AddStream& add, const Layout& layout, Epoch epoch) {
  const StreamInfo& stream = add.stream;
  const TableInfo* table = layout.table(stream.table);
  if (table == nullptr || (stream.rejects && layout.table(stream.rejects) == nullptr)) {
    throw table_dropped_error();
  }
  if (stream.offsets.empty()) return change(stream, epoch);
  for (const auto& [id, other] : streams_) {
    if (other.table != stream.table || other.source.topic != stream.source.topic) continue;
    throw stream_exists_error(table->name, stream.source.topic);
  }
  if (streams_.size() == kMost) {
    throw Error(ErrorCode::kLimitExceeded, "a cluster can have {} streams", kMost);
  }
  const auto earlier = std::ranges::find_if(ended_, [&](const StreamEnd& each) {
    return each.table == stream.table && each.topic == stream.source.topic;
  });
  if (earlier != ended_.end()) {
    if (add.must_go_on) require_no_jump(stream, earlier->offsets);
    ended_.erase(earlier);
  }
  streams_.emplace(stream.id, stream);
}

void Streams::change(const StreamInfo& settings, Epoch epoch) {
  const auto found = streams_.find(settings.id);
  if (found == streams_.end()) throw stream_overtaken_error();
  StreamInfo& stream = found->second;
  // Commands of format 3 leave the version at 0.
  if (settings.version != 0 && settings.version != stream.version + 1)
    throw stream_overtaken_error();
  note_properties_of(stream, epoch);
  StreamInfo before = std::exchange(stream, settings);
  stream.offsets = std::move(before.offsets);
  stream.last_records = std::move(before.last_records);
  stream.caught_up = std::move(before.caught_up);
  stream.keyed_otherwise = std::move(before.keyed_otherwise);
  if (stream.rejects == before.rejects) stream.rejected = std::move(before.rejected);
}

void Streams::remove(const RemoveStream& remove, Epoch epoch) {
  const auto removed = streams_.extract(remove.stream);
  if (!removed) return;
  const StreamInfo& stream = removed.mapped();
  note_properties_of(stream, epoch);
  if (remove.keeps_offsets) note({stream.table, stream.source.topic, stream.offsets});
}

void Streams::note(const StreamEnd& end) {
  std::erase_if(ended_, [&](const StreamEnd& each) {
    return each.table == end.table && each.topic == end.topic;
  });
  ended_.push_back(end);
  if (ended_.size() > kMost) ended_.pop_front();
}

void Streams::note_properties_of(const StreamInfo& stream, Epoch epoch) {
  if (!stream.source.properties.empty()) last_secret_ = epoch;
}

bool Streams::can_advance(const AdvanceStream& advance) const {
  const auto found = streams_.find(advance.stream);
  return found != streams_.end() && chunkwise::can_advance(found->second, advance);
}

void Streams::advance(const AdvanceStream& advance) {
  for (const OffsetStep& step : advance.steps) {
    StreamInfo& stream = streams_.at(advance.stream);
    stream.offsets[step.partition] = step.to;
    if (step.last_record) stream.last_records[step.partition] = *step.last_record;
    if (step.caught_up) stream.caught_up[step.partition] = *step.caught_up;
    if (step.is_keyed_otherwise == true) stream.keyed_otherwise.insert(step.partition);
    if (step.is_keyed_otherwise == false) stream.keyed_otherwise.erase(step.partition);
    std::set<RecordFingerprint>& rejected = stream.rejected[step.partition];
    rejected.erase(rejected.begin(), rejected.lower_bound({step.to}));
    rejected.insert(step.rejected.begin(), step.rejected.end());
    if (rejected.empty()) stream.rejected.erase(step.partition);
  }
}

void Streams::follow(const LayoutChange& change, const Layout& before, Epoch epoch) {
  if (streams_.empty() && ended_.empty()) return;
  for (const TableId removed : change.removed_tables) {
    std::erase_if(ended_, [&](const StreamEnd& each) { return each.table == removed; });
    const auto heir =
        std::ranges::find(change.tables, before.table(removed)->name, &TableInfo::name);
    const TableId next = heir == change.tables.end() ? TableId{} : heir->id;
    for (auto& [id, stream] : streams_) {
      if (stream.table == removed) stream.table = next;
      if (stream.rejects == removed) stream.rejects = next;
      if (!stream.table) note_properties_of(stream, epoch);
    }
  }
  std::erase_if(streams_, [](const auto& entry) { return !entry.second.table; });
}

}  // namespace chunkwise
