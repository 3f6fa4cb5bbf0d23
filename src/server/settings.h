// Every setting of a node. Plain values.
#pragma once

#include "balance/settings.h"
#include "ingest/store_node.h"
#include "io/real/real_env.h"
#include "jobs/settings.h"
#include "server/http/issuer.h"
#include "worker/settings.h"

namespace chunkwise {

struct ServerSettings {
  IoSettings io;
  StoreSettings store;
  BalanceSettings balance;
  JobSettings jobs{.job_memory_bytes = 0};
  WorkerSettings worker;
  uint64_t node_memory_bytes = 0;
  uint64_t request_memory_bytes = uint64_t{512} << 20;
  uint64_t kept_result_bytes = uint64_t{512} << 20;
  uint64_t audit_bytes = uint64_t{512} << 20;
  uint64_t backup_bytes_per_second = uint64_t{256} << 20;
  uint32_t user_requests_per_second = 5000;
  IssuerSettings issuer;
  std::string log_format = "json";
  std::string log_level = "info";

  // The defaults, changed by each NAME=VALUE in turn, and fitted to the node's memory. Throws
  // kInvalidInput.
  static ServerSettings from(const std::vector<std::string>& assignments);
  void declare(Settings& settings);
};

// The default budget of each of that many nodes on this machine.
uint64_t default_node_memory_bytes(size_t nodes);

}  // namespace chunkwise
