#include "server/audit_copier.h"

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

AuditCopier::AuditCopier(Env& env, const ClusterView& view) : env_(env), view_(view) {
  tasks_.spawn(retry_forever());
}

Task<> AuditCopier::send(std::vector<std::string> lines) {
  for (auto line = lines.begin(); line != lines.end();) {
    Batch batch{.bytes = kBytesPerBatch};
    for (; line != lines.end() && batch.bytes < kCopyBytes; ++line) {
      batch.bytes += batch.events.lines.emplace_back(std::move(*line)).size();
    }
    bytes_ += batch.bytes;
    offer(batches_.insert(batches_.end(), std::move(batch)));
    co_await env_.yield();
  }
}

// The next live nodes: first those that will keep them, and of those first the cell's own.
std::vector<const NodeInfo*> AuditCopier::next_holders(const Batch& batch) const {
  std::vector<const NodeInfo*> nodes;
  for (const auto& [id, node] : view_.layout().nodes()) {
    if (id != view_.self() && !view_.is_suspect(id) && !batch.holders.contains(id)) {
      nodes.push_back(&node);
    }
  }
  const size_t wanted = std::min(nodes.size(), kFurtherCopies - batch.holders.size());
  const auto end = nodes.begin() + static_cast<ptrdiff_t>(wanted);
  std::ranges::partial_sort(nodes, end, {}, [&](const NodeInfo* node) {
    return std::tuple(node->draining || !view_.can_store(node->id), batch.failed.contains(node->id),
                      node->cell != view_.cell(), node->id < view_.self(), node->id);
  });
  nodes.resize(wanted);
  return nodes;
}

// It may forget the batch.
void AuditCopier::offer(Batches::iterator batch) {
  for (const NodeInfo* node : next_holders(*batch)) {
    batch->holders.insert(node->id);
    ++batch->calls;
    tasks_.spawn(copy_to(node->id, node->address, batch));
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
