// kSum: totals where the order of the addends cannot matter, and otherwise the addends in order.
#include <algorithm>
#include <cmath>
#include <utility>

#include "base/decimal_word.h"
#include "runtime/float_sum.h"
#include "runtime/folder.h"
#include "runtime/leaders.h"
#include "runtime/totals.h"

namespace chunkwise {
namespace {

class SumFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    const uint32_t group = group_of(arguments);
    if (group == table_.size()) {
      add_operands(tick, arguments.subspan(sink_.keys));
      table_.operands[0].set(group, Value::integer(0));
    }
    add_to(group, arguments[sink_.keys]);
    emitted_ = true;
    last_runs_.clear();
  }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    const size_t known = table_.size();
    const bool was_listed = !table_.addend_rows.empty();
    const bool listed = !table.addend_rows.empty();
    if (listed && !was_listed) list_zeros(table_, row_range(0, known));

    const std::vector<uint32_t> groups = groups_.insert_all(table);
    const std::vector<uint32_t> opening = opening_rows(groups);
    add_operands(table, opening, tick_offset);
    if (!listed && !was_listed && !add_small_integers(table, groups, opening)) {
      add_totals(table.operands[0], groups, opening);
    }
    if (listed) {
      append_addends(table, groups);
    } else if (was_listed) {
      list_zeros(table, groups);
    }
    add_hidden(table_, table, groups);
    table_.magnitude += table.magnitude;
    table_.has_bools = table_.has_bools || table.has_bools;
  }

  void emit_all(CallTable calls) override {
    if (!options_.ordered && take_as_totals(calls)) return absorb(calls, 0);
    SumFolder apart({sink_, options_, classes_});
    apart.SinkFolder::absorb(calls, 0);
    absorb(apart.take(), 0);
  }

  CallTable take() override {
    if (emitted_ && !options_.ordered) try_totals();
    emitted_ = false;
    last_runs_.clear();
    return take_groups();
  }

 private:
  // Each call of an int or a bool is a total by itself.
  static bool take_as_totals(CallTable& calls) {
    ValueColumn& addends = calls.operands[0];
    if (Scalars* const flat = addends.flat();
        flat != nullptr && flat->kind == Kind::kBool && flat->nones.empty()) {
      addends = ValueColumn(std::exchange(flat->words, {}));
      calls.has_bools = true;
    }
    if (addends.integers() == nullptr) return take_decimals_as_totals(calls);
    unsigned __int128 sizes = 0;
    for (const int64_t addend : *addends.integers()) {
      sizes += addend < 0 ? -static_cast<uint64_t>(addend) : addend;
    }
    calls.magnitude = static_cast<double>(sizes) * kRoundingAllowance;
    return true;
  }

  // And so is each of short Decimals with one exponent.
  static bool take_decimals_as_totals(CallTable& calls) {
    const Scalars* const flat = calls.operands[0].flat();
    if (flat == nullptr || flat->kind != Kind::kDecimal || !flat->nones.empty()) return false;
    const int exponent = exponent_of(flat->words[0]);
    unsigned __int128 sizes = 0;
    for (const int64_t word : flat->words) {
      if (exponent_of(word) != exponent) return false;
      sizes += std::abs(coefficient_of(word));
    }
    calls.magnitude = static_cast<double>(sizes) * std::pow(10.0, exponent) * kRoundingAllowance;
    return true;
  }

  // As add_totals, with no branch for each row. False, with nothing changed, if any might overflow.
  bool add_small_integers(const CallTable& table, std::span<const uint32_t> groups,
                          std::span<const uint32_t> opening) {
    const std::vector<int64_t>* const addends = table.operands[0].integers();
    std::vector<int64_t>* const totals = table_.operands[0].integers();
    if (addends == nullptr || totals == nullptr || !(table_.magnitude + table.magnitude < 0x1p62)) {
      return false;
    }
    std::fill(totals->end() - std::ssize(opening), totals->end(), 0);
    auto* const sums = reinterpret_cast<uint64_t*>(totals->data());
    for (size_t row = 0; row < groups.size(); ++row) {
      sums[groups[row]] += (*addends)[row];
    }
    return true;
  }

  // Those of the `opening` rows are there already.
  void add_totals(const ValueColumn& addends, std::span<const uint32_t> groups,
                  std::span<const uint32_t> opening) {
    const std::optional<ScalarsView> words = addends.scalars();
    ValueColumn& totals = table_.operands[0];
    for (uint32_t row = 0; row < groups.size(); ++row) {
      if (!opening.empty() && opening.front() == row) {
        opening = opening.subspan(1);
      } else if (!words || words->is_none(row) ||
                 !add_word(totals, groups[row], words->kind, words->word(row))) {
        totals.set(groups[row], add_exactly(totals.at(groups[row]), addends.at(row)));
      }
    }
  }

  // The usual cases, without boxing. False, with nothing changed, for any other.
  static bool add_word(ValueColumn& totals, uint32_t group, Kind kind, int64_t word) {
    int64_t sum = 0;
    if (std::vector<int64_t>* const integers = totals.integers()) {
      if (kind != Kind::kInt || __builtin_add_overflow((*integers)[group], word, &sum))
        return false;
      return (*integers)[group] = sum, true;
    }
    Scalars* const flat = totals.flat();
    if (flat == nullptr || flat->kind != kind || kind != Kind::kDecimal) return false;
    int64_t& total = flat->words[group];
    sum = decimal_word(coefficient_of(total) + coefficient_of(word), exponent_of(word));
    if (sum == 0 || exponent_of(total) != exponent_of(word)) return false;
    return total = sum, true;
  }

  // Totals can join a list of addends only if they were all zeros, as `x if c else 0` often gives.
  void list_zeros(const CallTable& totals, std::span<const uint32_t> groups) {
    if (groups.empty()) return;
    if (totals.magnitude != 0 || totals.has_bools || totals.operands[0].integers() == nullptr) {
      throw CannotFold("its addends are of several types");
    }
    last_runs_.clear();
    for (const uint32_t group : groups) {
      table_.addend_rows.push_back(group);
      table_.addends.push_back(Value::integer(0));
    }
  }

  void append_addends(const CallTable& table, std::span<const uint32_t> groups) {
    if (!table.runs.empty()) return append_with_runs(table, groups);
    last_runs_.clear();
    for (const uint32_t row : table.addend_rows) {
      table_.addend_rows.push_back(groups[row]);
    }
    table_.addends.append(table.addends);
  }

  // A group's runs that follow each other become one, so merged results stay small.
  void append_with_runs(const CallTable& table, std::span<const uint32_t> groups) {
    last_runs_.resize(table_.size(), kNoRun);
    auto run = table.runs.begin();
    for (size_t position = 0; position < table.addend_rows.size(); ++position) {
      const uint32_t group = groups[table.addend_rows[position]];
      const Value addend = table.addends.at(position);
      size_t& last = last_runs_[group];
      if (run == table.runs.end() || run->position != position) {
        last = kNoRun;
      } else if (last != kNoRun && extend(table_.runs[last], *run)) {
        if (addend.kind() == Kind::kFloat) table_.addends.set(table_.runs[last].position, addend);
        ++run;
        continue;
      } else {
        last = table_.runs.size();
        table_.runs.emplace_back(*run++).position = table_.addend_rows.size();
      }
      table_.addend_rows.push_back(group);
      table_.addends.push_back(addend);
    }
  }

  void try_totals() {
    if (table_.addends.floats() != nullptr) return;
    std::vector<Value> totals(table_.size());
    double magnitude = 0;
    bool has_bools = false;
    for (size_t i = 0; i < table_.addend_rows.size(); ++i) {
      const Value addend = table_.addends.at(i);
      const auto size = magnitude_of(addend);
      if (!size) return;
      magnitude += *size;
      has_bools = has_bools || addend.kind() == Kind::kBool;
      Value& total = totals[table_.addend_rows[i]];
      try {
        total = total.bound() ? add_exactly(total, addend) : addend;
      } catch (const CannotFold&) {
        return;
      }
    }
    table_.operands[0] = {};
    for (const Value& total : totals) {
      table_.operands[0].push_back(total);
    }
    table_.magnitude = magnitude;
    table_.has_bools = has_bools;
    table_.addend_rows.clear();
    table_.addends = {};
  }

  static constexpr size_t kNoRun = SIZE_MAX;
  std::vector<size_t> last_runs_;  // By group: the run that its addends end with.
  bool emitted_ = false;
};

}  // namespace

std::unique_ptr<SinkFolder> make_sum_folder(const FoldContext& context) {
  return std::make_unique<SumFolder>(context);
}

}  // namespace chunkwise
