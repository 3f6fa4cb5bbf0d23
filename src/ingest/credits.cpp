#include "ingest/credits.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kLongestHold = 500ms;
constexpr Duration kPrompt = 30ms;
constexpr Duration kSlack = 200ms;
// A large chunk lets smaller ones pass for this long.
constexpr Duration kLaterEachByte{500};
constexpr Duration kLatest = 2s;
constexpr uint64_t kMostOnTrust = 2 << 20;

}  // namespace

// False if there was none within `hold`.
struct Credits::TakeCredit {
  static constexpr std::string_view kMethod = "ingest.take_credit";
  static constexpr bool kCancellable = true;
  using Reply = bool;

  uint64_t bytes = 0;
  Duration::rep waited = 0;
  Duration::rep hold = 0;

  CW_FIELDS(bytes, waited, hold)
};

Credits::Credits(Env& env, const ClusterView& view, MemberLink& members, PeerHealth& health)
    : env_(env), view_(view), members_(members), health_(health), service_(env.rpc()) {
  service_.serve<TakeCredit>([this](TakeCredit request) { return on_take(request); });
  tasks_.spawn(refill_forever());
}

Error Credits::refusal() const {
  const CellId cell = view_.slowest_cell();
  return {ErrorCode::kUnavailable,
          "replicas{} fell behind in applying writes, so new ones are held back; write more "
          "slowly, or add nodes",
          cell ? fmt::format(" in cell {}", cell) : ""};
}

Task<> Credits::take(uint64_t bytes, Time deadline) {
  if (bytes <= kMostOnTrust && env_.now() < std::exchange(trusted_until_, {})) {
    tasks_.spawn([this, bytes, deadline]() -> Task<> { co_await pay(bytes, deadline); });
    co_return;
  }
  if (co_await pay(bytes, deadline)) co_return;
  CW_PROBE("ingest.credit_refused");
  throw refusal();
}

Task<bool> Credits::pay(uint64_t bytes, Time deadline) {
  for (const Time began = env_.now(); env_.now() < deadline;) {
    const Duration hold = std::min(kLongestHold, deadline - env_.now());
    const TakeCredit request{bytes + kCreditForChunk, (env_.now() - began).count(), hold.count()};
    auto granted = co_await attempt(health_.call(health_.relays(), request, hold + kSlack));
    if (granted && !*granted) continue;
    if (env_.now() - began < kPrompt) trusted_until_ = env_.now() + 2 * kCreditLifetime;
    co_return true;
  }
  co_return false;
}

Task<bool> Credits::on_take(TakeCredit request) {
  const auto mine = std::make_shared<Waiting>(request.bytes);
  const Future<> granted = mine->granted.future();
  const Duration later = std::min<Duration>(kLaterEachByte * request.bytes, kLatest);
  waiting_.emplace(env_.now() - Duration(request.waited) + later, mine);
  hand_out();
  co_return (co_await within(Duration(request.hold), granted)).has_value();
}

void Credits::hand_out() {
  if (env_.now() > valid_until_) balance_ = 0;
  for (; !waiting_.empty(); waiting_.erase(waiting_.begin())) {
    const std::shared_ptr<Waiting> first = waiting_.begin()->second.lock();
    if (!first) continue;
    if (first->bytes > balance_ && env_.now() >= free_until_) return wanted_.notify();
    balance_ -= std::min(balance_, first->bytes);
    first->granted.set();
  }
}

Task<> Credits::refill_forever() {
  while (true) {
    co_await wanted_.wait();
    AskCredit ask;
    for (const auto& [turn, each] : waiting_) {
      const std::shared_ptr<Waiting> waiting = each.lock();
      if (!waiting) continue;
      if (ask.least == 0) ask.least = waiting->bytes;
      ask.wanted += waiting->bytes;
    }
    if (ask.least > balance_) {
      ask.least -= balance_;
      auto granted = co_await attempt(members_.call(ask, AskCredit::kHold + kSlack));
      if (granted) {
        balance_ += *granted;
        valid_until_ = env_.now() + kCreditLifetime;
      } else {
        free_until_ = env_.now() + kSlack;
      }
    }
    hand_out();
  }
}

}  // namespace chunkwise
