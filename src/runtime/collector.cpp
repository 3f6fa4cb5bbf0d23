#include "runtime/collector.h"

#include <utility>

#include "runtime/folder.h"

namespace chunkwise {

void SinkFolder::absorb(const CallTable& table, uint64_t tick_offset) {
  std::vector<Value> arguments;
  for (size_t row = 0; row < table.size(); ++row) {
    arguments.clear();
    for (const auto* columns : {&table.keys, &table.operands}) {
      for (const ValueColumn& column : *columns) {
        arguments.push_back(column.at(row));
      }
    }
    emit(table.ticks[row] + tick_offset, arguments);
  }
}

void SinkFolder::add_call(uint64_t tick, std::span<const Value> arguments) {
  for (size_t i = 0; i < sink_.keys; ++i) {
    table_.keys[i].push_back(arguments[i]);
  }
  add_operands(tick, arguments.subspan(sink_.keys));
}

void SinkFolder::add_operands(uint64_t tick, std::span<const Value> operands) {
  table_.ticks.push_back(tick);
  for (size_t i = 0; i < operands.size(); ++i) {
    table_.operands[i].push_back(operands[i]);
  }
}

void SinkFolder::add_operands(const CallTable& table, std::span<const uint32_t> rows,
                              uint64_t tick_offset) {
  for (const uint32_t row : rows) {
    table_.ticks.push_back(table.ticks[row] + tick_offset);
  }
  for (size_t i = 0; i < sink_.operands; ++i) {
    table_.operands[i].append(table.operands[i], rows);
  }
}

std::vector<uint32_t> SinkFolder::opening_rows(std::span<const uint32_t> groups) const {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < groups.size(); ++row) {
    if (groups[row] == table_.size() + rows.size()) rows.push_back(row);
  }
  return rows;
}

CallTable SinkFolder::take_groups() {
  table_.keys = groups_.take_keys();
  return take_table();
}

CallTable SinkFolder::take_table() {
  groups_.take_keys();
  return std::exchange(table_, {.keys = std::vector<ValueColumn>(sink_.keys),
                                .operands = std::vector<ValueColumn>(sink_.operands)});
}

namespace {

class AllFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override { add_call(tick, arguments); }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    append_calls(table_, table, row_range(0, table.size()), tick_offset);
  }

  CallTable take() override { return take_table(); }
};

class FirstFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    const uint32_t group = group_of(arguments);
    counts_.resize(groups_.size());
    if (counts_[group]++ < options_.limit) add_call(tick, arguments);
  }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    const std::vector<uint32_t> groups = groups_.insert_all(table);
    counts_.resize(groups_.size());
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < groups.size(); ++row) {
      if (counts_[groups[row]]++ < options_.limit) rows.push_back(row);
    }
    append_calls(table_, table, rows, tick_offset);
  }

  CallTable take() override {
    counts_.clear();
    return take_table();
  }

 private:
  std::vector<uint64_t> counts_;
};

class LastFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    drop_earlier();
    const uint32_t group = group_of(arguments);
    const auto operands = arguments.subspan(sink_.keys);
    if (group == table_.size()) return add_operands(tick, operands);
    for (size_t i = 0; i < operands.size(); ++i) {
      table_.operands[i].set(group, operands[i]);
    }
  }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    const std::vector<uint32_t> groups = groups_.insert_all(table);
    if (latest_.empty()) latest_ = row_range(0, kept_ = table_.size());
    for (const uint32_t row : opening_rows(groups)) {
      table_.ticks.push_back(table.ticks[row] + tick_offset);
    }
    latest_.resize(table_.size());
    for (const uint32_t group : groups) {
      latest_[group] = kept_++;
    }
    for (size_t i = 0; i < sink_.operands; ++i) {
      table_.operands[i].append(table.operands[i]);
    }
  }

  CallTable take() override {
    drop_earlier();
    return take_groups();
  }

 private:
  void drop_earlier() {
    if (latest_.empty()) return;
    for (ValueColumn& column : table_.operands) {
      column = pick(column, latest_);
    }
    latest_.clear();
  }

  // Unless it is empty, the operands have `kept_` rows, and this is each group's.
  std::vector<uint32_t> latest_;
  size_t kept_ = 0;
};

std::unique_ptr<SinkFolder> make_folder(const FoldContext& context) {
  switch (context.sink.fold) {
    case Fold::kFirst:
      return std::make_unique<FirstFolder>(context);
    case Fold::kLast:
      return std::make_unique<LastFolder>(context);
    case Fold::kSum:
      return make_sum_folder(context);
    case Fold::kSummary:
      return make_summary_folder(context);
    case Fold::kBest:
      return make_best_folder(context);
    case Fold::kAll:
      break;
  }
  return std::make_unique<AllFolder>(context);
}

}  // namespace

Collector::Collector(const Sink& sink, SinkIndex index, SinkOptions options,
                     std::span<const Class> classes)
    : index_(index),
      most_rows_(options.most_rows),
      folder_(make_folder({sink, options, classes})) {}
Collector::Collector(Collector&&) noexcept = default;
Collector::~Collector() = default;

void Collector::emit(uint64_t tick, std::span<const Value> arguments) {
  try {
    folder_->emit(tick, arguments);
  } catch (const CannotFold& why) {
    throw FoldFailed(index_, why.what());
  }
}

void Collector::absorb(const CallTable& table, uint64_t tick_offset) {
  if (table.size() == 0) return;
  try {
    folder_->absorb(table, tick_offset);
  } catch (const CannotFold& why) {
    throw FoldFailed(index_, why.what());
  }
}

uint32_t Collector::last_group() const {
  return folder_->last_group();
}

void Collector::add_to(uint32_t group, const Value& addend) {
  folder_->add_to(group, addend);
}

uint64_t Collector::least_size() const {
  return folder_->least_size();
}

bool Collector::is_over() const {
  return least_size() > most_rows_;
}

CallTable Collector::take() {
  try {
    return folder_->take();
  } catch (const CannotFold& why) {
    throw FoldFailed(index_, why.what());
  }
}

}  // namespace chunkwise
