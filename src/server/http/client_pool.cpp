#include "server/http/client_pool.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "server/http/access.h"

namespace chunkwise {
namespace {

// How long a client may take over one step of a transfer (api/http.h) while others wait.
constexpr Duration kStall = 2s;
// A request that the node works on may keep its memory for kStall, and a second more for each so
// many bytes. One of a user who holds less than the waiting one would has several times as long.
constexpr uint64_t kBytesPerSecondOfWork = 16 << 20;
constexpr int kPatienceWithModestUsers = 5;
// Time makes a client stalled, and others give memory back to the node's budget, without notice.
constexpr Duration kRecheckInterval = 100ms;
// A request up to this size passes a larger one that is waiting.
constexpr uint64_t kPassingBytes = 1 << 20;

}  // namespace

ClientPool::Client::Client(ClientPool& pool, const HttpConnection& connection)
    : pool_(pool),
      connection_(connection),
      place_(pool.clients_.insert(pool.clients_.end(), this)),
      account_(pool.accounts_.try_emplace("").first),
      memory_(pool.env_.memory().charge(0)) {
  ++account_->second.connections;
}

ClientPool::Client::~Client() {
  leave();
  hold(0);
  --account_->second.connections;
}

void ClientPool::Client::identify(const std::string& user) {
  if (account_->first == user) return;
  CW_CHECK(held() == 0);
  --account_->second.connections;
  account_ = pool_.accounts_.try_emplace(user).first;
  ++account_->second.connections;
}

bool ClientPool::Client::would_wait_for(uint64_t bytes) const {
  if (bytes <= std::max(held(), kSmallMessageBytes)) return false;
  const bool alone = pool_.held_ == held();
  return !pool_.waiters_.empty() || !(alone || pool_.fits(bytes - held()));
}

Task<> ClientPool::Client::reserve(uint64_t bytes, Time deadline) {
  if (bytes <= std::max(held(), kSmallMessageBytes)) co_return;
  if (held() == 0) first_asked_ = pool_.env_.now();
  if (!would_wait_for(bytes)) co_return set_held(bytes);

  CW_PROBE("server.waited_for_memory");
  wanted_ = bytes;
  pool_.waiters_.push_back(this);
  pool_.changed_.notify();
  const absl::Cleanup stop_waiting = [this] {
    if (std::erase(pool_.waiters_, this) > 0) pool_.changed_.notify();
  };
  co_await until(deadline, [&]() -> Task<> {
    if (held() < bytes) co_await granted_.wait();
  });
  if (held() >= bytes) co_return;
  throw Error(ErrorCode::kUnavailable, "the node is busy with other large requests");
}

void ClientPool::Client::hold(uint64_t bytes) {
  if (bytes <= kSmallMessageBytes) bytes = 0;
  if (bytes < held() && !pool_.waiters_.empty()) pool_.changed_.notify();
  set_held(bytes);
}

void ClientPool::Client::set_held(uint64_t bytes) {
  if (held() == 0) begin_work();
  pool_.held_ += bytes - held();
  account_->second.bytes += bytes - held();
  memory_.resize(bytes);
}

bool ClientPool::Client::has_stalled(Time now) const {
  const std::optional<Time> since = connection_.awaited_since();
  return since && now - *since >= kStall;
}

void ClientPool::Client::leave() {
  if (place_) pool_.clients_.erase(*std::exchange(place_, std::nullopt));
  eviction_.notify();
}

ClientPool::ClientPool(Env& env, size_t places, uint64_t bytes)
    : env_(env), places_(places), most_bytes_(bytes) {
  tasks_.spawn(serve_waiters());
}

// A new connection is a stranger until its head has come, so a user who has most of the places goes
// before those that have only just connected, or been answered.
bool ClientPool::make_place() {
  if (clients_.size() < places_) return true;
  enum class Claim : uint8_t {
    kStalledStranger,
    kStalled,
    kGreedyAndIdle,
    kGreedy,
    kStranger,
    kIdle,
    kOneOfACrowd,
    kSound
  };
  const Time now = env_.now();
  const auto claim_of = [&](const Client* client) {
    const auto& [user, account] = *client->account_;
    const std::optional<Time> since = client->connection_.awaited_since();
    const bool is_idle = since && !client->connection_.request_begun();
    const bool greedy = account.connections > places_ / 2 && user != kRootUser;
    Claim claim = is_idle ? Claim::kIdle : Claim::kSound;
    if (client->has_stalled(now)) {
      claim = user.empty() ? Claim::kStalledStranger : Claim::kStalled;
    } else if (user.empty() && (since || greedy)) {
      claim = since ? Claim::kStranger : Claim::kOneOfACrowd;
    } else if (greedy) {
      claim = is_idle ? Claim::kGreedyAndIdle : Claim::kGreedy;
    }
    return std::pair(claim, since.value_or(now));
  };
  Client* weakest = *std::ranges::min_element(clients_, {}, claim_of);
  if (claim_of(weakest).first == Claim::kSound) return false;
  CW_PROBE("server.evicted_for_a_place");
  weakest->leave();
  return true;
}

bool ClientPool::fits(uint64_t more) const {
  const MemoryBudget& budget = env_.memory();
  return held_ + more <= std::min(most_bytes_, budget.reservable() / 2) &&
         budget.reserved() + more <= budget.reservable();
}

// Users who hold least go first, and those who hold alike take turns. Of one user's requests the
// oldest goes first, so that it can finish. But those that came with stalled ones are likely to
// stall too, each for seconds, so new ones then pass them.
void ClientPool::grant() {
  std::ranges::sort(waiters_, {}, [now = env_.now()](const Client* waiter) {
    const Account& account = waiter->account_->second;
    const bool newest_first = now < account.suspect_until && waiter->held() == 0;
    const Duration age = now - waiter->first_asked_;
    return std::tuple(account.bytes, account.last_granted, newest_first ? age : -age);
  });
  uint64_t held_by_waiters = 0;
  for (const Client* waiter : waiters_) {
    held_by_waiters += waiter->held();
  }
  bool blocked = false;
  std::erase_if(waiters_, [&](Client* waiter) {
    // If no other client is going to give memory back, waiting would never end.
    const bool alone = held_ == held_by_waiters;
    const bool may_pass = !blocked || waiter->wanted_ <= kPassingBytes;
    if (!alone && !(may_pass && fits(waiter->wanted_ - waiter->held()))) {
      blocked = true;
      return false;
    }
    held_by_waiters -= waiter->held();
    waiter->set_held(waiter->wanted_);
    waiter->account_->second.last_granted = env_.now();
    waiter->granted_.wake_all();
    return true;
  });
}

// A client that moves just fast enough not to stall may not keep out another user for long either.
// Nor may one whose request waits, as for a job.
void ClientPool::evict_for(const Client& waiter) {
  const Time now = env_.now();
  const bool overdue = now - waiter.first_asked_ >= kStall;
  const uint64_t fair_share = waiter.account_->second.bytes + waiter.wanted_;
  std::vector<Client*> holders;
  for (Client* client : clients_) {
    if (client->held() == 0) continue;
    const bool greedy = client->account_->second.bytes > fair_share;
    if (client->connection_.awaited_since() && (client->has_stalled(now) || (overdue && greedy))) {
      holders.push_back(client);
    } else if (overdue && client->account_ != waiter.account_ &&
               !client->connection_.awaited_since()) {
      const Duration allowed =
          kStall + std::chrono::seconds(client->held() / kBytesPerSecondOfWork);
      if (client->time_at_work() >= allowed * (greedy ? 1 : kPatienceWithModestUsers))
        holders.push_back(client);
    }
  }
  std::ranges::sort(holders, {}, [&](const Client* client) {
    return std::pair(client->connection_.awaited_since().value_or(now), -client->time_at_work());
  });
  for (Client* holder : holders) {
    if (fits(waiter.wanted_ - waiter.held())) break;
    CW_PROBE("server.evicted_for_memory");
    if (holder->has_stalled(now)) holder->account_->second.suspect_until = now + 2 * kStall;
    holder->hold(0);
    holder->leave();
  }
}

Task<> ClientPool::serve_waiters() {
  while (true) {
    if (waiters_.empty()) {
      co_await changed_.wait();
    } else {
      co_await within(kRecheckInterval, changed_.wait());
    }
    grant();
    if (!waiters_.empty()) evict_for(*waiters_.front());
  }
}

}  // namespace chunkwise
