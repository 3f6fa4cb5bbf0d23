// A cluster's name, by which clients and nodes know that they belong together: the id of its
// secret, a dash, and the number of its founding. A cluster from before 0.7 has only the first. A
// node that has yet to join does not know the number, and so gives a name that ends with the dash.
#pragma once

#include <functional>
#include <mutex>

#include "server/api/http.h"

namespace chunkwise {

inline constexpr const char* kClusterHeader = "chunkwise-cluster";
// In its place, for a name that ends with the dash. Clients of 0.6 would take that for another's.
inline constexpr const char* kJoiningHeader = "chunkwise-joining";

// Empty if it gives none, as a proxy's own does not.
std::string_view cluster_named_in(const HttpResponse& response);
// An empty name may be any cluster's.
bool may_be_one_cluster(std::string_view one, std::string_view other);

// What all of a command's clients know of their cluster's name. Thread-safe.
class KnownCluster {
 public:
  explicit KnownCluster(std::string name = "") : name_(std::move(name)) {}

  std::string name() const;
  // A name is only ever made more exact.
  void learn(std::string_view name);
  // Unless it knows a name, or has tried this before.
  void learn_once(const std::function<std::string()>& find);

 private:
  mutable std::mutex mutex_;
  std::once_flag found_;
  std::string name_;
};

// Sends a GET of that target to the node, with the client's token.
using GetFromNode = std::function<Task<HttpResponse>(Address node, std::string target)>;

// The cluster that these addresses lead to, or none if no node says. One that refuses the token is
// passed over. Throws kInvalidInput if that leaves several.
Task<std::string> find_cluster_at(std::vector<Address> nodes, GetFromNode get);

}  // namespace chunkwise
