#include "runtime/forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/optimisation.h"
#include "program/compare.h"
#include "runtime/group_index.h"
#include "runtime/totals.h"

namespace chunkwise {
namespace {

using Rule = Forecaster::Rule;
using Samples = std::span<const CarrySample>;

// The same container, so that the two can be taken part by part.
bool has_parts_like(const Value& value, const Value& model) {
  const bool by_parts = model.kind() == Kind::kTuple || model.kind() == Kind::kList ||
                        model.kind() == Kind::kObject ||
                        (model.kind() >= Kind::kDict && model.kind() <= Kind::kDefaultDict);
  return by_parts && value.kind() == model.kind() && value.number() == model.number() &&
         value.items().size() == model.items().size();
}

std::vector<CarrySample> parts_of(Samples samples, size_t part) {
  std::vector<CarrySample> parts;
  for (const CarrySample& sample : samples) {
    if (!has_parts_like(sample.out, samples.back().out)) continue;
    parts.push_back({has_parts_like(sample.in, sample.out) ? sample.in.items()[part] : Value(),
                     sample.out.items()[part]});
  }
  return parts;
}

// A run that began before the state existed says nothing of how a start shows through.
std::vector<CarrySample> started(Samples samples) {
  std::vector<CarrySample> kept;
  std::ranges::copy_if(samples, std::back_inserter(kept), [](const CarrySample& sample) {
    return sample.in.kind() == sample.out.kind();
  });
  return kept;
}

// A float sum moves by the same number of ulps only from a start with the same last bits.
const CarrySample& nearest(Samples samples, const Value& in) {
  constexpr int kMantissaBits = 52;
  const auto likeness = [&](const CarrySample& sample) {
    const auto difference = static_cast<uint64_t>(sample.in.number() ^ in.number());
    return difference >> kMantissaBits != 0 ? -1 : std::countr_zero(difference | 8);
  };
  return *std::max_element(samples.rbegin(), samples.rend(),
                           [&](const auto& a, const auto& b) { return likeness(a) < likeness(b); });
}

// `in`, moved as far as the sample moved. Unbound unless they are of a kind that adds exactly.
Value moved_exactly(const Value& in, const CarrySample& sample) {
  Value back;
  if (in.kind() == Kind::kDecimal) {
    const std::string text(sample.in.text());
    const std::string negated = text.starts_with('-') ? text.substr(1) : "-" + text;
    back = magnitude_of(sample.in) == 0 ? sample.in : Value::of_text(Kind::kDecimal, negated);
  } else if (in.kind() == Kind::kTimedelta && sample.in.number() != INT64_MIN) {
    back = Value::of_number(Kind::kTimedelta, -sample.in.number());
  }
  if (!back.bound() || !magnitude_of(in) || !magnitude_of(back) || !magnitude_of(sample.out)) {
    return {};
  }
  try {
    return add_exactly(add_exactly(sample.out, back), in);
  } catch (const CannotFold&) {
    return {};
  }
}

// A sum that is kept as a remainder moves equally far from any start, give or take its modulus.
int64_t modulus_shown(Samples samples) {
  const auto is_small = [](const Value& value) {
    return value.kind() == Kind::kInt && value.number() >= 0 && value.number() < INT64_MAX / 2;
  };
  const auto distance = [](const CarrySample& s) { return s.out.number() - s.in.number(); };
  if (!std::ranges::all_of(samples, [&](auto& s) { return is_small(s.in) && is_small(s.out); })) {
    return 0;
  }
  return std::abs(distance(samples.front()) - distance(samples.back()));
}

bool fits(Rule rule, Samples samples, int64_t modulus = 0);
Value apply(Rule rule, Samples samples, const Value& in, int64_t modulus);

// The runs of a sum with a bound: those that never met it, and the end of those that did.
struct Bounded {
  std::vector<CarrySample> free;
  Value held;
};

// A floor only raises a sum, so the run that rose least is taken to be free. None if they clash.
std::optional<Bounded> split_at_bound(Samples samples, bool is_floor) {
  const auto move_of = [&](const CarrySample& sample) {
    return apply(Rule::kAdds, {&sample, 1}, samples.back().in, 0);
  };
  if (!std::ranges::all_of(samples, [&](auto& s) { return move_of(s).kind() == s.out.kind(); }))
    return std::nullopt;
  const CarrySample& freest = *std::ranges::min_element(samples, [&](auto& a, auto& b) {
    return is_floor ? compare(move_of(a), move_of(b)) < 0 : compare(move_of(a), move_of(b)) > 0;
  });
  Bounded bounded;
  for (const CarrySample& sample : samples) {
    if (fits(Rule::kAdds, std::array{sample, freest})) {
      bounded.free.push_back(sample);
      continue;
    }
    const bool is_on_its_side =
        is_floor ? compare(sample.in, freest.in) < 0 && compare(sample.out, freest.out) <= 0
                 : compare(sample.in, freest.in) > 0 && compare(sample.out, freest.out) >= 0;
    if (!is_on_its_side || (bounded.held.bound() && bounded.held != sample.out))
      return std::nullopt;
    bounded.held = sample.out;
  }
  return bounded.free.empty() ? std::nullopt : std::optional(bounded);
}

// Unbound if the rule does not apply to such values. A `modulus` of 0 is none.
Value apply(Rule rule, Samples samples, const Value& in, int64_t modulus) {
  const CarrySample& last = samples.back();
  if (rule == Rule::kForgets) return last.out;
  if (rule == Rule::kKeeps) return in;
  if (in.kind() != last.out.kind()) return {};
  if (rule == Rule::kAdds) {
    if (in.kind() == Kind::kInt) {
      const __int128 sum = __int128{in.number()} + last.out.number() - last.in.number();
      return Value::wide_integer(modulus == 0 ? sum : (sum % modulus + modulus) % modulus);
    }
    if (in.kind() != Kind::kFloat) return moved_exactly(in, last);
    const CarrySample& like = nearest(samples, in);
    return Value::real(like.out.as_float() + (in.as_float() - like.in.as_float()));
  }
  const bool is_from_below = rule == Rule::kMaximum || rule == Rule::kFloored;
  const auto beats = [&](const Value& a, const Value& b) {
    return is_from_below ? compare(a, b) > 0 : compare(a, b) < 0;
  };
  if (rule >= Rule::kFloored) {
    const std::optional<Bounded> bounded = split_at_bound(samples, is_from_below);
    const Value sum = bounded ? apply(Rule::kAdds, bounded->free, in, 0) : Value();
    return sum.bound() && bounded->held.bound() && beats(bounded->held, sum) ? bounded->held : sum;
  }
  const auto own = std::ranges::find_if(samples, [&](auto& s) { return beats(s.out, s.in); });
  return own != samples.end() && beats(own->out, in) ? own->out : in;
}

bool fits(Rule rule, Samples samples, int64_t modulus) {
  if (rule >= Rule::kFloored) return split_at_bound(samples, rule == Rule::kFloored).has_value();
  constexpr double kRounding = 1e-9;
  constexpr double kLeastRounding = 1e-13;
  return std::ranges::all_of(samples, [&](const CarrySample& sample) {
    if (rule != Rule::kAdds || sample.out.kind() != Kind::kFloat) {
      return apply(rule, samples, sample.in, modulus) == sample.out;
    }
    const double out = sample.out.as_float();
    const double error = apply(rule, samples.last(1), sample.in, 0).as_float() - out;
    const double size = std::abs(out) + std::abs(samples.back().out.as_float());
    // Two starts that are close already still show whether the state draws them together.
    const double apart = std::abs(sample.in.as_float() - samples.back().in.as_float());
    return std::abs(error) <= std::clamp(apart / 2, kLeastRounding * size, kRounding * size);
  });
}

}  // namespace

void Forecaster::learn(Samples samples) {
  if (samples.size() > 1) learn(samples, 0);
}

void Forecaster::learn(Samples samples, uint64_t place) {
  const Value& out = samples.back().out;
  if (has_parts_like(out, out)) {
    for (size_t part = 0; part < out.items().size(); ++part) {
      learn(parts_of(samples, part), mix_hash(place, part + 1));
    }
    return;
  }
  const std::vector<CarrySample> usable = started(samples);
  for (const CarrySample& sample : usable) {
    const std::partial_ordering order = compare(sample.out, sample.in);
    Moves& moves = moves_[place];
    moves.still += order == 0 ? 1 : 0;
    moves.up += order <= 0 ? 0 : 1;
    moves.down += order >= 0 ? 0 : 1;
  }
  if (usable.empty() || fits(Rule::kForgets, usable)) return;
  if (const int64_t modulus = modulus_shown(usable); modulus > 1) {
    if (fits(Rule::kAdds, usable, modulus)) moduli_[place].insert(modulus);
  }
  bool is_explained = false;
  for (size_t rule = 0; rule < kRules; ++rule) {
    // A bounded sum explains nearly anything, so it counts only where nothing simpler does.
    if (static_cast<Rule>(rule) == Rule::kFloored && (is_explained || !CW_OPTIMISE("bounded_sums")))
      break;
    if (!fits(static_cast<Rule>(rule), usable)) continue;
    ++votes_[place][rule];
    is_explained = true;
  }
}

bool Forecaster::shows_bounded_sum() const {
  return std::ranges::any_of(votes_, [](const auto& entry) {
    const auto has = [&](Rule rule) { return entry.second[static_cast<size_t>(rule)] > 0; };
    return has(Rule::kAdds) && (has(Rule::kFloored) || has(Rule::kCapped));
  });
}

// Zero for none. A bounded sum shows one in a few links, by chance.
int64_t Forecaster::modulus_of(uint64_t place) const {
  const auto found = moduli_.find(place);
  if (found == moduli_.end()) return 0;
  const std::multiset<int64_t>& shown = found->second;
  const uint32_t floors =
      votes_.contains(place) ? votes_.at(place)[static_cast<size_t>(Rule::kFloored)] : 0;
  return *shown.begin() == *shown.rbegin() && 2 * shown.size() > floors ? *shown.begin() : 0;
}

// Once some link has shown a bound, all are taken to have it. Forecasts then err away from the
// bound, so the next run of each link shows all that is still unknown of it.
std::optional<Rule> Forecaster::best_rule(Samples samples, uint64_t place, int64_t modulus) const {
  const auto found = votes_.find(place);
  const std::array<uint32_t, kRules> votes =
      found == votes_.end() ? std::array<uint32_t, kRules>{} : found->second;
  const auto best_among = [&](size_t begin, size_t end, uint32_t least_votes) {
    std::optional<size_t> best;
    for (size_t rule = begin; rule < end; ++rule) {
      if (votes[rule] >= (best ? votes[*best] + 1 : least_votes) &&
          fits(static_cast<Rule>(rule), samples, modulus))
        best = rule;
    }
    return best ? std::optional(static_cast<Rule>(*best)) : std::nullopt;
  };
  constexpr auto kFirstBounded = static_cast<size_t>(Rule::kFloored);
  const std::optional<Rule> bounded =
      modulus == 0 ? best_among(kFirstBounded, kRules, 1) : std::nullopt;
  return bounded ? bounded : best_among(0, kFirstBounded, 0);
}

Forecaster::Forecast Forecaster::forecast(Samples samples, const Value& in) const {
  Forecast result;
  result.out = forecast(samples, in, 0, result.explained);
  return result;
}

Value Forecaster::forecast(Samples samples, const Value& in, uint64_t place,
                           bool& explained) const {
  const Value& out = samples.back().out;
  if (has_parts_like(in, out)) {
    std::vector<Value> parts;
    for (size_t i = 0; i < out.items().size(); ++i) {
      parts.push_back(
          forecast(parts_of(samples, i), in.items()[i], mix_hash(place, i + 1), explained));
    }
    return Value::of_items(out.kind(), std::move(parts), out.number());
  }
  const std::vector<CarrySample> usable = started(samples);
  if (usable.empty() || in.kind() != out.kind()) return out;
  const int64_t modulus = modulus_of(place);
  std::optional<Rule> rule = best_rule(usable, place, modulus);
  const Moves moves = moves_.contains(place) ? moves_.at(place) : Moves();
  const bool is_peak = moves.still > 0 && (moves.up == 0 || moves.down == 0);
  const bool is_unsure = !rule || *rule >= Rule::kMaximum;
  Samples believed = usable;
  if (is_peak && is_unsure && CW_OPTIMISE("following_peaks")) {
    const bool counts = usable.size() > 2 && usable.back().in != usable.end()[-2].in &&
                        usable.back().in != usable.back().out &&
                        fits(Rule::kAdds, believed.last(2));
    rule = counts ? Rule::kAdds : moves.down == 0 ? Rule::kMaximum : Rule::kMinimum;
    believed = believed.last(1);
  }
  explained = explained && rule;
  const Value guess = rule ? apply(*rule, believed, in, modulus) : out;
  return guess.kind() == out.kind() ? guess : out;
}

}  // namespace chunkwise
