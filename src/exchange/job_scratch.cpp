#include "exchange/job_scratch.h"

namespace chunkwise::exchange {
namespace {

bool have_same_types(const Schema& left, const Schema& right) {
  const auto type_of = [](const Column& column) { return std::pair(column.type, column.nullable); };
  return left.key == right.key && left.is_hashed() == right.is_hashed() &&
         std::ranges::equal(left.columns, right.columns, {}, type_of, type_of);
}

}  // namespace

SegmentPtr Parts::at(const Key& key) const {
  const auto next = parts_.upper_bound(key);
  if (next == parts_.begin()) return nullptr;
  const SegmentPtr& part = std::prev(next)->second;
  return part->label().keys.contains(key) ? part : nullptr;
}

void Parts::add(const SegmentPtr& part) {
  const KeyInterval& keys = part->label().keys;
  if (const SegmentPtr old = at(keys.begin); old && old->label().keys.contains(keys)) return;
  auto next = parts_.lower_bound(keys.begin);
  while (next != parts_.end() && keys.contains(next->second->label().keys)) {
    next = parts_.erase(next);
  }
  parts_[keys.begin] = part;
}

bool JobScratch::is_busy() const {
  return std::ranges::any_of(tables_,
                             [](const auto& table) { return !table.second->tasks.empty(); });
}

bool JobScratch::is_empty() const {
  const auto has_rows = [](const Inbox& inbox) {
    return !inbox.stored.empty() || !inbox.loose.empty();
  };
  const auto is_bare = [&](const auto& entry) {
    const Table& table = *entry.second;
    return table.parts.empty() && table.copies.empty() && !has_rows(table.own) &&
           !has_rows(table.passing);
  };
  return *account_ == 0 && runs_.empty() && broadcasts_.empty() && !is_busy() &&
         std::ranges::all_of(tables_, is_bare);
}

void JobScratch::follow(const Inventory& inventory) {
  if (inventory.version <= inventory_.version) return;
  inventory_ = inventory;
  has_news_ = true;
  std::erase_if(runs_,
                [&](const auto& run) { return !inventory_.keeps_runs_of(run.second.generation); });
  std::erase_if(tables_, [&](const auto& table) {
    return !std::ranges::binary_search(inventory_.tables, table.first);
  });
}

const std::shared_ptr<JobScratch::Table>& JobScratch::table(ScratchId id) {
  if (!std::ranges::binary_search(inventory_.tables, id)) {
    throw Error(ErrorCode::kScratchLost, "the job has dropped its scratch table {}", id);
  }
  std::shared_ptr<Table>& table = tables_[id];
  if (!table) table = std::make_shared<Table>();
  return table;
}

void JobScratch::begin_run(RunId id, uint64_t generation, Schema schema) {
  if (inventory_.keeps_runs_of(generation)) runs_[id] = {generation, std::move(schema)};
}

void JobScratch::add_to_run(RunId id, const Schema& schema, Batches batches) {
  const auto found = runs_.find(id);
  if (found == runs_.end()) return;
  if (!have_same_types(found->second.schema, schema)) {
    throw Error(ErrorCode::kInvalidInput, "the parts of a run do not have one schema");
  }
  std::ranges::move(batches, std::back_inserter(found->second.batches));
}

JobScratch::Run& JobScratch::run(RunId id) {
  const auto found = runs_.find(id);
  if (found == runs_.end()) throw lost_on(self_, "it does not have a run that it kept");
  return found->second;
}

Batches JobScratch::look(const Step& step, const Input& input) {
  Batches batches;
  std::set<RunId> seen;
  for (const RowRun& run : input.runs) {
    const auto found = runs_.find(run.id);
    if (found == runs_.end() || !seen.insert(run.id).second) {
      throw lost_on(self_, "it does not have a run that it wrote");
    }
    if (!have_same_types(found->second.schema, step.schema)) {
      throw Error(ErrorCode::kInvalidInput, "a run does not have the schema of its table");
    }
    for (const StoredRows& batch : found->second.batches) {
      StoredRows& copy = batches.emplace_back(batch);
      if (input.position) copy.move_positions(step.schema, *input.position, run.first_position);
    }
  }
  return batches;
}

Batches JobScratch::take(const Step& step, const Input& input) {
  Batches batches = look(step, input);
  for (const RowRun& run : input.runs) {
    if (!runs_.at(run.id).has_copy) runs_.erase(run.id);
  }
  return batches;
}

}  // namespace chunkwise::exchange
