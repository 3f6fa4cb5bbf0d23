// Counters that prove a rare path ran. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace chunkwise {

std::atomic<uint64_t>& probe_counter(const char* name);

// Every probe that this process has hit.
std::map<std::string, uint64_t> probe_counts();

}  // namespace chunkwise

#define CW_PROBE(name)                                       \
  do {                                                       \
    static auto& counter = ::chunkwise::probe_counter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);         \
  } while (false)
