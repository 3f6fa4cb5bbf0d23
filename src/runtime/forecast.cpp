#include "runtime/forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "program/compare.h"
#include "runtime/group_index.h"
#include "runtime/totals.h"

namespace chunkwise {
namespace {

using Rule = Forecaster::Rule;
using Samples = std::span<const CarrySample>;

constexpr double kLeastRounding = 1e-13;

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

// Whether the link leaves the state as it is before any change, and has yet to be run from such a
// start as `in`. Then probably none of its records passed the loop's filters.
bool seems_untouched(Samples samples, const Value& in) {
  const Value& out = samples.back().out;
  return (!out.bound() || out == Value::none() || out == Value::integer(0) ||
          out == Value::real(0)) &&
         std::ranges::none_of(samples, [&](auto& run) { return run.in.kind() == in.kind(); });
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
  const auto beats = [&](const Value& a, const Value& b) {
    return rule == Rule::kMaximum ? compare(a, b) > 0 : compare(a, b) < 0;
  };
  const auto own = std::ranges::find_if(samples, [&](auto& s) { return beats(s.out, s.in); });
  return own != samples.end() && beats(own->out, in) ? own->out : in;
}

bool fits(Rule rule, Samples samples, int64_t modulus = 0) {
  constexpr double kRounding = 1e-9;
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

// The started runs, and one that made the state, where only one other is known. It is given the
// start that it seems to stand for: zero for a sum, or else its own end, as for a maximum.
std::vector<CarrySample> telling(Samples samples) {
  std::vector<CarrySample> runs = started(samples);
  const Value& made = samples.front().out;
  if (runs.size() != 1 || made.kind() != runs[0].out.kind() || made == runs[0].out) return runs;
  const Kind kind = made.kind();
  const bool is_number = kind == Kind::kInt || kind == Kind::kFloat || kind == Kind::kTimedelta;
  const Value zero = kind == Kind::kDecimal ? Value::of_text(kind, "0")
                     : is_number            ? Value::of_number(kind, 0)
                                            : made;
  runs.insert(runs.begin(), {zero, made});
  if (!fits(Rule::kAdds, runs)) runs[0].in = made;
  return runs;
}

// Whether its runs end far closer than they began. An average for each key shows this at its busy
// keys long before the others.
bool forgets_a_float(Samples samples) {
  constexpr double kCloser = 1e-3;
  const Value& out = samples.back().out;
  for (size_t part = 0; has_parts_like(out, out) && part < out.items().size(); ++part) {
    if (forgets_a_float(parts_of(samples, part))) return true;
  }
  const std::vector<CarrySample> runs = started(samples);
  const auto is_float = [](const CarrySample& run) { return run.out.kind() == Kind::kFloat; };
  if (runs.empty() || !std::ranges::all_of(runs, is_float)) return false;
  const double apart = std::abs(runs.front().in.as_float() - runs.back().in.as_float());
  const double end = runs.back().out.as_float();
  return std::abs(runs.front().out.as_float() - end) + kLeastRounding * std::abs(end) <
         kCloser * apart;
}

}  // namespace

bool defies_forecasts(Samples samples) {
  return !Forecaster().forecast(samples, samples.back().out).explained && !forgets_a_float(samples);
}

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
  const std::vector<CarrySample> usable = telling(samples);
  if (usable.empty() || fits(Rule::kForgets, usable)) return;
  if (const int64_t modulus = modulus_shown(usable); modulus > 1) {
    if (fits(Rule::kAdds, usable, modulus)) moduli_[place].insert(modulus);
  }
  for (size_t rule = 0; rule < kRules; ++rule) {
    if (fits(static_cast<Rule>(rule), usable)) ++votes_[place][rule];
  }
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
  const std::vector<CarrySample> usable = telling(samples);
  if (usable.empty() || in.kind() != out.kind())
    return in.bound() && seems_untouched(samples, in) ? in : out;
  const auto found = votes_.find(place);
  const std::array<uint32_t, kRules> votes =
      found == votes_.end() ? std::array<uint32_t, kRules>{} : found->second;
  const auto shown = moduli_.find(place);
  const int64_t modulus =
      shown != moduli_.end() && shown->second.size() == 1 ? *shown->second.begin() : 0;
  const auto best_for = [&](Samples runs) {
    std::optional<size_t> best;
    for (size_t rule = 0; rule < kRules; ++rule) {
      if ((!best || votes[rule] > votes[*best]) && fits(static_cast<Rule>(rule), runs, modulus))
        best = rule;
    }
    return best;
  };
  Samples runs = usable;
  std::optional<size_t> best = best_for(runs);
  explained = explained && (best || started(samples).size() == 1);
  // The earlier runs may have had another part of the carry wrong, which this one depends on. A
  // float may only be slow to forget.
  while (!best && runs.size() > 1 && out.kind() != Kind::kFloat)
    best = best_for(runs = runs.subspan(1));
  const Value guess = best ? apply(static_cast<Rule>(*best), runs, in, modulus) : out;
  return guess.kind() == out.kind() ? guess : out;
}

}  // namespace chunkwise
