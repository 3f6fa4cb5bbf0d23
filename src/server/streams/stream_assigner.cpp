#include "server/streams/stream_assigner.h"

#include "base/checksum.h"

namespace chunkwise {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kShunTime = 1min;
// When no end is reported, a partition's lag is soon unknown, and later it counts as stopped.
constexpr Duration kEndLife = 2s;
constexpr Duration kLongestSilence = 15s;
constexpr int kMostMissedCalls = 3;
// Of all streams together, since the leader calls each.
constexpr size_t kMostReaders = 64;

}  // namespace

StreamAssigner::StreamAssigner(Env& env, StoreNode& store)
    : env_(env), store_(store), service_(env.rpc()) {
  service_.serve<AskStreamReports>([this](AskStreamReports) {
    AskStreamReports::Reply reports;
    for (const auto& [id, assignment] : assignments_) {
      reports[id] = assignment.reports;
      for (auto& [partition, report] : reports[id]) {
        if (!assignment.has_end_since(partition, env_.now() - kEndLife)) report.end.reset();
      }
    }
    return reports;
  });
  tasks_.spawn(assign_forever());
}

uint64_t StreamAssigner::count_stopped() const {
  uint64_t stopped = 0;
  for (const auto& [id, assignment] : assignments_) {
    const Time lately = env_.now() - kLongestSilence;
    for (int32_t partition = 0; partition < std::ssize(assignment.readers); ++partition) {
      const auto report = assignment.reports.find(partition);
      const bool has_reason = report != assignment.reports.end() &&
                              (report->second.stop || !report->second.trouble.empty());
      stopped +=
          has_reason || (assignment.added < lately && !assignment.has_end_since(partition, lately));
    }
  }
  return stopped;
}

Task<> StreamAssigner::assign_forever() {
  bool leads = false;
  for (co_await store_.ready(); true; co_await env_.sleep(kInterval)) {
    const bool has_led = std::exchange(leads, store_.member().is_leader());
    if (!leads) {
      assignments_.clear();
      missed_calls_.clear();
      continue;
    }
    const std::map<StreamId, StreamInfo>& streams = store_.leader_streams().all();
    std::erase_if(assignments_, [&](const auto& each) { return !streams.contains(each.first); });
    std::map<NodeId, ReadStreams> orders;
    for (const auto& [node, missed] : missed_calls_) {
      orders.try_emplace(node);
    }
    for (const auto& [id, stream] : streams) {
      Assignment& assignment = assignments_[id];
      if (has_led && assignment.readers.empty()) assignment.added = env_.now();
      assign(stream, assignment);
      const uint64_t settings = checksum(encode(stream.without_progress()));
      for (int32_t partition = 0; partition < std::ssize(assignment.readers); ++partition) {
        StreamShare& share = orders[assignment.readers[partition]].shares[id];
        share.settings = settings;
        share.offsets[partition] = stream.offset_of(partition);
      }
    }
    std::vector<Task<>> calls;
    calls.reserve(orders.size());
    for (auto& [node, order] : orders) {
      calls.push_back(instruct(node, std::move(order)));
    }
    co_await when_all(std::move(calls));
  }
}

// The best kind of node that there is, beginning at another one for each stream.
std::vector<NodeId> StreamAssigner::candidates(StreamId stream,
                                               const Assignment& assignment) const {
  const ClusterView& view = store_.view();
  std::map<std::tuple<bool, bool, bool, bool>, std::vector<NodeId>> by_drawbacks;
  for (const auto& [id, node] : view.layout().nodes()) {
    by_drawbacks[{view.is_suspect(id), assignment.shunned_until.contains(node.incarnation),
                  node.draining, view.is_spared(node)}]
        .push_back(id);
  }
  std::vector<NodeId> best = by_drawbacks.begin()->second;
  best.resize(std::min(best.size(), kMostReaders));
  std::ranges::rotate(best, best.begin() + static_cast<ptrdiff_t>(stream.value % best.size()));
  return best;
}

// A partition stays where it is, unless its node has two more than another.
void StreamAssigner::assign(const StreamInfo& stream, Assignment& assignment) const {
  std::erase_if(assignment.shunned_until,
                [&](const auto& each) { return each.second < env_.now(); });
  const ClusterView& view = store_.view();
  for (const NodeId id : view.suspects()) {
    if (const NodeInfo* node = view.layout().node(id))
      assignment.shunned_until.erase(node->incarnation);
  }
  std::vector<NodeId>& readers = assignment.readers;
  const size_t known = stream.offsets.empty() ? 1 : stream.offsets.rbegin()->first + 1;
  readers.resize(std::max(readers.size(), known));
  const std::vector<NodeId> nodes = candidates(stream.id, assignment);
  std::map<NodeId, int64_t> loads;
  for (const NodeId node : nodes) {
    loads[node] = std::ranges::count(readers, node);
  }
  const auto find_idlest = [&] {
    return std::ranges::min(nodes, {}, [&](NodeId node) { return loads.at(node); });
  };
  NodeId idlest = find_idlest();
  for (NodeId& reader : readers) {
    if (loads.contains(reader)) {
      if (loads.at(reader) < loads.at(idlest) + 2) continue;
      --loads.at(reader);
    }
    reader = idlest;
    ++loads.at(idlest);
    idlest = find_idlest();
  }
}

Task<> StreamAssigner::instruct(NodeId node, ReadStreams order) {
  const NodeInfo* known = store_.view().layout().node(node);
  if (known == nullptr) {
    missed_calls_.erase(node);
    co_return;
  }
  const NodeInfo info = *known;
  const Time asked = env_.now();
  auto reply = co_await attempt(env_.rpc().call(info.address, order, kCallTimeout));
  const int missed = missed_calls_[node] = reply ? 0 : missed_calls_[node] + 1;
  if (order.shares.empty()) missed_calls_.erase(node);
  for (const auto& [id, share] : order.shares) {
    Assignment& assignment = assignments_.at(id);
    StreamShareReport report = reply ? (*reply)[id] : StreamShareReport{};
    if (missed >= kMostMissedCalls || report.lacks_brokers) {
      assignment.shunned_until[info.incarnation] = env_.now() + kShunTime;
    }
    assignment.readers.resize(
        std::max<size_t>(assignment.readers.size(), report.partitions_in_topic));
    for (auto& [partition, news] : report.partitions) {
      if (news.end) assignment.ends_reported[partition] = asked;
      // A reader that has only just begun knows less than the last one did.
      if (news.end || news.stop || !news.trouble.empty())
        assignment.reports[partition] = std::move(news);
    }
  }
}

}  // namespace chunkwise
