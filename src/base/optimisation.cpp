#include "base/optimisation.h"

#include <fmt/ranges.h>

#include <cstdlib>
#include <map>
#include <ranges>

#include "base/error.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

std::set<std::string, std::less<>>& registry() {
  static std::set<std::string, std::less<>> names;
  return names;
}

std::set<std::string> names_in(std::string_view list) {
  std::set<std::string> names;
  for (const auto part : std::views::split(list, ',')) {
    names.emplace(part.begin(), part.end());
  }
  return names;
}

std::atomic<bool>& switch_of(const std::string& name) {
  static auto& switches = *new std::map<std::string, std::atomic<bool>>;
  return switches.try_emplace(name, !names_in(optimisations_switched_off()).contains(name))
      .first->second;
}

}  // namespace

Optimisation::Optimisation(const char* name)
    : is_on_(switch_of(name)), uses_(probe_counter(fmt::format("optimisation.{}", name).c_str())) {
  registry().emplace(name);
}

std::string optimisations_switched_off() {
  const char* list = std::getenv(kWithoutVariable);
  return list != nullptr ? list : "";
}

bool switch_off_only(std::span<const std::string> names) {
  bool has_changed = false;
  for (const std::string& name : registry()) {
    const bool is_on = std::ranges::count(names, name) == 0;
    has_changed |= switch_of(name).exchange(is_on) != is_on;
  }
  return has_changed;
}

void check_optimisation_names(std::string_view list) {
  for (const std::string& name : names_in(list)) {
    if (registry().contains(name)) continue;
    throw Error(ErrorCode::kInvalidInput, "{} names '{}', which is no optimisation; choose from {}",
                kWithoutVariable, name, fmt::to_string(fmt::join(registry(), ", ")));
  }
}

}  // namespace chunkwise
