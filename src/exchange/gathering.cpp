#include "exchange/gathering.h"

#include <cmath>
#include <ranges>

#include "base/probe.h"
#include "exchange/in_place.h"

namespace chunkwise::exchange {
namespace {

// A large cluster samples fewer for each node, since one node must sort them all.
constexpr size_t kMostKeysPerNode = 128;
constexpr size_t kLeastKeysPerNode = 32;
constexpr size_t kUsualKeysInAll = 8192;
// A table lies beside the one that it asks for unless that gives a node this many times its share.
constexpr double kMostImbalance = 2;
// Any other may never be joined with it, and must suit it better.
constexpr double kMostUnaskedImbalance = 1.25;
// Either way, this much more on a node costs less than the messages of a join across nodes.
constexpr double kSlackBytes = 512 << 10;
constexpr size_t kMostUnaskedScatter = 4;

}  // namespace

Gathering::Gathering(Env& env, const ClusterView& view, Courier& courier, Step step,
                     GatherRequest request, std::vector<const Placement*> others,
                     std::set<NodeId>& involved, uint64_t least_bytes)
    : env_(env),
      view_(view),
      courier_(courier),
      step_(std::move(step)),
      request_(std::move(request)),
      others_(std::move(others)),
      involved_(involved),
      placement_{.table = step_.table,
                 .schema = request_.schema,
                 .nodes = choose_nodes(least_bytes),
                 .whole_keys = request_.whole_keys,
                 .one_part = request_.one_part,
                 .position = request_.position,
                 .joined_bytes = request_.joined_bytes} {}

Task<Placement> Gathering::run() {
  co_await choose_placement();
  co_await move_rows();
  for (size_t i = 0; i < placement_.nodes.size(); ++i) {
    placement_.unsorted[placement_.nodes[i]].keys.push_back(placement_.interval(i));
    involved_.insert(placement_.nodes[i]);
  }
  uint64_t missing = 0;
  for (const RowRun& run : request_.runs) {
    missing += run.rows;
  }
  for (const auto& [node, unsorted] : placement_.unsorted) {
    missing -= unsorted.rows;
  }
  // A node that was restarted between two steps has forgotten what it was sent.
  if (missing != 0) {
    CW_PROBE("exchange.rows_missing");
    throw Error(ErrorCode::kScratchLost, "{} rows of the job's state did not arrive", missing);
  }
  co_return std::move(placement_);
}

// The same list for every table of a job, so that tables with like keys lie on like nodes. It
// starts here, since a small table is mostly read by the driver, and keeps each cell's nodes
// together.
std::vector<NodeId> Gathering::choose_nodes(uint64_t least_bytes) const {
  const uint64_t wanted = request_.one_part ? 1 : 1 + bytes_of(request_.runs) / least_bytes;
  const Layout& layout = view_.layout();
  std::vector<NodeId> nodes{view_.self()};
  const auto add = [&](const std::vector<NodeId>& cell) {
    for (size_t i = 0; i < cell.size() && nodes.size() < wanted; ++i) {
      const NodeId node = cell[(step_.inventory.space.number % cell.size() + i) % cell.size()];
      if (node != view_.self() && courier_.may_keep_rows(node, step_.inventory)) {
        nodes.push_back(node);
      }
    }
  };
  const auto own = layout.cells().lower_bound(view_.cell());
  std::for_each(own, layout.cells().end(), [&](const auto& cell) { add(cell.second); });
  std::for_each(layout.cells().begin(), own, [&](const auto& cell) { add(cell.second); });
  return nodes;
}

Task<> Gathering::choose_placement() {
  const size_t count = placement_.nodes.size();
  auto in_place = count > 1 ? find_in_place(request_, count, others_) : std::nullopt;
  for (size_t i = 0; i < request_.runs.size(); ++i) {
    RowRun& run = request_.runs[i];
    run.ends.reset();
    if (in_place ? in_place->stays[i] : count == 1 && run.id.node == view_.self()) {
      Unsorted& own = placement_.unsorted[run.id.node];
      own.runs.push_back(run);
      own.rows += run.rows;
    } else {
      inputs_[run.id.node].runs.push_back(run);
      inputs_[run.id.node].position = request_.position;
    }
  }
  if (in_place) {
    CW_PROBE("exchange.left_in_place");
    placement_.nodes = std::move(in_place->nodes);
    placement_.cuts = std::move(in_place->cuts);
  }
  if (in_place || count == 1) co_return;
  rows::Sample sample = co_await sample_and_collect();
  for (const Placement* other : others_) {
    if (lie_beside(*other, sample)) co_return;
  }
  placement_.cuts =
      rows::choose_cuts(request_.schema, std::move(sample), count, request_.whole_keys);
  placement_.nodes.resize(placement_.cuts.size() + 1);
}

Task<rows::Sample> Gathering::sample_and_collect() {
  const size_t count = placement_.nodes.size();
  const size_t keys = std::clamp(kUsualKeysInAll / count, kLeastKeysPerNode, kMostKeysPerNode);
  const auto most = static_cast<uint32_t>(1 + keys * count / inputs_.size());
  const std::map<NodeId, NodeId> collectors =
      hops_.collectors(inputs_, placement_.nodes, env_.random().next());
  std::vector<Letter<Deal>> letters;
  for (const auto& [node, input] : inputs_) {
    Deal& deal = letters.emplace_back(node, Deal{.input = input, .sampled_keys = most}).body;
    if (collectors.contains(node)) deal.targets = {{collectors.at(node), kCollectorInbox}};
  }
  Dealt dealt = co_await deal(std::move(letters));
  std::erase_if(inputs_, [&](const auto& input) { return collectors.contains(input.first); });
  for (const NodeId collector : std::views::keys(dealt.rows)) {
    CW_PROBE("exchange.collected");
    inputs_[collector].inbox = kCollectorInbox;
  }
  co_return std::move(dealt.sample);
}

bool Gathering::lie_beside(const Placement& other, const rows::Sample& sample) {
  const bool is_asked_for = other.table == request_.beside;
  const auto straddles = [&](const Key& cut) {
    return may_straddle(is_asked_for ? request_.schema : other.schema, cut);
  };
  if ((request_.whole_keys || !is_asked_for) && std::ranges::any_of(other.cuts, straddles)) {
    return false;
  }
  std::map<NodeId, double> weights;
  for (const NodeId node : other.nodes) {
    weights[node] = 0;
  }
  double total = 0;
  for (const auto& [key, weight] : sample) {
    weights[other.nodes[other.index_at(key)]] += weight;
    total += weight;
  }
  const auto count = static_cast<double>(placement_.nodes.size());
  // What chance alone adds to the heaviest node's part of the sample.
  const double noise = std::sqrt(2 * std::log(count) * count / static_cast<double>(sample.size()));
  const double allowed = (is_asked_for ? kMostImbalance : kMostUnaskedImbalance) + noise;
  if (std::ranges::max(std::views::values(weights)) * count >
          allowed * total + kSlackBytes * count ||
      (!is_asked_for && weights.size() > kMostUnaskedScatter * placement_.nodes.size())) {
    return false;
  }
  CW_PROBE("exchange.placed_beside");
  placement_.nodes = other.nodes;
  placement_.cuts = other.cuts;
  return true;
}

Task<> Gathering::move_rows() {
  if (inputs_.empty()) co_return;
  hops_.aim_at(placement_);
  std::vector<Letter<Deal>> first_hops;
  std::vector<Letter<Deal>> second_hops;
  for (const auto& [node, input] : inputs_) {
    const bool is_last = hops_.is_last(node);
    auto& letters = is_last ? second_hops : first_hops;
    letters.emplace_back(node, hops_.deal_of(node, is_last)).body.input = input;
  }
  if (!first_hops.empty()) CW_PROBE("exchange.two_hops");
  const Dealt relayed = co_await deal(std::move(first_hops));
  for (const NodeId relay : std::views::keys(relayed.rows)) {
    second_hops.emplace_back(relay, hops_.deal_of(relay, true)).body.input.inbox = kRelayInbox;
  }
  const Dealt delivered = co_await deal(std::move(second_hops));
  for (const auto& [node, rows] : delivered.rows) {
    placement_.unsorted[node].rows += rows;
  }
}

Task<Dealt> Gathering::deal(std::vector<Letter<Deal>> letters) {
  for (auto& [node, deal] : letters) {
    involved_.insert(node);
    deal.step = step_;
    deal.step.id = env_.random().nonzero();
  }
  Dealt all;
  for (Dealt& dealt : co_await courier_.call_all(std::move(letters))) {
    std::ranges::move(dealt.sample, std::back_inserter(all.sample));
    for (const auto& [node, rows] : dealt.rows) {
      involved_.insert(node);
      all.rows[node] += rows;
    }
  }
  co_return all;
}

}  // namespace chunkwise::exchange
