#include "log/leader_finder.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace chunkwise::raft {

namespace {

constexpr size_t kMaxSuggested = 16;
constexpr int kAskers = 2;

}  // namespace

LeaderFinder::LeaderFinder(Env& env, std::vector<Address> seeds, LogSettings settings)
    : env_(env), settings_(settings), seeds_(std::move(seeds)), members_(seeds_) {
  for (int i = 0; i < kAskers; ++i) {
    tasks_.spawn(run());
  }
}

std::vector<Address> LeaderFinder::contacts() const {
  std::vector<Address> all = members_;
  auto add = [&](const Address& address) {
    if (std::ranges::count(all, address) == 0) all.push_back(address);
  };
  std::ranges::for_each(suggested_, add);
  std::ranges::for_each(seeds_, add);
  add(env_.address());
  return all;
}

std::string LeaderFinder::trouble() const {
  const std::string cause = last_failure_.empty() ? "" : fmt::format(" ({})", last_failure_);
  if (!trouble_.empty()) return trouble_ + cause;
  if (!leader_.empty()) return fmt::format("its leader {} has not answered", leader_);
  return fmt::format(
      "none of {} knows of a leader. Start the members that are down, or restore the network{}",
      fmt::join(members_, ", "), cause);
}

Task<> LeaderFinder::wait_for_leader() {
  while (leader_.empty()) {
    co_await look();
  }
}

Task<> LeaderFinder::wait_for_successor(uint64_t term) {
  co_await env_.sleep(2 * settings_.heartbeat());
  while (term_ == term) {
    co_await look();
  }
}

Task<> LeaderFinder::look() {
  ++wanted_;
  asked_.wake_all();
  co_await looked_.wait();
}

void LeaderFinder::confirm(std::vector<Address> members) {
  if (!members.empty()) members_ = std::move(members);
  trouble_.clear();
  last_failure_.clear();
}

void LeaderFinder::forget(uint64_t term) {
  if (term == term_) leader_.clear();
}

void LeaderFinder::suggest(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (std::ranges::count(suggested_, address) > 0) continue;
    suggested_.push_back(address);
    if (suggested_.size() > kMaxSuggested) suggested_.pop_front();
  }
}

void LeaderFinder::learn(const Locate::Reply& reply) {
  const LogStatus& status = reply.status;
  suggest(reply.referrals);
  if (!status.waiting.empty()) trouble_ = status.waiting;
  // With no leader in mind it takes one of any term, since terms go back when history is lost.
  if (status.leader.empty() || (!leader_.empty() && status.term <= term_)) return;
  leader_ = status.leader;
  term_ = status.term;
}

// The members come first in each pass, and a leader under doubt is not asked about itself.
Address LeaderFinder::next_contact() {
  if (unasked_.empty()) {
    unasked_ = contacts();
    auto members = std::span(unasked_).first(members_.size());
    env_.random().shuffle(members);
    std::ranges::reverse(unasked_);
    if (unasked_.size() > 1) std::erase(unasked_, leader_);
  }
  Address contact = std::move(unasked_.back());
  unasked_.pop_back();
  return contact;
}

Task<> LeaderFinder::run() {
  const Duration wait = settings_.election_timeout / 2;
  for (uint64_t served = 0;;) {
    while (served == wanted_) {
      co_await asked_.wait();
    }
    served = wanted_;
    const Time began = env_.now();
    const uint64_t term = term_;
    const Locate request{term, wait.count()};
    auto reply = co_await attempt(env_.rpc().call(next_contact(), request, 3 * wait));
    if (reply) learn(*reply);
    if (!reply) last_failure_ = reply.error().what();
    if (term_ != term) {
      unasked_.clear();
    } else {
      co_await env_.sleep_until(began + settings_.heartbeat() / 2);
    }
    looked_.wake_all();
  }
}

}  // namespace chunkwise::raft
