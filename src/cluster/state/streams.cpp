#include "cluster/state/streams.h"

#include "cluster/state/commands.h"

namespace chunkwise {

Error stream_exists_error(std::string_view table, std::string_view topic) {
  return {ErrorCode::kInvalidInput, "'{}' already has a stream from the topic '{}'", table, topic};
}

void Streams::add(const StreamInfo& stream, const Layout& layout) {
  const TableInfo* table = layout.table(stream.table);
  if (table == nullptr || (stream.rejects && layout.table(stream.rejects) == nullptr)) {
    throw table_dropped_error();
  }
  if (stream.offsets.empty()) {
    const auto found = streams_.find(stream.id);
    if (found == streams_.end()) throw stream_overtaken_error();
    // Commands of format 3 leave the version at 0.
    if (stream.version != 0 && stream.version != found->second.version + 1)
      throw stream_overtaken_error();
    StreamInfo before = std::exchange(found->second, stream);
    found->second.offsets = std::move(before.offsets);
    found->second.last_records = std::move(before.last_records);
    found->second.caught_up = std::move(before.caught_up);
    return;
  }
  for (const auto& [id, other] : streams_) {
    if (other.table != stream.table || other.source.topic != stream.source.topic) continue;
    throw stream_exists_error(table->name, stream.source.topic);
  }
  if (streams_.size() == kMost) {
    throw Error(ErrorCode::kLimitExceeded, "a cluster can have {} streams", kMost);
  }
  streams_.emplace(stream.id, stream);
}

bool Streams::can_advance(const AdvanceStream& advance) const {
  const auto found = streams_.find(advance.stream);
  return found != streams_.end() && found->second.version == advance.version &&
         std::ranges::all_of(advance.steps, [&](const OffsetStep& step) {
           return found->second.offset_of(step.partition) == step.from && step.from <= step.to;
         });
}

void Streams::advance(const AdvanceStream& advance) {
  for (const OffsetStep& step : advance.steps) {
    StreamInfo& stream = streams_.at(advance.stream);
    stream.offsets[step.partition] = step.to;
    if (step.last_record) stream.last_records[step.partition] = *step.last_record;
    if (step.caught_up) stream.caught_up[step.partition] = *step.caught_up;
  }
}

void Streams::follow(const LayoutChange& change, const Layout& before) {
  if (streams_.empty()) return;
  for (const TableId removed : change.removed_tables) {
    const auto heir =
        std::ranges::find(change.tables, before.table(removed)->name, &TableInfo::name);
    const TableId next = heir == change.tables.end() ? TableId{} : heir->id;
    for (auto& [id, stream] : streams_) {
      if (stream.table == removed) stream.table = next;
      if (stream.rejects == removed) stream.rejects = next;
    }
  }
  std::erase_if(streams_, [](const auto& entry) { return !entry.second.table; });
}

}  // namespace chunkwise
