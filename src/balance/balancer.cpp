#include "balance/balancer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <list>

#include "balance/executor.h"
#include "balance/plan.h"
#include "base/probe.h"

namespace chunkwise {

namespace {

using balance::Action;

// Planning shares its thread with the log, so a large layout is looked over less often.
constexpr Duration kPausePerRange = 100us;
constexpr Duration kLeastPause = 10ms;
constexpr Duration kVoterChangeTimeout = 5s;

// All that is known and under way in one spell as the leader.
class Reign {
 public:
  Reign(Env& env, StoreNode& store, const BalanceSettings& settings)
      : env_(env),
        store_(store),
        settings_(settings),
        observer_(settings),
        executor_(env, store, observer_) {}

  Task<> run() {
    while (store_.member().is_leader()) {
      const Layout& layout = store_.leader_layout();
      const balance::Survey survey = observer_.survey(layout, store_.census(), env_.now());
      if (member_change_.empty()) plan_members(layout, survey);
      const std::vector<Action> running(running_.begin(), running_.end());
      for (Action& action : balance::plan(layout, survey, running, settings_)) {
        actions_.spawn(perform(running_.insert(running_.end(), std::move(action))));
      }
      const auto ranges = static_cast<int64_t>(layout.ranges().size());
      co_await env_.sleep(kLeastPause + kPausePerRange * ranges);
      co_await within(settings_.interval, finished_.wait());
    }
  }

 private:
  Task<> perform(std::list<Action>::iterator action) {
    const Result<> done = co_await attempt(executor_.run(*action));
    if (!done) {
      CW_PROBE("balance.action_failed");
      spdlog::debug("range {} was left as it is: {}", action->range.id, done.error().what());
      observer_.note_failure(action->range.id, env_.now());
    }
    running_.erase(action);
    finished_.notify();
  }

  void plan_members(const Layout& layout, const balance::Survey& survey) {
    const std::vector<Address> current = store_.member().voters();
    std::vector<Address> voters = balance::choose_voters(layout, survey, current);
    // A learner may be left over from a change that is no longer wanted.
    if (!std::ranges::is_permutation(voters, current) ||
        store_.member().status().seats.size() != current.size()) {
      member_change_.spawn(change_voters(std::move(voters)));
      return;
    }
    for (NodeId node : balance::nodes_to_remove(layout, survey, current)) {
      if (!store_.holds_chunks(node)) member_change_.spawn(remove(*layout.node(node)));
    }
  }

  Task<> change_voters(std::vector<Address> voters) {
    const Time deadline = env_.now() + kVoterChangeTimeout;
    if (!co_await attempt(store_.member().set_voters(voters, deadline))) co_return;
    CW_PROBE("balance.voters_changed");
    spdlog::info("the commit log's members are now {}", fmt::join(voters, ", "));
    finished_.notify();
  }

  Task<> remove(NodeInfo node) {
    if (!co_await attempt(executor_.commit(RemoveNode{node.id, node.incarnation}))) co_return;
    CW_PROBE("balance.node_removed");
    spdlog::info("{} has left the cluster", node.address);
  }

  Env& env_;
  StoreNode& store_;
  const BalanceSettings& settings_;
  balance::Observer observer_;
  balance::Executor executor_;
  std::list<Action> running_;
  Signal finished_;
  TaskGroup member_change_;
  TaskGroup actions_;
};

}  // namespace

class Balancer::Impl {
 public:
  Impl(Env& env, StoreNode& store, BalanceSettings settings)
      : env_(env), store_(store), settings_(settings) {
    tasks_.spawn(run());
  }

 private:
  Task<> run() {
    while (true) {
      // A new leader commits an entry first, and a node outside the log never wakes.
      co_await store_.member().reach(store_.member().applied().epoch.next());
      if (store_.member().is_leader()) co_await Reign(env_, store_, settings_).run();
    }
  }

  Env& env_;
  StoreNode& store_;
  BalanceSettings settings_;
  TaskGroup tasks_;
};

Balancer::Balancer(Env& env, StoreNode& store, BalanceSettings settings)
    : impl_(std::make_unique<Impl>(env, store, settings)) {}

Balancer::~Balancer() = default;

}  // namespace chunkwise
