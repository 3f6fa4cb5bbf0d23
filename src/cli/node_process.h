// The processes of a local cluster's nodes.
#pragma once

#include "cli/cluster_file.h"
#include "io/image.h"

namespace chunkwise {

enum class Liveness : uint8_t {
  kRunning,  // Or paused.
  kDying,    // Killed, but it may still hold its port and its folder.
  kMoved,    // Running, but its folder had another path when it started.
  kGone,     // Or its pid now belongs to another program.
};

Liveness liveness_of(const LocalNode& node);

// Starts this program with `arguments` in its own process group, with `socket` as descriptor
// kInheritedSocket and its output in log_of(node).
inline constexpr int kInheritedSocket = 3;
pid_t spawn_node(const LocalNode& node, std::vector<std::string> arguments,
                 const Descriptor& socket);

std::filesystem::path log_of(const LocalNode& node);

// Returns once they have all ended.
void stop_nodes(const std::vector<LocalNode>& nodes);

}  // namespace chunkwise
