#include "codegen/machine/tallies.h"

#include <algorithm>

#include "base/probe.h"
#include "codegen/machine/session.h"

namespace chunkwise::codegen {
namespace {

// With fewer rows than this passing the filter, the body is quicker than working out every row.
constexpr size_t kLeastShareOfRows = 12;
// Breaking off for the body costs about as much as this many calls gain.
constexpr size_t kCallsPerBreak = 12;
constexpr int kMostFailures = 6;

}  // namespace

Tallies::Tallies(Session& session) : session_(session), bits_(session.manifest.tallies.size()) {
  const std::vector<TallyPlan>& plans = session.manifest.tallies;
  uint32_t last_array = 0;
  for (const TallyPlan& plan : plans) {
    tallies_.emplace_back(plan);
    for (const uint32_t array : plan.key_arrays)
      last_array = std::max(last_array, array);
    last_array = std::max(last_array, plan.addend_array.value_or(0));
    // One call after another is made for the whole block, which would reorder a sum that has two.
    keeps_order_ &= std::ranges::count(plans, plan.sink, &TallyPlan::sink) == 1 ||
                    !session.sinks[plan.sink].addends().needs_order();
  }
  words_.resize(plans.empty() ? 0 : last_array + 1);
  session.frame.tally_bits = bits_.data();
  session.frame.tally_words = words_.data();
}

bool Tallies::wanted(size_t passed, size_t rows) {
  if (tallies_.empty() || !keeps_order_ || passed * kLeastShareOfRows < rows) return false;
  if (blocks_to_skip_ == 0) return true;
  --blocks_to_skip_;
  return false;
}

void Tallies::find_groups(Tally& tally) {
  const TallyPlan& plan = tally.plan;
  RowBits& for_body = session_.frame.filter_bits;
  const std::span rows(tally.rows.data(), tally.count);
  if (plan.key_arrays.empty()) {
    if (session_.frame.sinks[plan.sink].groups > 0) return;
    for (const uint16_t row : rows)
      for_body.set(row);
    return;
  }
  std::array<const int64_t*, kMaxTallyArrays> keys{};
  for (size_t i = 0; i < plan.key_arrays.size(); ++i)
    keys[i] = words_[plan.key_arrays[i]].data();
  session_.indexes[plan.key_index].find_all(keys.data(), rows, tally.groups.data(), for_body);
}

bool Tallies::prepare(size_t rows) {
  RowBits& for_body = session_.frame.filter_bits;
  const size_t groups = rows / kFilterLanes;
  for_body.clear_from(groups);
  calls_ = 0;
  for (size_t i = 0; i < tallies_.size(); ++i) {
    Tally& tally = tallies_[i];
    bits_[i].clear_from(groups);
    // The words of the body's rows may be wrong, which at worst makes their keys look new.
    tally.count = list_rows(bits_[i], groups, tally.rows);
    tally.done = 0;
    find_groups(tally);
    calls_ += tally.count;
  }
  if (for_body.count() * kCallsPerBreak > calls_) {
    leave_all_to_body();
    return false;
  }
  CW_PROBE("codegen.tallied_block");
  failures_ = 0;
  return true;
}

void Tallies::leave_all_to_body() {
  for (const RowBits& bits : bits_)
    session_.frame.filter_bits |= bits;
  failures_ = std::min(failures_ + 1, kMostFailures);
  blocks_to_skip_ = (1 << failures_) / 4;
}

void Tallies::make_calls(Tally& tally, size_t end) {
  const TallyPlan& plan = tally.plan;
  const size_t count = end - tally.done;
  if (count == 0 || !(plan.literal_addend || plan.addend_array)) return;
  SinkState& state = session_.frame.sinks[plan.sink];
  while (state.addend_count + count > state.addend_capacity) {
    session_.sinks[plan.sink].addends().grow();
  }
  int64_t* const addends = state.addends + state.addend_count;
  if (plan.literal_addend) {
    std::fill_n(addends, count, *plan.literal_addend);
  } else {
    const int64_t* const words = words_[*plan.addend_array].data();
    const uint16_t* const rows = &tally.rows[tally.done];
    for (size_t i = 0; i < count; ++i)
      addends[i] = words[rows[i]];
  }
  if (!plan.key_arrays.empty()) {
    std::copy_n(&tally.groups[tally.done], count, state.addend_rows + state.addend_count);
  }
  state.addend_count += count;
}

void Tallies::advance(size_t row, size_t next) {
  for (Tally& tally : tallies_) {
    const uint16_t* const rows = tally.rows.data();
    size_t end = std::lower_bound(rows + tally.done, rows + tally.count, row) - rows;
    make_calls(tally, end);
    while (end < tally.count && rows[end] < next)
      ++end;
    tally.done = end;
  }
}

}  // namespace chunkwise::codegen
