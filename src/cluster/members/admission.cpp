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

void Admission::require_seeds(const Layout& layout) const {
  if (layout.nodes().size() == 1 || !seeds_().empty()) return;
  env_.halt(
      "this node has no seeds, and its cluster has other nodes. Start it with a few of them as "
      "--seed, so that they can tell it if its disk is ever an old one");
}

std::optional<std::string> Admission::awaited_seeds(const Layout& layout) const {
  if (!layout.tables().empty()) return std::nullopt;
  const std::vector<Address> seeds = seeds_();
  if (seeds.empty()) return std::nullopt;
  const Address& founder = layout.nodes().begin()->second.address;
  size_t others = 0;
  for (const Address& seed : seeds) {
    if (seed == founder) continue;
    if (layout.node_at(seed) != nullptr) return std::nullopt;
    ++others;
  }
  // A seed may be another name for a node, so enough nodes will do too.
  if (layout.nodes().size() > std::clamp<size_t>(others, 1, kCopies - 1)) return std::nullopt;
  return fmt::format(
      "this cluster is new, and takes no change until a second node of the seeds {} has joined, as "
      "they may belong to an older one. Start them, and name each seed as its --address does. A "
      "cluster of one has no seeds",
      fmt::join(seeds, ", "));
}

void Admission::check(const Address& joiner) const {
  if (joiner == env_.address() || layout_.node_at(joiner) != nullptr) return;
  const std::vector<Address> voters = member_.voters();
  const raft::Hosts hosts = member_.hosts();
  if (!raft::can_bear_witness(voters, joiner, hosts)) return;
  std::vector<Address> witnesses = seeds_();
  if (witnesses.empty()) {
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
    if (node == nullptr || seed == env_.address()) continue;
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
