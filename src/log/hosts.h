// Which addresses are of one machine: those with the same host, and those whose nodes have named
// the same machine. Nothing of it is stored, since the quorums that depend on it need an answer
// from every voter. A plain value.
#pragma once

#include <map>
#include <string>

#include "base/codec.h"
#include "io/host.h"

namespace chunkwise::raft {

class Hosts {
 public:
  // An empty `machine` says nothing.
  void learn(std::string_view address, std::string_view machine) {
    if (!machine.empty() && (*this)(address) != machine)
      machines_[std::string(host_of(address))] = machine;
  }

  // The name of its machine, which lasts until the next `learn`.
  std::string_view operator()(std::string_view address) const {
    const auto known = machines_.find(host_of(address));
    return known == machines_.end() ? host_of(address) : known->second;
  }

  CW_FIELDS(machines_)

 private:
  std::map<std::string, std::string, std::less<>> machines_;  // By host.
};

}  // namespace chunkwise::raft
