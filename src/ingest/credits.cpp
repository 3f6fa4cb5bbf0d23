#include "ingest/credits.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kLongestHold = 500ms;
constexpr Duration kSlack = 200ms;
// A large chunk lets smaller ones pass for this long.
constexpr Duration kLaterEachByte{500};
constexpr Duration kLatest = 2s;
// A few larger ones could overfill the window before any had committed.
constexpr uint64_t kMostOnTrust = 2 << 20;

}  // namespace

struct Credits::TakeCredit {
  static constexpr std::string_view kMethod = "ingest.take_credit";
  static constexpr bool kCancellable = true;
  using Reply = bool;  // Whether it was granted within `hold`.

  TableId table;  // As in AskCredit.
  uint64_t bytes = 0;
  Duration::rep waited = 0;
  Duration::rep hold = 0;

  CW_FIELDS(table, bytes, waited, hold)
};

Credits::Credits(Env& env, const ClusterView& view, MemberLink& members, PeerHealth& health)
    : env_(env), view_(view), members_(members), health_(health), service_(env.rpc()) {
  service_.serve<TakeCredit>([this](TakeCredit request) { return on_take(request); });
}

Error Credits::refusal() const {
  const CellId cell = view_.slowest_cell();
  return {ErrorCode::kUnavailable,
          "replicas{} fell behind in applying writes, so new ones are held back; write more "
          "slowly, or add nodes",
          cell ? fmt::format(" in cell {}", cell) : ""};
}

Task<> Credits::take(uint64_t bytes, Time deadline) {
  if (bytes <= kMostOnTrust && !view_.scarcity().for_all) co_return;
  CW_PROBE("ingest.credit_asked_for");
  if (co_await pay({}, bytes + kCreditForChunk, deadline)) co_return;
  CW_PROBE("ingest.credit_refused");
  throw refusal();
}

Task<> Credits::pace(TableId table, uint64_t bytes, Time deadline) {
  if (!view_.scarcity().paced.contains(table) || co_await pay(table, bytes, deadline)) co_return;
  CW_PROBE("ingest.paced_write_refused");
  throw Error(ErrorCode::kUnavailable,
              "some of this table's replicas fell behind in applying writes, so new ones are held "
              "back; write more slowly, presplit a new table, or use keys that do not only rise");
}

Task<bool> Credits::pay(TableId table, uint64_t bytes, Time deadline) {
  for (const Time began = env_.now(); env_.now() < deadline;) {
    const Duration hold = std::min(kLongestHold, deadline - env_.now());
    const TakeCredit request{table, bytes, (env_.now() - began).count(), hold.count()};
    auto taken = co_await attempt(health_.call(health_.relays(), request, hold + kSlack));
    if (!taken || *taken) co_return true;
  }
  co_return false;
}

Task<bool> Credits::on_take(TakeCredit request) {
  std::erase_if(purses_, [&](const auto& entry) {
    return !entry.second.refilling && env_.now() > entry.second.valid_until;
  });
  Purse& purse = purses_[request.table];
  const auto mine = std::make_shared<Waiting>(request.bytes);
  const Future<> granted = mine->granted.future();
  const Duration later = std::min<Duration>(kLaterEachByte * request.bytes, kLatest);
  purse.waiting.emplace(env_.now() - Duration(request.waited) + later, mine);
  hand_out(purse);
  if (!purse.waiting.empty() && !std::exchange(purse.refilling, true)) {
    tasks_.spawn(refill(request.table, purse));
  }
  co_return (co_await within(Duration(request.hold), granted)).has_value();
}

void Credits::hand_out(Purse& purse) {
  if (env_.now() > purse.valid_until) purse.balance = 0;
  for (; !purse.waiting.empty(); purse.waiting.erase(purse.waiting.begin())) {
    const std::shared_ptr<Waiting> first = purse.waiting.begin()->second.lock();
    if (!first) continue;
    if (first->bytes > purse.balance && env_.now() >= free_until_) return;
    purse.balance -= std::min(purse.balance, first->bytes);
    first->granted.set();
  }
}

Task<> Credits::refill(TableId table, Purse& purse) {
  for (hand_out(purse); !purse.waiting.empty(); hand_out(purse)) {
    AskCredit ask{table};
    for (const auto& [turn, each] : purse.waiting) {
      const std::shared_ptr<Waiting> waiting = each.lock();
      if (!waiting) continue;
      if (ask.least == 0) ask.least = waiting->bytes - purse.balance;
      ask.wanted += waiting->bytes;
    }
    auto reply = co_await attempt(members_.call(ask, AskCredit::kHold + kSlack));
    if (reply) {
      purse.balance += *reply;
      purse.valid_until = env_.now() + kCreditLifetime;
    } else {
      free_until_ = env_.now() + kSlack;
    }
  }
  purse.refilling = false;
}

}  // namespace chunkwise
