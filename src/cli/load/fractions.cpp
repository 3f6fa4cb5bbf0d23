#include "cli/load/fractions.h"

#include <algorithm>
#include <regex>

#include "base/text.h"

namespace chunkwise {
namespace {

std::string_view text_in(const auto& stem) {
  return {stem.begin(), std::ranges::find(stem, '\0')};
}

}  // namespace

bool is_named_as_label(const std::string& column) {
  static const std::regex hump("([a-z])([A-Z])");
  static const std::regex label(
      "(version|release|code|icd|diag|diagnosis|section|clause)(s|no|nr|num|number|id|name)?([^a-z]"
      "|$)",
      std::regex::icase);
  static const std::regex amount(
      "conversion|(amount|amt|discount|rate|price|cost|fee|total|pct|percent|share|score)s?$",
      std::regex::icase);
  const std::string words = std::regex_replace(column.substr(0, 256), hump, "$1_$2");
  return std::regex_search(words, label) && !std::regex_search(words, amount);
}

bool Fractions::Twins::are_whole() const {
  return !is_digit(text[text.find_last_not_of('0')]);
}

void Fractions::add(std::string_view text, uint64_t line) {
  std::string_view rest = text;
  const size_t width = take_digits(rest).size();
  if (width == 0 || rest.find_first_of(".,") != 0) return;
  rest.remove_prefix(1);
  const std::string_view places = take_digits(rest);
  if (places.empty() || !rest.empty()) return;
  Stem stem{};
  const size_t size = text.find_last_not_of('0') + 1;
  if (size > stem.size()) return;
  widths_.set(width);
  has_cents_ |= places.size() > 2 || (places.size() == 2 && places >= "40");
  fewest_places_ = std::min(fewest_places_, places.size());
  if (size < text.size()) most_padded_places_ = std::max(most_padded_places_, places.size());
  if (slices_ > 1 && std::hash<std::string_view>()(text.substr(0, size)) % slices_ != slice_)
    return;
  text.copy(stem.data(), size);
  add(stem, {line, text.size()});
}

void Fractions::add(const Stem& stem, First seen) {
  if (firsts_.size() >= most_) {
    is_partial_ = true;
    return;
  }
  const First& first = firsts_.try_emplace(stem, seen).first->second;
  if (first.size == seen.size) return;
  const auto spelled = [&](size_t size) {
    std::string text(text_in(stem));
    text.resize(size, '0');
    return text;
  };
  offer({seen.line, spelled(seen.size), spelled(first.size)});
}

void Fractions::offer(Twins twins) {
  const auto rank = [](const Twins& each) { return std::pair(each.are_whole(), each.line); };
  if (!twins_ || rank(twins) < rank(*twins_)) twins_ = std::move(twins);
}

bool Fractions::may_be_labels() const {
  return !has_cents_ || (widths_.count() == 1 && !widths_[1] && !widths_[2]);
}

void Fractions::merge(const Fractions& later) {
  if (later.twins_) offer(*later.twins_);
  has_cents_ |= later.has_cents_;
  widths_ |= later.widths_;
  is_partial_ |= later.is_partial_;
  fewest_places_ = std::min(fewest_places_, later.fewest_places_);
  most_padded_places_ = std::max(most_padded_places_, later.most_padded_places_);
  for (const auto& [stem, first] : later.firsts_) {
    add(stem, first);
  }
}

void Fractions::keep_only_tenths() {
  absl::erase_if(firsts_, [](const auto& each) { return !text_in(each.first).ends_with(".1"); });
  firsts_.rehash(0);
}

}  // namespace chunkwise
