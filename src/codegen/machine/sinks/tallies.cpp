#include "codegen/machine/sinks/tallies.h"

#include <algorithm>

#include "base/probe.h"
#include "base/vector_clones.h"
#include "codegen/machine/session.h"

namespace chunkwise::codegen {
namespace {

// With fewer rows than this passing the filter, the body is quicker than working out every row.
constexpr size_t kLeastShareOfRows = 12;
// Breaking off for the body costs about as much as this many calls gain.
constexpr size_t kCallsPerBreak = 12;
constexpr int kMostFailures = 6;

CW_VECTOR_CLONES bool all_found(const uint32_t* groups, size_t count) {
  uint32_t greatest = 0;
  for (size_t i = 0; i < count; ++i)
    greatest = std::max(greatest, groups[i]);
  return greatest != KeyIndex::kMissing;
}

// They are usually few, so it halves its way to them.
template <class Visit>
void for_each_missing(std::span<const uint32_t> groups, Visit visit, size_t first = 0) {
  constexpr size_t kFew = 32;
  if (all_found(groups.data(), groups.size())) return;
  if (groups.size() > kFew) {
    const size_t half = std::bit_floor(groups.size() - 1);
    for_each_missing(groups.first(half), visit, first);
    return for_each_missing(groups.subspan(half), visit, first + half);
  }
  for (size_t i = 0; i < groups.size(); ++i) {
    if (groups[i] == KeyIndex::kMissing) visit(first + i);
  }
}

}  // namespace

Tallies::Tallies(Session& session) : session_(session), bits_(session.manifest.tallies.size()) {
  const std::vector<TallyPlan>& plans = session.manifest.tallies;
  uint32_t last_array = 0;
  for (const TallyPlan& plan : plans) {
    tallies_.emplace_back(plan, bits_[tallies_.size()], KeyArray(plan.key_arrays.size()));
    keys_.resize(std::max(keys_.size(), plan.key_arrays.size()));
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

void Tallies::clear() {
  for (Tally& tally : tallies_)
    tally.array.clear();
}

// An entry that has no atom gives zero, which the index does not hold.
void Tallies::codes_to_atoms(const TallyPlan& plan, size_t begin, size_t end) {
  for (const auto& [word, column] : plan.coded_words) {
    const int64_t* const atoms = session_.frame.texts[column];
    int64_t* const keys = keys_[word].data();
    for (size_t call = begin; call < end; ++call)
      keys[call] = atoms[keys[call]];
  }
}

// Lists the calls with new keys in `missing_`.
void Tallies::look_up(Tally& tally, std::span<uint32_t> groups) {
  const KeyIndex& index = session_.indexes[tally.plan.key_index];
  uint64_t dictionaries = 0;
  for (const auto& [word, column] : tally.plan.coded_words)
    dictionaries += session_.dictionaries.changes(column);
  if (std::exchange(tally.dictionaries, dictionaries) != dictionaries) tally.array.forget();
  missing_.clear();
  if (!tally.array.find_all(keys_.data(), groups)) {
    codes_to_atoms(tally.plan, 0, groups.size());
    index.find_all(keys_.data(), groups);
    return for_each_missing(groups, [&](size_t call) { missing_.push_back(call); });
  }
  for_each_missing(groups, [&](size_t call) {
    uint32_t& group = tally.array.group_of(call);
    if (group == KeyIndex::kMissing) {
      codes_to_atoms(tally.plan, call, call + 1);
      group = index.find(keys_.data(), call);
    }
    groups[call] = group;
    if (group == KeyIndex::kMissing) missing_.push_back(call);
  });
}

void Tallies::find_groups(Tally& tally, size_t count) {
  const TallyPlan& plan = tally.plan;
  RowBits& for_body = session_.frame.filter_bits;
  if (plan.key_arrays.empty()) {
    if (session_.frame.sinks[plan.sink].groups == 0) for_body |= tally.bits;
    return;
  }
  for (size_t i = 0; i < plan.key_arrays.size(); ++i)
    picker_.pick(tally.bits, words_[plan.key_arrays[i]], keys_[i]);
  look_up(tally, {tally.groups.data(), count});
  if (missing_.empty()) return;
  RowList rows;
  picker_.list(tally.bits, rows);
  for (const uint16_t call : missing_)
    for_body.set(rows[call]);
}

bool Tallies::prepare(size_t rows) {
  RowBits& for_body = session_.frame.filter_bits;
  const size_t groups = rows / kFilterLanes;
  for_body.clear_from(groups);
  calls_ = 0;
  for (size_t i = 0; i < tallies_.size(); ++i) {
    Tally& tally = tallies_[i];
    bits_[i].clear_from(groups);
    const size_t count = tally.bits.count();
    tally.done = 0;
    // The words of the body's rows may be wrong, which at worst makes their keys look new.
    if (count > 0) find_groups(tally, count);
    calls_ += count;
  }
  if (for_body.count() * kCallsPerBreak > calls_) {
    leave_all_to_body();
    return false;
  }
  CW_PROBE("codegen.tallied_block");
  failures_ = 0;
  for (Tally& tally : tallies_) {
    if (const auto array = tally.plan.addend_array)
      picker_.pick(tally.bits, words_[*array], tally.addends);
  }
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
  if (count == 0) return;
  Addends& addends = session_.sinks[plan.sink].addends();
  const uint32_t* const groups = plan.key_arrays.empty() ? nullptr : &tally.groups[tally.done];
  if (plan.literal_addend) addends.add_each(groups, count, *plan.literal_addend);
  if (plan.addend_array) addends.add_all(groups, {&tally.addends[tally.done], count});
}

void Tallies::advance(size_t row, size_t next) {
  for (Tally& tally : tallies_) {
    const size_t end = tally.bits.count(row);
    make_calls(tally, end);
    tally.done = next == row ? end : tally.bits.count(next);
  }
}

}  // namespace chunkwise::codegen
