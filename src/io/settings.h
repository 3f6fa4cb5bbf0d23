// NAME=VALUE settings. Each folder keeps its own struct, with the defaults as initial values:
//
//   struct LogSettings {
//     Duration election_timeout = 500ms;
//     void declare(Settings& settings) {
//       settings.add("election_timeout", election_timeout, "How long a follower waits.");
//     }
//   };
//
// The server declares them all, then applies what the user gave. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "io/clock.h"

namespace chunkwise {

class Settings {
 public:
  struct Entry {
    std::string help;
    std::function<std::string()> show;
    std::function<void(std::string_view)> parse;
  };

  // `value` must outlive this object. Two structs may declare one name, and both are then set.
  // Whole numbers take K, M, G and T (powers of 1024, also as KiB); durations need us, ms, s, min
  // or h. A number below `least` is refused.
  void add(const std::string& name, uint64_t& value, std::string help, uint64_t least = 0);
  void add(const std::string& name, uint32_t& value, std::string help, uint32_t least = 0);
  void add(const std::string& name, bool& value, std::string help);
  void add(const std::string& name, Duration& value, std::string help);
  void add(const std::string& name, std::string& value, std::string help);

  // Applies "NAME=VALUE". Throws kInvalidInput for an unknown name or a bad value.
  void apply(std::string_view assignment);

  const std::multimap<std::string, Entry>& entries() const { return entries_; }

 private:
  std::multimap<std::string, Entry> entries_;
};

}  // namespace chunkwise
