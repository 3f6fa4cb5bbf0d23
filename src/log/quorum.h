// Who is enough to elect, to commit or to confirm a read. One rule serves all three: a majority of
// sound voters, or else all the voters, with one more than a majority that have a disk or a mark to
// go by. A voter that is left out might be the only one that still has an entry, since a minority
// may have lost writes without knowing. One or two voters have no such larger set, so there a
// doubtful one counts only once other nodes have borne witness to it. tests/model checks this rule.
// The voters of a host share its disk. So one or two hosts need witnesses too, as does one with a
// majority. Yet two blank voters of a host are two losses: the three disks that are left look the
// same whether or not one of them has gone back. Plain values.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "log/entry.h"
#include "log/hosts.h"
#include "log/status.h"

namespace chunkwise::raft {

// The host with the most voters, if it has a majority or there is at most one other.
template <class Addresses>
std::optional<std::string_view> crowded_host(const Addresses& voters, const Hosts& host_at) {
  if (std::ranges::empty(voters)) return std::nullopt;
  const auto hosts = voters | std::views::transform(std::cref(host_at));
  const auto seats = [&](std::string_view host) { return std::ranges::count(hosts, host); };
  const auto [least, most] = std::ranges::minmax(hosts, {}, seats);
  const bool is_crowded =
      2 * seats(most) > std::ssize(voters) || 2 * seats(least) == std::ssize(voters);
  return is_crowded ? std::optional(most) : std::nullopt;
}

// Whether one old disk could restart a log of these voters, and `node` could then tell.
inline bool can_bear_witness(std::span<const Address> voters, const Address& node,
                             const Hosts& host_at) {
  return voters.size() <= 2 ||
         crowded_host(voters, host_at).value_or(host_at(node)) != host_at(node);
}

class Tally {
 public:
  // As if each had a host of its own.
  explicit Tally(size_t voters) : voters_(voters) {}
  template <std::ranges::sized_range Addresses>
  Tally(const Addresses& voters, const Hosts& hosts)
      : voters_(voters.size()), is_crowded_(crowded_host(voters, hosts).has_value()) {}

  size_t majority() const { return voters_ / 2 + 1; }
  size_t wide_quorum() const { return std::min(voters_, majority() + 1); }
  bool needs_witnesses() const { return is_crowded_ || wide_quorum() == majority(); }

  void add(Standing standing) {
    ++heard_;
    sound_ += standing == Standing::kSound ? 1 : 0;
    trusted_ += standing == Standing::kTrusted ? 1 : 0;
    doubtful_ += standing == Standing::kDoubtful && !needs_witnesses() ? 1 : 0;
    doubtful_ += standing == Standing::kWitnessed ? 1 : 0;
  }

  bool has_sound_majority() const { return sound_ >= majority(); }
  bool has_trusted_majority() const { return sound_ + trusted_ >= majority(); }
  bool has_quorum() const {
    return has_trusted_majority() ||
           (heard_ == voters_ && sound_ + trusted_ + doubtful_ >= wide_quorum());
  }

 private:
  size_t voters_;
  bool is_crowded_ = false;
  size_t heard_ = 0;
  size_t sound_ = 0;
  size_t trusted_ = 0;
  size_t doubtful_ = 0;
};

template <class T>
struct Reached {
  T value;
  Standing standing;
  std::string_view voter;
};

// Given one value for each voter, the greatest that a quorum has reached.
template <class T>
std::optional<T> quorum_value(std::vector<Reached<T>> voters, const Hosts& host_at = {}) {
  std::ranges::sort(voters, std::greater(), &Reached<T>::value);
  Tally tally(voters | std::views::transform(&Reached<T>::voter), host_at);
  for (const auto& [value, standing, voter] : voters) {
    tally.add(standing);
    if (tally.has_quorum()) return value;
  }
  return std::nullopt;
}

}  // namespace chunkwise::raft
