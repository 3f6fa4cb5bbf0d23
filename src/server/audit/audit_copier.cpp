#include "server/audit/audit_copier.h"

#include <ranges>

namespace chunkwise {
namespace {

constexpr size_t kFurtherCopies = 2;
constexpr size_t kCopyBytes = 1 << 20;  // A message ends with the line that passes this.
constexpr uint64_t kBytesPerBatch = 512;
constexpr uint64_t kMemoryPerKeptByte = 32;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryInterval = 1s;
// For a node that comes back after long.
constexpr size_t kMostRetriesAtOnce = 256;

}  // namespace

std::vector<CopyEvents> CopyEvents::of(std::vector<std::string> lines,
                                       const std::set<NodeId>& origins) {
  std::vector<CopyEvents> messages;
  size_t bytes = kCopyBytes;
  for (std::string& line : lines) {
    if (bytes >= kCopyBytes) {
      messages.push_back({.origins = origins});
      bytes = 0;
    }
    bytes += messages.back().lines.emplace_back(std::move(line)).size();
  }
  return messages;
}

std::vector<NodeId> audit_ring(const Layout& layout, NodeId origin, const NodeFilter& include) {
  const NodeInfo* first = layout.node(origin);
  std::vector<std::tuple<bool, bool, NodeId>> ring;
  for (const auto& [id, node] : layout.nodes()) {
    if (include(node))
      ring.emplace_back(first != nullptr && node.cell != first->cell, id < origin, id);
  }
  std::ranges::sort(ring);
  const auto ids = std::views::elements<2>(ring);
  return {ids.begin(), ids.end()};
}

AuditCopier::AuditCopier(Env& env, const ClusterView& view) : env_(env), view_(view) {
  tasks_.spawn(retry_forever());
}

Task<> AuditCopier::send(std::vector<std::string> lines) {
  for (CopyEvents& events : CopyEvents::of(std::move(lines), {view_.self()})) {
    Batch batch{std::move(events), kBytesPerBatch};
    for (const std::string& line : batch.events.lines) {
      batch.bytes += line.size();
    }
    bytes_ += batch.bytes;
    offer(batches_.insert(batches_.end(), std::move(batch)));
    co_await env_.yield();
  }
}

// The next live nodes: first those that will keep them, and of those first the ones that have not
// failed to.
std::vector<NodeId> AuditCopier::next_holders(const Batch& batch) const {
  std::vector<NodeId> holders(batch.holders.begin(), batch.holders.end());
  holders.push_back(view_.self());
  std::vector<NodeId> chosen;
  for (int doubt = 0; doubt < 4 && holders.size() <= kFurtherCopies; ++doubt) {
    const auto is_candidate = [&](const NodeInfo& node) {
      const bool may_lose_them = node.draining || !view_.can_store(node.id);
      return !view_.is_suspect(node.id) &&
             2 * may_lose_them + batch.failed.contains(node.id) == doubt;
    };
    const std::vector<NodeId> ring = audit_ring(view_.layout(), view_.self(), is_candidate);
    for (const NodeId id :
         choose_apart(view_.layout(), holders, ring, kFurtherCopies + 1 - holders.size())) {
      holders.push_back(chosen.emplace_back(id));
    }
  }
  return chosen;
}

// It may forget the batch.
void AuditCopier::offer(Batches::iterator batch) {
  for (const NodeId node : next_holders(*batch)) {
    batch->holders.insert(node);
    ++batch->calls;
    tasks_.spawn(copy_to(node, view_.address_of(node), batch));
  }
  forget_if_done(batch);
}

Task<> AuditCopier::copy_to(NodeId node, Address address, Batches::iterator batch) {
  if (!co_await attempt(env_.rpc().call(address, batch->events, kCallTimeout))) {
    batch->holders.erase(node);
    batch->failed.insert(node);
  }
  --batch->calls;
  forget_if_done(batch);
}

// One that finds too much waiting already stays with the copies that it has.
void AuditCopier::forget_if_done(Batches::iterator batch) {
  const bool is_short = batch->holders.size() < kFurtherCopies &&
                        batch->holders.size() + 1 < view_.layout().nodes().size();
  if (batch->calls > 0 || (is_short && bytes_ <= env_.memory().limit() / kMemoryPerKeptByte))
    return;
  bytes_ -= batch->bytes;
  batches_.erase(batch);
}

Task<> AuditCopier::retry_forever() {
  while (true) {
    co_await env_.sleep(kRetryInterval);
    // Each goes to the back, so that all have their turn.
    for (size_t left = std::min(batches_.size(), kMostRetriesAtOnce); left > 0; --left) {
      batches_.splice(batches_.end(), batches_, batches_.begin());
      offer(std::prev(batches_.end()));
    }
  }
}

}  // namespace chunkwise
