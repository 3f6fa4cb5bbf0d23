#include "exchange/routes.h"

#include <ranges>
#include <set>

#include "base/probe.h"

namespace chunkwise::exchange {
namespace {

constexpr uint64_t kBytesPerForwarder = 2 << 20;
// Times an owner's rows. A forwarder with more would hold the shuffle up.
constexpr uint64_t kMostSharesOfForwarder = 2;

// About how many owners the runs have rows for.
uint64_t fan_out(const Placement& table, const Input& input, uint64_t owners) {
  uint64_t intervals = 0;
  for (const RowRun& run : input.runs) {
    intervals += run.ends ? 1 + table.index_at(run.ends->second) - table.index_at(run.ends->first)
                          : run.rows;
    if (intervals >= owners) return owners;
  }
  return intervals;
}

// Nodes stand in a grid, and each talks to those on its two *lines*: its cell, and its seat. Rows
// go along one of their sender's to a forwarder, and along the other kind to their owner.
class Lines {
 public:
  using Line = size_t;

  Lines(const Router& router, bool are_seats) : router_(&router), are_seats_(are_seats) {}

  Line of(NodeId node) const {
    return are_seats_ ? router_->seat_of(node) : router_->cell_of(node).value;
  }
  Lines crossing() const { return {*router_, !are_seats_}; }
  // The node on `line` that `sender` talks to. None if its whole cell is down.
  NodeId meeting(NodeId sender, Line line, const Inventory& job) const {
    if (of(sender) == line) return sender;
    return are_seats_ ? router_->node_in_seat(line, router_->cell_of(sender), job.avoided)
                      : router_->counterpart(sender, CellId(line), job.avoided);
  }

 private:
  const Router* router_;
  bool are_seats_;
};

// The kind of line of which the owners take fewest, since each costs every sender a message. But
// where most rows come from one cell, as those of a few keys do, its few forwarders would get them
// all.
Lines choose_lines(const Router& router, const Placement& table,
                   const std::map<NodeId, Input>& inputs) {
  const Lines cells(router, /*are_seats=*/false);
  if (router.is_meshed()) return cells;
  const auto cost = [&](const Lines& lines) {
    std::map<Lines::Line, uint64_t> owners;
    for (const NodeId node : table.nodes) {
      ++owners[lines.of(node)];
    }
    std::map<Lines::Line, uint64_t> pooled;
    uint64_t bytes = 0;
    for (const auto& [sender, input] : inputs) {
      pooled[lines.crossing().of(sender)] += bytes_of(input.runs);
      bytes += bytes_of(input.runs);
    }
    const uint64_t shares = std::ranges::max(std::views::values(pooled)) *
                            std::ranges::max(std::views::values(owners)) / (1 + bytes);
    return std::pair(std::max(shares, kMostSharesOfForwarder), owners.size());
  };
  return cost(cells) < cost(cells.crossing()) ? cells : cells.crossing();
}

// Up to `count` of a line's owners.
std::vector<NodeId> choose_forwarders(std::span<const NodeId> owners, uint64_t count) {
  std::set<NodeId> chosen;
  for (const NodeId owner : owners) {
    if (chosen.size() < count) chosen.insert(owner);
  }
  return {chosen.begin(), chosen.end()};
}

// A forwarder serves several lines if it stands in for another seat's.
void route_onward(Shuffle& forwarder, const Placement& table,
                  std::span<const Lines::Line> line_of_owner, const std::set<Lines::Line>& served) {
  std::vector<KeyInterval>& keys = forwarder.onward_keys;
  for (size_t i = 0; i < table.nodes.size(); ++i) {
    if (!served.contains(line_of_owner[i])) continue;
    KeyInterval own = table.interval(i);
    forwarder.onward.append(own.begin, {table.nodes[i]});
    if (keys.empty() || keys.back().end != own.begin) keys.push_back({own.begin});
    keys.back().end = std::move(own.end);
  }
}

}  // namespace

std::vector<Routed<Shuffle>> plan_shuffle(const Router& router, const Step& step,
                                          const Placement& table, std::map<NodeId, Input> inputs) {
  const Lines lines = choose_lines(router, table, inputs);
  Route direct;
  std::map<Lines::Line, std::vector<NodeId>> onward;  // The owners.
  std::vector<Lines::Line> line_of_owner;
  std::vector<std::pair<Key, Lines::Line>> stretches;  // In key order.
  for (size_t i = 0; i < table.nodes.size(); ++i) {
    const Key begin = table.interval(i).begin;
    const Lines::Line line = line_of_owner.emplace_back(lines.of(table.nodes[i]));
    direct.append(begin, {table.nodes[i]});
    onward[line].push_back(table.nodes[i]);
    if (stretches.empty() || stretches.back().second != line) stretches.emplace_back(begin, line);
  }

  const uint64_t owners = std::set(table.nodes.begin(), table.nodes.end()).size();
  uint64_t bytes = 0;
  uint64_t direct_messages = 0;
  bool is_on_one_line = onward.size() == 1;
  for (const auto& [sender, input] : inputs) {
    bytes += bytes_of(input.runs);
    direct_messages += fan_out(table, input, owners);
    is_on_one_line &= onward.contains(lines.of(sender));
  }
  const uint64_t forwarders = 1 + bytes / onward.size() / kBytesPerForwarder;  // On each line.
  const uint64_t forwarded_messages = inputs.size() * onward.size() + forwarders * owners;
  // Where the router would pass each message on, forwarding costs no more bytes.
  const bool is_routed = !router.is_meshed() && !is_on_one_line;
  const bool goes_direct =
      is_routed ? direct_messages <= inputs.size() * onward.size() && direct_messages < owners * 4
                : direct_messages <= forwarded_messages + bytes / kMessageCostBytes;
  if (!goes_direct) CW_PROBE("exchange.two_hops");

  std::map<Lines::Line, std::vector<NodeId>> chosen;
  for (const auto& [line, nodes] : onward) {
    chosen[line] = choose_forwarders(nodes, forwarders);
  }
  std::map<NodeId, Shuffle> shuffles;
  std::map<NodeId, std::set<Lines::Line>> served;
  for (size_t turn = 0; auto& [sender, input] : inputs) {
    Shuffle& shuffle = shuffles[sender];
    shuffle.input = std::move(input);
    for (RowRun& run : shuffle.input.runs) {
      run.ends.reset();
    }
    if (goes_direct) {
      shuffle.route = direct;
      continue;
    }
    std::map<Lines::Line, NodeId> own;
    const uint64_t own_bytes = bytes_of(shuffle.input.runs);
    for (const auto& [line, nodes] : chosen) {
      const NodeId node =
          is_routed ? lines.meeting(sender, line, step.inventory) : nodes[turn % nodes.size()];
      if (!node)
        throw lost_on(router.seems_down(sender) ? sender : nodes.front(), "its whole cell is down");
      own[line] = node;
      Shuffle& forwarder = shuffles[node];
      served[node].insert(line);
      forwarder.onward_bytes += own_bytes * onward[line].size() / table.nodes.size();
      std::vector<NodeId>& upstream = forwarder.upstream;
      if (upstream.empty() || upstream.back() != sender) upstream.push_back(sender);
    }
    for (const auto& [begin, line] : stretches) {
      shuffle.route.append(begin, {own[line], /*is_owner=*/false});
    }
    ++turn;
  }
  size_t senders = goes_direct ? inputs.size() : 1;
  for (const Shuffle& shuffle : std::views::values(shuffles)) {
    senders = std::max(senders, shuffle.upstream.size());
  }
  std::vector<Routed<Shuffle>> calls;
  for (auto& [node, shuffle] : shuffles) {
    if (served.contains(node)) route_onward(shuffle, table, line_of_owner, served.at(node));
    shuffle.step = step;
    shuffle.senders = senders;
    shuffle.hash_parts = table.blocking.hash_parts;
    calls.push_back({node, std::move(shuffle)});
  }
  return calls;
}

}  // namespace chunkwise::exchange
