#include "server/audit/audit_mender.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/checksum.h"
#include "server/audit/audit_line.h"

namespace chunkwise {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kLongestPause = 5min;
constexpr Duration kCallTimeout = 1min;
constexpr size_t kTriesForAllHolders = 10;
// Each offer, and each load of lines that were lacking, takes a pass over the files.
constexpr uint64_t kMemoryPerOfferedLine = 4096;
constexpr uint64_t kMemoryPerLoadedByte = 64;

// The reply has those of the lines that the node lacks.
struct OfferEvents {
  static constexpr std::string_view kMethod = "server.offer_audit_events";
  static constexpr bool kCarriesData = true;
  using Reply = OfferEvents;

  std::vector<uint64_t> checksums;

  CW_FIELDS(checksums)
};

using Checksums = absl::flat_hash_set<uint64_t>;
using Sizes = absl::btree_map<uint64_t, uint64_t>;  // By the line's checksum.

// The `most` lowest checksums above `after`.
Sizes next_offer(const AuditMender::Reader& read, uint64_t after, uint64_t most) {
  Sizes sizes;
  read([&](std::string_view line, bool /*is_copy*/) {
    if (const uint64_t sum = checksum(line); sum > after) sizes[sum] = line.size();
    if (sizes.size() > most) sizes.erase(std::prev(sizes.end()));
  });
  return sizes;
}

std::vector<std::string> load_lines(const AuditMender::Reader& read, Checksums wanted) {
  std::vector<std::string> lines;
  read([&](std::string_view line, bool /*is_copy*/) {
    if (wanted.erase(checksum(line)) > 0) lines.emplace_back(line);
  });
  return lines;
}

}  // namespace

AuditMender::AuditMender(Env& env, const ClusterView& view, Reader read,
                         std::function<Task<>()> flush)
    : env_(env),
      view_(view),
      read_(std::move(read)),
      flush_(std::move(flush)),
      service_(env.rpc()) {
  service_.serve<OfferEvents>([this](OfferEvents offer) -> Task<OfferEvents> {
    const Semaphore::Permit alone = co_await answering_.acquire();
    co_await flush_();
    co_return co_await env_.offload(
        [read = read_, offered = std::move(offer.checksums)] {
          Checksums lacking(offered.begin(), offered.end());
          read([&](std::string_view line, bool /*is_copy*/) { lacking.erase(checksum(line)); });
          return OfferEvents{{lacking.begin(), lacking.end()}};
        },
        Haste::kUpkeep);
  });
  tasks_.spawn(mend_forever());
}

void AuditMender::note_copies(const std::set<NodeId>& origins) {
  for (const NodeId origin : origins) {
    origins_.insert(origin);
    if (is_leaving()) supplied_.erase(origin);
  }
}

bool AuditMender::is_leaving() const {
  const NodeInfo* self = view_.layout().node(view_.self());
  return self == nullptr || self->draining;
}

// If some holders keep failing, one is enough.
bool AuditMender::has_handed_over() const {
  const Plan wanted = plan();
  return tried_ == wanted && std::ranges::all_of(wanted, [&](const auto& entry) {
           const auto found = supplied_.find(entry.first);
           const size_t enough = tries_ < kTriesForAllHolders ? kCopies : 1;
           return (found == supplied_.end() ? 0 : found->second.size()) >=
                  std::min(entry.second.size(), enough);
         });
}

// A node that is only restarting keeps its place, unless this one cannot wait for it.
AuditMender::Plan AuditMender::plan() const {
  const Layout& layout = view_.layout();
  const auto can_hold = [&](const NodeInfo& node) {
    if (node.draining) return false;
    if (is_leaving()) return !view_.is_suspect(node.id) && view_.can_store(node.id);
    return !view_.is_suspect(node.id) || layout.count_on(node.id) > 0;
  };
  std::set<NodeId> origins = origins_;
  origins.insert(view_.self());
  Plan plan;
  for (const NodeId origin : origins) {
    Holders& holders = plan[origin];
    for (const NodeId id :
         choose_apart(layout, {}, audit_ring(layout, origin, can_hold), kCopies)) {
      const bool is_well = !view_.is_suspect(id) && view_.can_store(id);
      holders[id] = is_well ? layout.node(id)->incarnation : Incarnation();
    }
  }
  return plan;
}

Task<> AuditMender::mend_forever() {
  Duration pause = kCheckInterval;
  for (Time retry_at; true; co_await env_.sleep(kCheckInterval)) {
    if (!view_.self()) continue;
    if (tried_ != plan() || is_leaving()) {
      pause = kCheckInterval;
    } else if (env_.now() < retry_at) {
      continue;
    }
    co_await mend();
    pause = std::min(2 * pause, kLongestPause);
    retry_at = env_.now() + pause;
  }
}

Task<> AuditMender::mend() {
  if (!std::exchange(knows_origins_, true)) {
    origins_.merge(co_await env_.offload(
        [read = read_] {
          std::set<NodeId> origins;
          read([&](std::string_view text, bool /*is_copy*/) {
            const std::optional<AuditLine> line = AuditLine::read(text);
            if (line) origins.insert(line->node);
          });
          return origins;
        },
        Haste::kUpkeep));
  }
  const Plan wanted = plan();
  std::map<NodeId, std::set<NodeId>> owed;  // The origins, by holder.
  for (const auto& [origin, holders] : wanted) {
    std::erase_if(supplied_[origin], [&](NodeId holder) {
      return !holders.contains(holder) || holders.at(holder) != tried_[origin][holder];
    });
    for (const NodeId holder : holders | std::views::keys) {
      if (holder != view_.self() && !supplied_[origin].contains(holder))
        owed[holder].insert(origin);
    }
  }
  for (const auto& [holder, origins] : owed) {
    if (view_.is_suspect(holder) || !co_await attempt(supply(holder, origins))) continue;
    for (const NodeId origin : origins) {
      // Unless more has come meanwhile.
      if (supplied_.contains(origin)) supplied_[origin].insert(holder);
    }
  }
  tries_ = std::exchange(tried_, wanted) == wanted ? tries_ + 1 : 1;
}

AuditMender::Reader AuditMender::reader_of(std::set<NodeId> origins) const {
  return [read = read_, origins = std::move(origins), self = view_.self(),
          is_leaving = is_leaving()](const Visitor& visit) {
    read([&](std::string_view text, bool is_copy) {
      std::optional<AuditLine> line = AuditLine::read(text);
      if (!line) return;
      // Lines of 0.4 name no node. All agree on the holders for that origin too: the first nodes.
      const bool is_adopted = !line->node && (!is_copy || is_leaving) && origins.contains(self);
      if (is_adopted || origins.contains(line->node)) visit(text, is_copy);
    });
  };
}

Task<> AuditMender::supply(NodeId holder, std::set<NodeId> origins) {
  const Address address = view_.address_of(holder);
  const uint64_t memory = env_.memory().limit();
  const uint64_t most = memory / kMemoryPerOfferedLine;
  co_await flush_();
  for (uint64_t after = 0; true;) {
    const Sizes sizes = co_await env_.offload(
        std::bind_front(next_offer, reader_of(origins), after, most), Haste::kUpkeep);
    if (sizes.empty()) co_return;
    const auto offered = std::views::keys(sizes);
    const OfferEvents offer{{offered.begin(), offered.end()}};
    const OfferEvents lacking = co_await env_.rpc().call(address, offer, kCallTimeout);
    for (auto next = lacking.checksums.begin(); next != lacking.checksums.end();) {
      Checksums wanted;
      for (uint64_t bytes = 0;
           next != lacking.checksums.end() && bytes < memory / kMemoryPerLoadedByte; ++next) {
        wanted.insert(*next);
        bytes += sizes.at(*next);
      }
      std::vector<std::string> lines = co_await env_.offload(
          std::bind_front(load_lines, read_, std::move(wanted)), Haste::kUpkeep);
      for (CopyEvents& copy : CopyEvents::of(std::move(lines), origins)) {
        copy.waits_for_disk = true;
        co_await env_.rpc().call(address, std::move(copy), kCallTimeout);
      }
    }
    if (sizes.size() < most) co_return;
    after = offer.checksums.back();
  }
}

}  // namespace chunkwise
