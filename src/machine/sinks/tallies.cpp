#include "machine/sinks/tallies.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/probe.h"
#include "base/vector_clones.h"
#include "machine/session.h"

namespace chunkwise::codegen {
namespace {

// Breaking off for the body costs about as much as this many calls gain.
constexpr size_t kCallsPerBreak = 12;
// Without breaks, a row of the body's costs only the work that was done on it in vain.
constexpr size_t kCallsPerRow = 3;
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

template <class Number, class Visit>
void for_each_contender(std::span<const uint32_t> groups, const int64_t* leads, const Cell* states,
                        size_t width, Tag tag, bool greatest, bool ties_lose, Visit visit) {
  for (size_t call = 0; call < groups.size(); ++call) {
    const Cell threshold = states[groups[call] * width];
    const auto mine = std::bit_cast<Number>(leads[call]);
    const auto best = std::bit_cast<Number>(threshold.word);
    const bool loses = greatest ? mine < best : mine > best;
    if (threshold.tag == tag && loses) [[likely]]
      continue;
    if (threshold.tag != tag || !ties_lose || mine != best) visit(call);
  }
}

}  // namespace

Tallies::Tallies(Session& session) : session_(session), bits_(session.manifest.tallies.size()) {
  const std::vector<TallyPlan>& plans = session.manifest.tallies;
  tallies_.reserve(plans.size());
  uint32_t last_array = 0;
  for (const TallyPlan& plan : plans) {
    const Sink& sink = session.machine.program().sinks[plan.sink];
    Tally& tally = tallies_.emplace_back(plan, bits_[tallies_.size()],
                                         KeyArray(plan.key_arrays.size()), strategy_of(sink),
                                         state_width(sink, session.manifest.forms[plan.sink]));
    keys_.resize(std::max(keys_.size(), plan.key_arrays.size()));
    for (const uint32_t array : plan.key_arrays)
      last_array = std::max(last_array, array);
    last_array = std::max(last_array, plan.addend_array.value_or(0));
    if (!session.sinks[plan.sink].addends().needs_order()) continue;
    auto queue = std::ranges::find(queues_, plan.sink, &Queue::sink);
    if (queue == queues_.end()) queue = queues_.insert(queue, {plan.sink});
    queue->tallies.push_back(&tally);
  }
  words_.resize(plans.empty() ? 0 : last_array + 1);
  session.frame.tally_bits = bits_.data();
  session.frame.tally_words = words_.data();
}

bool Tallies::is_worth_trying() {
  if (tallies_.empty()) return false;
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

void Tallies::look_up(Tally& tally, std::span<uint32_t> groups) {
  const KeyIndex& index = session_.indexes[tally.plan.key_index];
  uint64_t dictionaries = 0;
  for (const auto& [word, column] : tally.plan.coded_words)
    dictionaries += session_.dictionaries.changes(column);
  if (std::exchange(tally.dictionaries, dictionaries) != dictionaries) tally.array.forget();
  if (!tally.array.find_all(keys_.data(), groups)) {
    codes_to_atoms(tally.plan, 0, groups.size());
    index.find_all(keys_.data(), groups);
    return for_each_missing(groups, [&](size_t call) { for_body_.push_back(call); });
  }
  for_each_missing(groups, [&](size_t call) {
    uint32_t& group = tally.array.group_of(call);
    if (group == KeyIndex::kMissing) {
      codes_to_atoms(tally.plan, call, call + 1);
      group = index.find(keys_.data(), call);
    }
    groups[call] = group;
    if (group == KeyIndex::kMissing) for_body_.push_back(call);
  });
}

void Tallies::find_groups(Tally& tally) {
  const TallyPlan& plan = tally.plan;
  tally.has_one_group = plan.fixed_words.size() == plan.key_arrays.size();
  const size_t count = tally.has_one_group ? 1 : tally.count;
  for (uint32_t i = 0; i < plan.key_arrays.size(); ++i) {
    const RowWords& words = words_[plan.key_arrays[i]];
    if (std::ranges::count(plan.fixed_words, i) > 0) {
      std::fill_n(keys_[i].begin(), count, words[0]);
    } else {
      picker_.pick(tally.bits, words, keys_[i]);
    }
  }
  if (!tally.has_one_group) return look_up(tally, {tally.groups.data(), count});
  if (plan.key_arrays.empty()) {
    tally.groups[0] = session_.frame.sinks[plan.sink].groups > 0 ? 0 : KeyIndex::kMissing;
  } else {
    tally.groups[0] = session_.indexes[plan.key_index].find(keys_.data(), 0);
  }
  if (tally.groups[0] != KeyIndex::kMissing) return;
  for_body_.resize(tally.count);
  std::iota(for_body_.begin(), for_body_.end(), 0);
}

void Tallies::spread_out(Tally& tally) {
  if (std::exchange(tally.has_one_group, false))
    std::fill_n(tally.groups.begin(), tally.count, uint32_t{tally.groups[0]});
  if (const auto array = tally.plan.addend_array)
    picker_.pick(tally.bits, words_[*array], tally.addends);
  if (const auto literal = tally.plan.literal_addend)
    std::fill_n(tally.addends.begin(), tally.count, *literal);
}

// A group's state only gets harder to change, so it may be read before the body's rows have run.
void Tallies::screen(Tally& tally) {
  const SinkState& state = session_.frame.sinks[tally.plan.sink];
  spread_out(tally);
  const std::span<const uint32_t> groups(tally.groups.data(), tally.count);
  const auto keep = [&](size_t call) { for_body_.push_back(call); };
  if (tally.strategy == Strategy::kFirstFew) {
    for (size_t call = 0; call < groups.size(); ++call) {
      if (std::cmp_less(state.states[groups[call] * tally.width].word, state.limit)) keep(call);
    }
  } else if (tally.strategy == Strategy::kLast) {
    seen_.resize(std::max<size_t>(seen_.size(), state.groups));
    ++look_;
    for (size_t call = groups.size(); call-- > 0;) {
      if (std::exchange(seen_[groups[call]], look_) != look_) keep(call);
    }
  } else {
    const Sink& sink = session_.machine.program().sinks[tally.plan.sink];
    const LeadPlan& lead = session_.manifest.leads.at(tally.plan.sink);
    (kFloatLeads.has(lead.tag)
         ? for_each_contender<double, decltype(keep)>
         : for_each_contender<int64_t, decltype(keep)>)(groups, tally.addends.data(), state.states,
                                                        tally.width,
                                                        lead_tag(lead.tag, lead.is_in_tuple),
                                                        sink.greatest,
                                                        !lead.is_in_tuple && !sink.later_wins,
                                                        keep);
  }
}

bool Tallies::sort_calls(Tally& tally) {
  RowBits& for_body = session_.frame.filter_bits;
  tally.bits.remove(for_body);
  tally.count = tally.bits.count();
  if (tally.count == 0) return false;
  for_body_.clear();
  find_groups(tally);
  const bool is_screened =
      tally.strategy != Strategy::kSum && tally.strategy != Strategy::kDistinct;
  const bool has_new_keys = !for_body_.empty();
  if (is_screened && !has_new_keys) screen(tally);
  if (for_body_.empty()) return false;
  RowList rows;
  picker_.list(tally.bits, rows);
  for (const uint16_t call : for_body_)
    for_body.set(rows[call]);
  if (is_screened && has_new_keys) sort_calls(tally);
  return true;
}

void Tallies::add_at_once(Tally& tally) {
  const TallyPlan& plan = tally.plan;
  Addends& addends = session_.sinks[plan.sink].addends();
  int64_t total = 0;
  if (plan.literal_addend && tally.has_one_group &&
      !__builtin_mul_overflow(*plan.literal_addend, tally.count, &total)) {
    return addends.add_all(tally.groups.data(), {&total, 1});
  }
  if (plan.literal_addend && !tally.has_one_group)
    return addends.add_each(tally.groups.data(), tally.count, *plan.literal_addend);
  if (plan.key_arrays.empty()) tally.has_one_group = false;
  spread_out(tally);
  addends.add_all(plan.key_arrays.empty() ? nullptr : tally.groups.data(),
                  {tally.addends.data(), tally.count});
}

// A row's calls come in the order of the tallies.
void Tallies::interleave(Queue& queue) {
  std::array<uint32_t, kBlockRows + 1> places{};
  RowList rows;
  for (const Tally* tally : queue.tallies) {
    picker_.list(tally->bits, rows);
    for (size_t call = 0; call < tally->count; ++call)
      ++places[rows[call] + 1];
  }
  std::partial_sum(places.begin(), places.end(), places.begin());
  queue.groups.resize(places.back());
  queue.addends.resize(places.back());
  for (const Tally* tally : queue.tallies) {
    picker_.list(tally->bits, rows);
    for (size_t call = 0; call < tally->count; ++call) {
      const uint32_t place = places[rows[call]]++;
      queue.groups[place] = tally->groups[call];
      queue.addends[place] = tally->addends[call];
    }
  }
}

bool Tallies::prepare(size_t rows) {
  RowBits& for_body = session_.frame.filter_bits;
  const size_t groups = rows / kFilterLanes;
  for_body.clear_from(groups);
  calls_ = 0;
  RowBits any = for_body;
  for (RowBits& bits : bits_) {
    bits.clear_from(groups);
    calls_ += bits.count();
    any |= bits;
  }
  rows_with_effects_ = any.count();
  const auto is_too_much = [&] {
    return for_body.count() * (queues_.empty() ? kCallsPerRow : kCallsPerBreak) > calls_;
  };
  const auto is_sum = [](const Tally& tally) { return tally.strategy == Strategy::kSum; };
  for (Tally& tally : tallies_) {
    if (!is_sum(tally) && !is_too_much()) sort_calls(tally);
  }
  // A sum that gives the body a row takes it from those before it, which then find no new key.
  for (bool again = true; std::exchange(again, false) && !is_too_much();) {
    for (Tally& tally : tallies_ | std::views::filter(is_sum))
      again |= sort_calls(tally);
  }
  if (is_too_much()) return leave_all_to_body(), false;
  CW_PROBE("codegen.tallied_block");
  failures_ = 0;
  for (Tally& tally : tallies_ | std::views::filter(is_sum)) {
    if (tally.count > 0 && !session_.sinks[tally.plan.sink].addends().needs_order())
      add_at_once(tally);
  }
  for (Queue& queue : queues_) {
    queue.done = 0;
    for (Tally* tally : queue.tallies) {
      if (tally->plan.key_arrays.empty()) tally->has_one_group = false;
      spread_out(*tally);
    }
    if (queue.tallies.size() > 1) interleave(queue);
  }
  return !queues_.empty();
}

void Tallies::leave_all_to_body() {
  for (const RowBits& bits : bits_)
    session_.frame.filter_bits |= bits;
  failures_ = std::min(failures_ + 1, kMostFailures);
  blocks_to_skip_ = (1 << failures_) / 4;
}

void Tallies::advance(size_t row) {
  for (Queue& queue : queues_) {
    size_t end = 0;
    for (const Tally* tally : queue.tallies)
      end += tally->bits.count(row);
    if (end == queue.done) continue;
    const Tally& first = *queue.tallies[0];
    const bool is_alone = queue.tallies.size() == 1;
    const uint32_t* const groups = is_alone ? first.groups.data() : queue.groups.data();
    const int64_t* const addends = is_alone ? first.addends.data() : queue.addends.data();
    session_.sinks[queue.sink].addends().add_all(
        first.plan.key_arrays.empty() ? nullptr : groups + queue.done,
        {addends + queue.done, end - queue.done});
    queue.done = end;
  }
}

}  // namespace chunkwise::codegen
