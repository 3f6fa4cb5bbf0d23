#include "cluster/members/admission.h"

#include <fmt/ranges.h>

#include "cluster/state/state.h"
#include "log/quorum.h"

namespace chunkwise {

Admission::Admission(Env& env, LogMember& member, const Layout& layout, const Census& census,
                     const ClusterSettings& settings, Seeds seeds)
    : env_(env),
      member_(member),
      layout_(layout),
      census_(census),
      settings_(settings),
      seeds_(std::move(seeds)) {
  member.screen_questions([this](std::string_view bytes) {
    if (!raft::Tally(member_.voters(), member_.hosts()).needs_witnesses()) return;
    const auto question = decode<Question>(bytes);
    if (const auto* join = std::get_if<AskIncarnation>(&question)) check(join->address);
  });
}

bool Admission::is_own(const Address& node) const {
  return node == env_.address() ||
         (!settings_.run_together.empty() && host_of(node) == host_of(env_.address()));
}

void Admission::require_seeds(const Layout& layout) const {
  if (layout.nodes().size() == 1 || !seeds_().empty() || !settings_.run_together.empty()) return;
  env_.halt(
      "this node has no seeds, and its cluster has other nodes. Start it with a few of them as "
      "--seed, so that they can tell it if its disk is ever an old one");
}

void Admission::check(const Address& joiner) const {
  // So that the first node is the founder, by whose seeds and machine SeedWait goes.
  if (layout_.nodes().empty() && joiner != env_.address())
    throw Error(ErrorCode::kUnavailable, "{} has yet to join its own cluster", env_.address());
  if (is_own(joiner) || layout_.node_at(joiner) != nullptr) return;
  const std::vector<Address> voters = member_.voters();
  const raft::Hosts hosts = member_.hosts();
  if (!raft::can_bear_witness(voters, joiner, hosts)) return;
  std::vector<Address> witnesses = seeds_();
  // A machine without seeds records beside its credentials that it has grown.
  if (witnesses.empty() && settings_.run_together.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "{} was started without seeds, as a cluster of one. Restart it with `--seed {}`",
                env_.address(), joiner);
  }
  const LogStatus log = member_.status();
  std::ranges::transform(log.seats, std::back_inserter(witnesses), &LogSeatStatus::address);
  // A seed that has never joined vouches for nothing, but one that misses the growth would.
  std::set<Address> asleep;
  for (const Address& seed : witnesses) {
    if (seed == joiner) return;
    if (!raft::can_bear_witness(voters, seed, hosts)) continue;
    if (seed == env_.address() && voters.size() > 2) return;
    const NodeInfo* node = layout_.node_at(seed);
    if (node == nullptr || is_own(seed)) continue;
    if (census_.silence(node->id, env_.now()) <= 2 * settings_.heartbeat_interval) return;
    asleep.insert(seed);
  }
  if (asleep.empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              "no seed or fellow member of {0} would see the cluster grow. Start {1}, or restart "
              "{0} with `--seed "
              "{2}`",
              env_.address(), fmt::join(asleep, " or "), joiner);
}

}  // namespace chunkwise
