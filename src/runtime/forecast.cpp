#include "runtime/forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "program/compare.h"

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

// Unbound if the rule does not apply to such values.
Value apply(Rule rule, Samples samples, const Value& in) {
  const CarrySample& last = samples.back();
  if (rule == Rule::kForgets) return last.out;
  if (rule == Rule::kKeeps) return in;
  if (in.kind() != last.out.kind()) return {};
  if (rule == Rule::kAdds) {
    if (in.kind() == Kind::kInt) {
      return Value::wide_integer(__int128{in.number()} + last.out.number() - last.in.number());
    }
    if (in.kind() != Kind::kFloat) return {};
    const CarrySample& like = nearest(samples, in);
    return Value::real(like.out.as_float() + (in.as_float() - like.in.as_float()));
  }
  const auto beats = [&](const Value& a, const Value& b) {
    return rule == Rule::kMaximum ? compare(a, b) > 0 : compare(a, b) < 0;
  };
  const auto own = std::ranges::find_if(samples, [&](auto& s) { return beats(s.out, s.in); });
  return own != samples.end() && beats(own->out, in) ? own->out : in;
}

bool fits(Rule rule, Samples samples) {
  constexpr double kRounding = 1e-9;
  return std::ranges::all_of(samples, [&](const CarrySample& sample) {
    if (rule != Rule::kAdds || sample.out.kind() != Kind::kFloat) {
      return apply(rule, samples, sample.in) == sample.out;
    }
    const double out = sample.out.as_float();
    const double error = apply(rule, samples.last(1), sample.in).as_float() - out;
    return std::abs(error) <= kRounding * (std::abs(out) + std::abs(samples.back().out.as_float()));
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
  if (usable.empty() || fits(Rule::kForgets, usable)) return;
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
  const std::vector<CarrySample> usable = started(samples);
  if (usable.empty() || in.kind() != out.kind()) return out;
  const auto found = votes_.find(place);
  const std::array<uint32_t, kRules> votes =
      found == votes_.end() ? std::array<uint32_t, kRules>{} : found->second;
  std::optional<size_t> best;
  for (size_t rule = 0; rule < kRules; ++rule) {
    if ((!best || votes[rule] > votes[*best]) && fits(static_cast<Rule>(rule), usable)) best = rule;
  }
  explained = explained && best;
  const Value guess = best ? apply(static_cast<Rule>(*best), usable, in) : out;
  return guess.kind() == out.kind() ? guess : out;
}

}  // namespace chunkwise
