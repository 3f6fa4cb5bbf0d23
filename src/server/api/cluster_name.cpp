#include "server/api/cluster_name.h"

#include <fmt/ranges.h>

#include "io/combine.h"

namespace chunkwise {
namespace {

constexpr size_t kMostAsked = 64;
// For the rest, once one node has answered, and once most have.
constexpr Duration kPatience = 1s;
constexpr Duration kLastPatience = 200ms;

std::string_view secret_in(std::string_view name) {
  return name.substr(0, name.find('-'));
}

struct Found {
  std::string name;
  Address node;
  size_t nodes = 1;
};

Task<std::vector<Found>> ask_names(std::vector<Address> nodes, const GetFromNode& get) {
  Completions<HttpResponse> calls;
  for (const Address& node : nodes) {
    calls.add(get(node, "/health"));
  }
  std::vector<Found> found;
  for (size_t named = 0; calls.pending() > 0;) {
    auto done = named == 0 ? std::optional(co_await calls.next())
                           : co_await calls.next_within(2 * named > nodes.size() ? kLastPatience
                                                                                 : kPatience);
    if (!done) break;
    const std::string_view name = done->result ? cluster_named_in(*done->result) : "";
    if (name.empty()) continue;
    ++named;
    const auto same = std::ranges::find_if(
        found, [&](const Found& each) { return may_be_one_cluster(each.name, name); });
    if (same == found.end()) {
      found.push_back({std::string(name), nodes[done->index]});
    } else if (++same->nodes; same->name.ends_with('-')) {
      *same = {std::string(name), nodes[done->index], same->nodes};
    }
  }
  co_return found;
}

}  // namespace

std::string_view cluster_named_in(const HttpResponse& response) {
  const std::string_view whole = response.header(kClusterHeader);
  return whole.empty() ? response.header(kJoiningHeader) : whole;
}

bool may_be_one_cluster(std::string_view one, std::string_view other) {
  if (one.empty() || other.empty() || one == other) return true;
  return (one.ends_with('-') || other.ends_with('-')) && secret_in(one) == secret_in(other);
}

std::string KnownCluster::name() const {
  const std::scoped_lock lock(mutex_);
  return name_;
}

void KnownCluster::learn(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  const bool is_open = name_.empty() || name_.ends_with('-');
  if (is_open && !name.empty() && may_be_one_cluster(name_, name)) name_ = name;
}

void KnownCluster::learn_once(const std::function<std::string()>& find) {
  std::call_once(found_, [&] {
    if (name().empty()) learn(find());
  });
}

Task<std::string> find_cluster_at(std::vector<Address> nodes, GetFromNode get) {
  nodes.resize(std::min(nodes.size(), kMostAsked));
  const std::vector<Found> found = co_await ask_names(nodes, get);
  if (!found.empty() && found.front().nodes == nodes.size()) co_return found.front().name;
  std::vector<Found> left;
  for (const Found& each : found) {
    Result<HttpResponse> response = co_await attempt(get(each.node, "/v1/node?timeout=2"));
    if (!response || response->status != 401) left.push_back(each);
  }
  if (left.size() < 2) co_return left.empty() ? "" : left.front().name;
  throw Error(ErrorCode::kInvalidInput,
              "the addresses lead to different clusters, and neither refuses the token: {} is of "
              "{}, and {} of {}. Give the addresses of only one",
              left[0].node, left[0].name, left[1].node, left[1].name);
}

}  // namespace chunkwise
