#include "log/survey.h"

#include "log/quorum.h"

namespace chunkwise::raft {
namespace {

bool has_seat_in(const Account& log, const Address& node) {
  return std::ranges::count(log.testimony.seats, node) > 0;
}

std::vector<Address> voters_of(const Account& account) {
  std::vector<Address> voters;
  for (const LogSeatStatus& seat : account.status.seats) {
    if (seat.voter) voters.push_back(seat.address);
  }
  return voters;
}

}  // namespace

bool Account::cannot_read_its_file() const {
  return status.term == 0 && status.seats.empty() && !status.waiting.empty();
}

const LogSeatStatus* Account::seat() const {
  const auto own = std::ranges::find(status.seats, address(), &LogSeatStatus::address);
  return own == status.seats.end() ? nullptr : &*own;
}

Position Account::end() const {
  if (!testimony.behind_mark) return testimony.last;
  return {{}, seat() == nullptr ? Epoch{} : seat()->synced};
}

bool Account::has_less_than(const Account& other) const {
  if (testimony.behind_mark || other.testimony.behind_mark) return end().epoch < other.end().epoch;
  return end() < other.end();
}

Task<Survey> Survey::take(Env& env, std::vector<Address> contacts, Duration timeout,
                          std::function<Testimony()> own) {
  Survey survey;
  std::vector<Address> asked;
  Completions<Locate::Reply> calls;
  const auto ask = [&](const Address& node) {
    if (std::ranges::count(asked, node) > 0) return;
    asked.push_back(node);
    calls.add(env.rpc().call(node, Locate{}, timeout));
  };
  std::ranges::for_each(contacts, ask);
  while (calls.pending() > 0) {
    auto [index, reply] = co_await calls.next();
    if (!reply) survey.silent_.insert(asked[index]);
    // A seed may be another name for a node.
    if (!reply || survey.find(reply->status.address) != nullptr) continue;
    std::ranges::for_each(reply->referrals, ask);
    std::ranges::for_each(reply->status.seats, ask, &LogSeatStatus::address);
    survey.accounts_.push_back({std::move(reply->status), std::move(reply->referrals)});
  }
  std::ranges::sort(survey.accounts_, {}, &Account::address);
  if (survey.leader() != nullptr) co_return survey;

  const auto hear = [&](Account& account) -> Task<> {
    if (account.cannot_read_its_file()) co_return;
    if (account.address() == env.address()) {
      account.testimony = own();
    } else if (auto said =
                   co_await attempt(env.rpc().call(account.address(), Testify{}, timeout))) {
      account.testimony = said.take();
    } else {
      survey.silent_.insert(account.address());
    }
  };
  std::vector<Task<>> hearings;
  std::ranges::transform(survey.accounts_, std::back_inserter(hearings), std::cref(hear));
  co_await when_all(std::move(hearings));
  std::erase_if(survey.accounts_,
                [&](const Account& each) { return survey.silent_.contains(each.address()); });
  co_return survey;
}

const Account* Survey::find(const Address& address) const {
  const auto found = std::ranges::find(accounts_, address, &Account::address);
  return found == accounts_.end() ? nullptr : &*found;
}

const Account* Survey::leader() const {
  const Account* latest = nullptr;
  for (const Account& each : accounts_) {
    if (each.leads() && (latest == nullptr || each.status.term > latest->status.term))
      latest = &each;
  }
  return latest;
}

const Account* Survey::newest_log() const {
  const Account* newest = nullptr;
  for (const Account& each : accounts_) {
    if (!each.testimony.seats.empty() && (newest == nullptr || newest->has_less_than(each)))
      newest = &each;
  }
  return newest;
}

const Account* Survey::best_member(bool must_vote) const {
  const Account* const newest = newest_log();
  if (newest == nullptr) return nullptr;
  const Account* best = nullptr;
  for (const Account& each : accounts_) {
    if (each.seat() == nullptr || !has_seat_in(*newest, each.address())) continue;
    if (must_vote && !each.seat()->voter) continue;
    if (best == nullptr || best->has_less_than(each)) best = &each;
  }
  return best;
}

Epoch Survey::committed() const {
  Epoch last;
  for (const Account& each : accounts_) {
    last = std::max(last, each.testimony.committed);
  }
  return last;
}

bool Survey::most_voters(const Account& of, const std::function<bool(const Account&)>& test) const {
  const std::vector<Address> voters = voters_of(of);
  const auto passes = [&](const Address& voter) {
    return find(voter) != nullptr && test(*find(voter));
  };
  return 2 * std::ranges::count_if(voters, passes) > std::ssize(voters);
}

std::set<Address> Survey::awaited() const {
  if (leader() != nullptr) return {};
  const Account* const best = best_member(/*must_vote=*/false);
  if (best == nullptr) return silent_;
  Hosts hosts;
  std::set<Address> named;
  for (const Account& each : accounts_) {
    hosts.learn(each.address(), each.testimony.machine);
    if (!each.has_less_than(*best))
      named.insert(each.testimony.seats.begin(), each.testimony.seats.end());
    // It has heard of later voters, perhaps.
    if (each.testimony.committed > best->end().epoch)
      named.insert(each.referrals.begin(), each.referrals.end());
  }
  // Otherwise one of these voters would know of any later ones.
  if (Tally(voters_of(*best), hosts).needs_witnesses() ||
      !most_voters(*best, [](const Account& voter) { return voter.seat() != nullptr; })) {
    named.insert(best->referrals.begin(), best->referrals.end());
  }
  std::erase_if(named, [&](const Address& node) { return !silent_.contains(node); });
  return named;
}

LogSurvey Survey::summary() const {
  const Account* const newest = newest_log();
  const auto is_member = [&](const Account& node) {
    // With no log of its own, it only says why it has none.
    if (node.status.seats.empty() && !node.status.waiting.empty()) return true;
    if (newest != nullptr) return has_seat_in(*newest, node.address());
    return std::ranges::any_of(accounts_, [&](const Account& each) {
      return each.leads() &&
             std::ranges::count(each.status.seats, node.address(), &LogSeatStatus::address) > 0;
    });
  };
  const std::set<Address> silent = awaited();
  LogSurvey summary{.silent = {silent.begin(), silent.end()}};
  for (const Account& each : accounts_) {
    if (is_member(each)) summary.members.push_back(each.status);
  }
  return summary;
}

}  // namespace chunkwise::raft
