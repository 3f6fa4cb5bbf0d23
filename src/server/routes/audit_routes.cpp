// Reading the audit record. It is gathered a page at a time, each with its memory reserved.
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kFirstPageBytes = 128 << 10;
constexpr uint64_t kPageGrowth = 16;
constexpr uint64_t kMemoryPerGatheredByte = 32;
constexpr uint64_t kCopiesOfAnswer = 2;  // As a message, and as findings.

// It is long, and each of its holders sends it.
Task<Findings> find_source(const ApiCall& call, Inquiry inquiry) {
  inquiry.limit = 1;
  co_await call.client.reserve(kCopies * kCopiesOfAnswer * kMaxLongJsonBytes, call.deadline());
  co_return co_await call.context.inquirer.ask_all(std::move(inquiry));
}

Task<Findings> find_events(const ApiCall& call, Inquiry inquiry) {
  const ClusterView& view = call.context.store.view();
  const uint64_t answers = std::max<uint64_t>(1, view.cell_size() + view.layout().cells().size());
  const uint64_t largest_page = std::max(
      kFirstPageBytes, call.context.env.memory().limit() / kMemoryPerGatheredByte / answers);
  Findings all;
  std::set<NodeId> silent;
  for (inquiry.most_bytes = kFirstPageBytes; true;) {
    co_await call.reserve_response(all.bytes() + answers * kCopiesOfAnswer * inquiry.most_bytes);
    Findings page = co_await call.context.inquirer.ask_all(inquiry);
    inquiry.limit -= page.found.size();
    const bool is_last = inquiry.limit == 0 || page.bytes() < inquiry.most_bytes;
    silent.insert(page.silent.begin(), page.silent.end());
    std::ranges::move(page.found, std::back_inserter(all.found));
    if (is_last) break;
    inquiry.below = all.found.back();
    inquiry.most_bytes = std::min(inquiry.most_bytes * kPageGrowth, largest_page);
  }
  all.silent = {silent.begin(), silent.end()};
  co_return all;
}

}  // namespace

Task<HttpResponse> read_audit(ApiCall& call) {
  call.require_joined();
  Semaphore& turns = call.context.audit_turns.try_emplace(call.user, 1).first->second;
  const std::optional<Semaphore::Permit> turn = co_await until(call.deadline(), turns.acquire());
  if (!turn) {
    throw Error(ErrorCode::kUnavailable,
                "the node is busy with your other reads of the audit record");
  }
  Inquiry inquiry = listing_asked_for(call, Topic::kAudit);
  inquiry.source = call.text("source");
  Findings findings = co_await (inquiry.source.empty() ? find_events : find_source)(call, inquiry);
  co_return std::move(findings).to_response("events");
}

}  // namespace chunkwise::routes
