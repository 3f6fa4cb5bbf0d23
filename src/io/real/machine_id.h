// Which machine a node runs on, whatever names its nodes go by.
#pragma once

#include <optional>
#include <string>

#include "io/network.h"

namespace chunkwise {

// The kernel's is the same for all containers on a machine, as its time of day is. Some containers
// have a file of their own mounted over it, which says nothing about the machine.
std::optional<std::string> boot_id();

// Time in which the machine was suspended counts.
int64_t seconds_since_boot();

// The same for all nodes that share a running kernel, in containers or not. A further loopback
// address, such as 127.0.0.2, stands for a machine of its own. It may wait for a name's lookup.
std::string machine_id(const Address& own_address);

}  // namespace chunkwise
