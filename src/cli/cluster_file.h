// cluster.json: what a local cluster's folder says about its nodes. A plain value.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "io/network.h"

namespace chunkwise {

struct LocalNode {
  pid_t pid = 0;
  std::filesystem::path dir;
  Address address;
};

struct ClusterFile {
  // None if the folder has no such file. Throws kInvalidInput.
  static std::optional<ClusterFile> read(const std::filesystem::path& folder);
  static ClusterFile require(const std::filesystem::path& folder);
  void write() const;

  // It gets a numbered folder that is not in use.
  void add_node(Address address);
  std::vector<Address> addresses() const;
  // Those that each node is started with. One node has none.
  std::vector<Address> seeds() const;

  std::filesystem::path folder;
  bool founded = false;  // Once it is set, no start creates a log again.
  std::vector<std::string> settings;
  std::vector<LocalNode> nodes;
};

}  // namespace chunkwise
