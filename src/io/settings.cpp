#include "io/settings.h"

#include <charconv>
#include <limits>
#include <span>

#include "base/error.h"

namespace chunkwise {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t factor;
};

// Largest first, which is the order that `show` tries.
constexpr Unit kSizeUnits[] = {
    {"T", 1ULL << 40},   {"G", 1ULL << 30},   {"M", 1ULL << 20},   {"K", 1ULL << 10},   {"", 1},
    {"TiB", 1ULL << 40}, {"GiB", 1ULL << 30}, {"MiB", 1ULL << 20}, {"KiB", 1ULL << 10},
};
constexpr Unit kTimeUnits[] = {
    {"h", 3'600'000'000'000}, {"min", 60'000'000'000}, {"s", 1'000'000'000},
    {"ms", 1'000'000},        {"us", 1'000},           {"ns", 1},
};

// Each parser throws what it expected; `apply` adds the name and the text.
uint64_t parse_with_unit(std::string_view text, std::span<const Unit> units, uint64_t least,
                         uint64_t most, std::string_view expected) {
  long double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  for (const Unit& unit : units) {
    if (error != std::errc() || std::string_view(rest, text.end()) != unit.suffix) continue;
    const long double value = number * unit.factor;
    const bool in_range = value >= least && value <= most;
    if (!in_range) break;
    if (unit.factor == 1 && value != static_cast<uint64_t>(value)) break;
    return static_cast<uint64_t>(value + 0.25L);
  }
  throw Error(ErrorCode::kInvalidInput, "{}", expected);
}

std::string show_with_unit(uint64_t value, std::span<const Unit> units, std::string_view zero) {
  for (const Unit& unit : units) {
    if (value >= unit.factor && value % unit.factor == 0) {
      return fmt::format("{}{}", value / unit.factor, unit.suffix);
    }
  }
  return std::string(zero);
}

template <class Number>
Settings::Entry whole_number(Number& value, std::string help, Number least) {
  return {std::move(help), [&value] { return show_with_unit(value, kSizeUnits, "0"); },
          [&value, least](std::string_view text) {
            value = parse_with_unit(
                text, kSizeUnits, least, std::numeric_limits<Number>::max(),
                fmt::format("a whole number of at least {}, which may end in K, M, G or T", least));
          }};
}

}  // namespace

void Settings::add(const std::string& name, uint64_t& value, std::string help, uint64_t least) {
  entries_.emplace(name, whole_number(value, std::move(help), least));
}

void Settings::add(const std::string& name, uint32_t& value, std::string help, uint32_t least) {
  entries_.emplace(name, whole_number(value, std::move(help), least));
}

void Settings::add(const std::string& name, bool& value, std::string help) {
  auto parse = [&value](std::string_view text) {
    if (text != "true" && text != "false") throw Error(ErrorCode::kInvalidInput, "true or false");
    value = text == "true";
  };
  entries_.emplace(name, Entry{std::move(help), [&value] { return fmt::to_string(value); }, parse});
}

void Settings::add(const std::string& name, Duration& value, std::string help) {
  auto show = [&value] { return show_with_unit(value.count(), kTimeUnits, "0s"); };
  auto parse = [&value](std::string_view text) {
    value = Duration(parse_with_unit(text, kTimeUnits, 0, INT64_MAX / 2,
                                     "a duration with a unit: us, ms, s, min or h"));
  };
  entries_.emplace(name, Entry{std::move(help), show, parse});
}

void Settings::add(const std::string& name, std::string& value, std::string help) {
  entries_.emplace(name, Entry{std::move(help), [&value] { return value; },
                               [&value](std::string_view text) { value = text; }});
}

void Settings::apply(std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) {
    throw Error(ErrorCode::kInvalidInput, "the setting '{}' has no value; write NAME=VALUE",
                assignment);
  }
  const std::string name(assignment.substr(0, equals));
  const std::string_view text = assignment.substr(equals + 1);
  const auto [first, last] = entries_.equal_range(name);
  if (first == last) {
    throw Error(ErrorCode::kInvalidInput,
                "there is no setting named '{}'; `chunkwise settings` lists them", name);
  }
  try {
    for (auto entry = first; entry != last; ++entry) {
      entry->second.parse(text);
    }
  } catch (const Error& expected) {
    throw Error(ErrorCode::kInvalidInput, "the setting {} cannot be '{}'; give {}", name, text,
                expected.what());
  }
}

}  // namespace chunkwise
