// Gives an optimisation a name, a switch and a counter. Ask at the last step before it is applied:
//
//   if (is_window(loop) && CW_OPTIMISE("lazy_windows")) trim_lazily(loop);
//
// All are on, unless the environment variable CHUNKWISE_WITHOUT lists them. That is for measuring,
// and never changes an answer. Each yes is counted, as the probe "optimisation.NAME". Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace chunkwise {

inline constexpr const char* kWithoutVariable = "CHUNKWISE_WITHOUT";

class Optimisation {
 public:
  explicit Optimisation(const char* name);

  bool apply() const {
    const bool is_on = is_on_.load(std::memory_order_relaxed);
    if (is_on) uses_.fetch_add(1, std::memory_order_relaxed);
    return is_on;
  }

 private:
  const std::atomic<bool>& is_on_;
  std::atomic<uint64_t>& uses_;
};

// The value of CHUNKWISE_WITHOUT: names, with commas between them.
std::string optimisations_switched_off();

// For tests: switches these off, and all others on. Says whether that has changed any.
bool switch_off_only(std::span<const std::string> names);

// Throws kInvalidInput if the list names something that is no optimisation.
void check_optimisation_names(std::string_view list);

template <size_t Size>
struct OptimisationName {
  // NOLINTNEXTLINE(google-explicit-constructor): a literal is the template's argument.
  constexpr OptimisationName(const char (&literal)[Size]) { std::ranges::copy(literal, text); }
  char text[Size] = {};
};

// Each is made before main(), so the names are known without a list to keep.
template <OptimisationName Name>
inline const Optimisation kOptimisation(Name.text);

}  // namespace chunkwise

#define CW_OPTIMISE(name) (::chunkwise::kOptimisation<name>.apply())
