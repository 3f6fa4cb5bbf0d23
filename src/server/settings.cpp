#include "server/settings.h"

#include "io/real/machine_memory.h"
#include "server/logging.h"

namespace chunkwise {
namespace {

// What a node, its zygote, a driver and a worker need before any job has grown.
constexpr uint64_t kLeastNodeMemory = 256 << 20;
// With so many, the node's thread has a core to itself, and a message costs it about 30 µs.
constexpr uint32_t kCoresThatSpareThread = 8;

void fit_to_memory(ServerSettings& values) {
  uint64_t& node = values.node_memory_bytes;
  if (node == 0) node = default_node_memory_bytes(1);
  if (node < kLeastNodeMemory) {
    throw Error(ErrorCode::kInvalidInput, "node_memory_bytes must be at least {}M, or 0",
                kLeastNodeMemory >> 20);
  }
  const auto cap = [](uint64_t& bytes, uint64_t most) { bytes = std::min(bytes, most); };
  uint64_t& job = values.jobs.job_memory_bytes;
  if (job == 0) job = node / 2;
  cap(job, node / 4 * 3);
  job = std::max<uint64_t>(job, 1 << 20);
  values.worker.job_memory_bytes = job;
  cap(values.jobs.reused_result_bytes, node / 8);
  cap(values.store.storage.memory_bytes, node / 16);
  cap(values.store.ingest.chunk_cache_bytes, node / 16);
  cap(values.store.ingest.relay_cache_bytes, node / 32);
  cap(values.store.ingest.intake_bytes, node / 16);
  cap(values.store.ingest.delivery_bytes, node / 64);
  cap(values.store.cluster.most_undelivered_bytes, node / 16);
}

// Apart from those that only say where the node is.
std::vector<std::string> unusual_in(const Settings& settings) {
  ServerSettings defaults;
  Settings usual;
  defaults.declare(usual);
  std::set<std::string> unusual;
  for (const auto& [name, entry] : settings.entries()) {
    if (name == "failure_domain" || name == "machine") continue;
    if (entry.show() != usual.entries().lower_bound(name)->second.show())
      unusual.insert(fmt::format("{}={}", name, entry.show()));
  }
  return {unusual.begin(), unusual.end()};
}

}  // namespace

// The rest is for the kernel, its cache of segments, and other programs.
uint64_t default_node_memory_bytes(size_t nodes) {
  return std::max(kLeastNodeMemory, (usable_memory() / 5 * 4 / nodes) >> 20 << 20);
}

ServerSettings ServerSettings::from(const std::vector<std::string>& assignments) {
  ServerSettings values;
  Settings settings;
  values.declare(settings);
  for (const std::string& assignment : assignments) {
    settings.apply(assignment);
  }
  values.jobs.given = unusual_in(settings);
  check_logging(values.log_format, values.log_level);
  values.issuer.check();
  fit_to_memory(values);
  values.store.ingest.message_cost /= std::min(usable_cores(), kCoresThatSpareThread);
  return values;
}

void ServerSettings::declare(Settings& settings) {
  io.declare(settings);
  store.declare(settings);
  balance.declare(settings);
  jobs.declare(settings);
  worker.declare(settings);
  issuer.declare(settings);
  settings.add("node_memory_bytes", node_memory_bytes,
               "The most memory that a node and all its processes may use, apart from the kernel's "
               "file cache. 0: four fifths of the machine's, or of its cgroup's.");
  settings.add(
      "request_memory_bytes", request_memory_bytes,
      "The most bytes of clients' requests and responses that a node holds at once. Others wait.",
      1);
  settings.add("kept_result_bytes", kept_result_bytes,
               "Memory for results that wait to be picked up.");
  settings.add("audit_bytes", audit_bytes,
               "Disk for this node's record of who did what; its copies of others' take as much "
               "again. The oldest events of the user who has most go first.",
               1 << 16);
  settings.add("backup_bytes_per_second", backup_bytes_per_second,
               "The most records, before encoding, that a node backs up or restores.", 1 << 10);
  settings.add("user_requests_per_second", user_requests_per_second,
               "The most that one user may ask of one node. The cluster's own token has no limit.",
               1);
  settings.add("log_format", log_format, "json or text.");
  settings.add("log_level", log_level, "debug, info, warning or error.");
}

}  // namespace chunkwise
