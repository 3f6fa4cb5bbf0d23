#include "collections/plan_cache.h"

#include <algorithm>
#include <list>

#include "base/codec.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr size_t kMostPlans = 48;
constexpr size_t kMostProgramBytes = 64 << 10;
constexpr int64_t kMostValueBytes = 64 << 10;
// An iteration would otherwise push out the plans of all other loops.
constexpr size_t kMostForOneProgram = 8;

bool is_watchable(Kind kind) {
  return kind == Kind::kInt || kind == Kind::kFloat ||
         (kind >= Kind::kTimestamp && kind <= Kind::kTimedelta);
}

// Takes the value's size off `room`.
bool fits(const Value& value, int64_t& room) {
  room -= static_cast<int64_t>(sizeof value + value.text().size());
  return room >= 0 &&
         std::ranges::all_of(value.items(), [&](const Value& item) { return fits(item, room); });
}

class Entry {
 public:
  Entry(Bytes program, LoweredLoop loop) : program_(std::move(program)), loop_(std::move(loop)) {
    for (VariableFacts& facts : loop_.facts) {
      facts.value = watch(facts.value);
    }
    plan_ = std::make_shared<const Plan>(plan_loop(loop_));
    for (Number& number : numbers_) {
      number.shaped_plan = number.watch->was_read;
    }
    loop_.program = {};
  }

  const Bytes& program() const { return program_; }
  const std::shared_ptr<const Plan>& plan() const { return plan_; }
  void release() { in_use_ = false; }

  // Whether the plan is now that of `loop`, which has the same program.
  bool adopt(const LoweredLoop& loop) {
    // This names every member, so that a new one cannot be forgotten.
    const auto& [program, facts, line, source, is_out_of_order, is_of_drivers_items, most_sent,
                 grouper, fusion] = loop;
    if (facts.size() != loop_.facts.size()) return false;
    size_t next = 0;
    for (size_t i = 0; i < facts.size() && !in_use_; ++i) {
      set_numbers(facts[i].value, next);
    }
    const bool is_same = facts == loop_.facts && line == loop_.line && source == loop_.source &&
                         is_out_of_order == loop_.is_out_of_order &&
                         is_of_drivers_items == loop_.is_of_drivers_items &&
                         most_sent == loop_.most_sent && grouper == loop_.grouper &&
                         fusion == loop_.fusion;
    in_use_ |= is_same;
    return is_same;
  }

  std::optional<LoopResults> results(const LoweredLoop& loop, const analysis::IndexSet& variables) {
    const auto known =
        std::ranges::find(results_, variables, [](auto& each) { return each.first; });
    if (known != results_.end()) return known->second;
    return results_.emplace_back(variables, find_results(loop, variables)).second;
  }

 private:
  struct Number {
    std::shared_ptr<Value::Watch> watch;
    bool shaped_plan = false;
  };

  Value watch(const Value& value) {
    if (is_watchable(value.kind())) {
      numbers_.push_back({std::make_shared<Value::Watch>()});
      numbers_.back().watch->number = value.number();
      return Value::watched(value.kind(), numbers_.back().watch);
    }
    if (value.items().empty()) return value;
    std::vector<Value> items;
    for (const Value& item : value.items()) {
      items.push_back(watch(item));
    }
    return value.kind() == Kind::kBuilt
               ? Value::of_text(Kind::kBuilt, std::string(value.text()), std::move(items))
               : Value::of_items(value.kind(), std::move(items), value.number());
  }

  // In the order of `watch`. If the shapes differ, the comparison that follows finds it.
  void set_numbers(const Value& value, size_t& next) {
    if (is_watchable(value.kind()) && next < numbers_.size()) {
      const Number& number = numbers_[next++];
      if (!number.shaped_plan) number.watch->number = value.number();
    }
    for (const Value& item : value.items()) {
      set_numbers(item, next);
    }
  }

  Bytes program_;
  LoweredLoop loop_;
  std::vector<Number> numbers_;
  std::shared_ptr<const Plan> plan_;
  std::vector<std::pair<analysis::IndexSet, std::optional<LoopResults>>> results_;
  bool in_use_ = true;
};

// The most recently used first.
std::list<Entry>& entries() {
  static auto* const kept = new std::list<Entry>;
  return *kept;
}

}  // namespace

std::shared_ptr<const Plan> cached_plan(const LoweredLoop& loop) {
  Bytes program = encode(loop.program);
  int64_t room = kMostValueBytes;
  if (program.size() > kMostProgramBytes ||
      !std::ranges::all_of(loop.facts, [&](auto& facts) { return fits(facts.value, room); })) {
    return std::make_shared<const Plan>(plan_loop(loop));
  }
  std::list<Entry>& kept = entries();
  size_t alike = 0;
  for (auto entry = kept.begin(); entry != kept.end(); ++entry) {
    if (entry->program() != program) continue;
    if (entry->adopt(loop)) {
      CW_PROBE("a plan was reused");
      kept.splice(kept.begin(), kept, entry);
      return entry->plan();
    }
    if (++alike < kMostForOneProgram) continue;
    kept.erase(entry);
    break;
  }
  if (kept.size() == kMostPlans) kept.pop_back();
  return kept.emplace_front(std::move(program), loop).plan();
}

std::optional<LoopResults> cached_results(const LoweredLoop& loop, const Plan& plan,
                                          const analysis::IndexSet& variables) {
  const auto entry =
      std::ranges::find(entries(), &plan, [](auto& each) { return each.plan().get(); });
  return entry != entries().end() ? entry->results(loop, variables) : find_results(loop, variables);
}

void forget_plans() {
  entries().clear();
}

void release_plans() {
  std::ranges::for_each(entries(), &Entry::release);
}

}  // namespace chunkwise
