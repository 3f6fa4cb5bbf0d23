// The part of a Collector that depends on the fold. Methods throw CannotFold.
#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "runtime/collector.h"
#include "runtime/group_index.h"

namespace chunkwise {

struct FoldContext {
  const Sink& sink;
  SinkOptions options;
  std::span<const Class> classes;
};

class SinkFolder {
 public:
  explicit SinkFolder(const FoldContext& context)
      : sink_(context.sink),
        options_(context.options),
        classes_(context.classes),
        groups_(sink_.keys, classes_) {
    take_table();
  }
  virtual ~SinkFolder() = default;

  virtual void emit(uint64_t tick, std::span<const Value> arguments) = 0;
  // By default, emits each row.
  virtual void absorb(const CallTable& table, uint64_t tick_offset);
  virtual CallTable take() = 0;
  uint32_t last_group() const { return table_.addend_rows.back(); }
  void add_to(uint32_t group, const Value& addend) {
    table_.addend_rows.push_back(group);
    table_.addends.push_back(addend);
  }
  size_t least_size() const { return std::max(table_.size(), groups_.size()); }

 protected:
  uint32_t group_of(std::span<const Value> arguments) {
    return groups_.insert(arguments.first(sink_.keys));
  }
  // For folds whose rows are calls.
  void add_call(uint64_t tick, std::span<const Value> arguments);
  // For folds whose rows are groups, and whose keys are therefore in `groups_`.
  void add_operands(uint64_t tick, std::span<const Value> operands);
  // Likewise for these rows of another table.
  void add_operands(const CallTable& table, std::span<const uint32_t> rows, uint64_t tick_offset);
  // Of the rows with these `groups`, those that begin one which `table_` lacks.
  std::vector<uint32_t> opening_rows(std::span<const uint32_t> groups) const;
  CallTable take_groups();
  CallTable take_table();

  Sink sink_;
  SinkOptions options_;
  std::span<const Class> classes_;
  GroupIndex groups_;
  CallTable table_;
};

std::unique_ptr<SinkFolder> make_sum_folder(const FoldContext& context);
std::unique_ptr<SinkFolder> make_summary_folder(const FoldContext& context);
std::unique_ptr<SinkFolder> make_best_folder(const FoldContext& context);

}  // namespace chunkwise
