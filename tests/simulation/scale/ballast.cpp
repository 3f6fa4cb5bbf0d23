#include "simulation/scale/ballast.h"

namespace chunkwise::simulation {
namespace {

constexpr size_t kPageRecords = 16;
constexpr size_t kCompression = 3;  // That of the benchmark's records.
constexpr Duration kPatience = 60s;
constexpr int kAttempts = 3;

}  // namespace

void Ballast::create() {
  // One command cannot make them all, so each of its ranges may stand for several.
  const int64_t several = ranges_ <= int64_t{kMaxCuts} ? 1 : ranges_ / std::ssize(world_.machines);
  std::vector<int64_t> cuts;
  for (int64_t range = several; range < ranges_; range += several) {
    cuts.push_back(range * World::kSerials);
  }
  table_ = world_.create_table("ballast", cuts);
  if (several == 1) return;
  ChangeRanges splits;
  const Layout& layout = world_.machines[0].server().store.view().layout();
  for (int64_t first = 0; first < ranges_; first += several) {
    const Range& whole = layout.range_at(table_, world_.key(first * World::kSerials));
    SplitRange split{whole.id, whole.version};
    for (int64_t range = first + 1; range < std::min(first + several, ranges_); ++range) {
      split.cuts.push_back(world_.key(range * World::kSerials));
    }
    if (!split.cuts.empty()) splits.changes.emplace_back(std::move(split));
  }
  world_.simulator.run(world_.call(world_.machines[0], kPatience, [&](Server& server, Time end) {
    return server.store.client().submit(splits, end);
  }));
}

void Ballast::load(size_t range_bytes) {
  load_ = load_.next();
  world_.simulator.run([&]() -> Task<> {
    std::vector<Task<>> shares;
    for (size_t machine = 0; machine < world_.machines.size(); ++machine) {
      shares.push_back(stage_share(machine, range_bytes));
    }
    co_await when_all(std::move(shares));
    co_await world_.call(world_.machines.back(), kPatience, [this](Server& server, Time deadline) {
      return server.store.commit_load(load_, ranges_, deadline);
    });
  });
}

Task<> Ballast::stage_share(size_t machine, size_t range_bytes) {
  const auto edge = [&](size_t index) { return ranges_ * index / world_.machines.size(); };
  for (uint64_t page = edge(machine); page < edge(machine + 1); ++page) {
    RecordBatch records = RecordBatch::with_all_columns(world_.schema);
    while (records.size < kPageRecords) {
      add_record(records, static_cast<int64_t>(page), range_bytes / kPageRecords);
    }
    const auto stage = [this, page, records](Server& server, Time deadline) {
      return server.store.stage_load(load_, table_, page, records, deadline);
    };
    for (int tries = 1; true; ++tries) {
      const Result<> staged =
          co_await attempt(world_.call(world_.machines[machine], kPatience, stage));
      if (staged) break;
      if (tries == kAttempts) throw Violation("a page was not staged: {}", staged.error().what());
    }
  }
}

WriteBatch Ballast::scattered_batch(size_t count, size_t bytes, WriteKind kind) {
  RecordBatch records = RecordBatch::with_all_columns(world_.schema);
  while (records.size < count) {
    const auto range = static_cast<int64_t>(world_.random().below(ranges_));
    add_record(records, range, bytes / count);
  }
  return WriteBatch::make(world_.schema, std::move(records), kind);
}

void Ballast::add_record(RecordBatch& records, int64_t range, size_t bytes) {
  std::string note;
  while (note.size() < bytes / kCompression) {
    note += encode(world_.random().next() & 0x7f7f7f7f7f7f7f7f);  // Valid UTF-8.
  }
  note.resize(bytes, 'x');
  records.columns[0].append(range);
  records.columns[1].append(++serials_);
  records.columns[2].append(serials_);
  records.columns[3].append(std::string_view(note));
  ++records.size;
}

}  // namespace chunkwise::simulation
