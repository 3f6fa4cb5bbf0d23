// kExactSum: each group's sum as floats that do not overlap (Shewchuk's expansions), so that no
// addition rounds and their order does not matter.
#include <cmath>

#include "runtime/folder.h"

namespace chunkwise {
namespace {

class ExactSumFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    add(row_for(tick, arguments), arguments[sink_.keys]);
  }

  void absorb(const CallTable& table, uint64_t tick_offset) override {
    absorbing_ = true;
    SinkFolder::absorb(table, tick_offset);
    absorbing_ = false;
  }

  CallTable take() override {
    for (size_t group = 0; group < parts_.size(); ++group) {
      std::vector<Value> parts;
      for (const double part : parts_[group]) {
        parts.push_back(Value::real(part));
      }
      table_.operands[0].set(group, Value::tuple(std::move(parts)));
    }
    parts_.clear();
    return take_groups();
  }

 private:
  uint32_t row_for(uint64_t tick, std::span<const Value> arguments) {
    const uint32_t group = group_of(arguments);
    if (group == table_.size()) {
      add_operands(tick, arguments.subspan(sink_.keys));
      parts_.emplace_back();
    }
    return group;
  }

  void add(uint32_t group, const Value& operand) {
    if (absorbing_) {
      for (const Value& part : operand.items()) {
        grow(parts_[group], part.as_float());
      }
      return;
    }
    // Below this bound no order of the addends can overflow on the way.
    constexpr double kLargest = 0x1p900;
    if (operand.kind() == Kind::kInt || operand.kind() == Kind::kBool) {
      grow(parts_[group], static_cast<double>(operand.number()));
    } else if (operand.kind() == Kind::kFloat && std::abs(operand.as_float()) < kLargest) {
      grow(parts_[group], operand.as_float());
    } else {
      throw CannotFold("an addend is not a finite float");
    }
  }

  static void grow(std::vector<double>& parts, double addend) {
    size_t kept = 0;
    for (const double part : parts) {
      const double sum = addend + part;
      const double from_part = sum - addend;
      const double lost = (addend - (sum - from_part)) + (part - from_part);
      if (lost != 0) parts[kept++] = lost;
      addend = sum;
    }
    parts.resize(kept);
    parts.push_back(addend);
  }

  std::vector<std::vector<double>> parts_;
  bool absorbing_ = false;
};

}  // namespace

std::unique_ptr<SinkFolder> make_exact_sum_folder(const FoldContext& context) {
  return std::make_unique<ExactSumFolder>(context);
}

}  // namespace chunkwise
