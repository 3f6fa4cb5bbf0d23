// A whole node as one process: the store, the balancer, jobs and the client API.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "io/network.h"

namespace chunkwise {

struct NodeOptions {
  std::filesystem::path folder;
  std::filesystem::path credentials;
  Address address;  // Where others reach it.
  Address listen;   // Where it listens, if not there.
  int socket = -1;  // Or a socket that is listening already.
  std::vector<Address> seeds;
  std::function<std::vector<Address>()> later_seeds;  // See StoreNode::expect_seeds; or empty.
  std::vector<Address> run_together;                  // As in ClusterSettings.
  bool found = false;
  std::vector<std::string> settings;
};

// Throws if the node cannot start. Otherwise it ends the process, on SIGTERM or a fatal fault.
[[noreturn]] void run_node(const NodeOptions& options);

}  // namespace chunkwise
