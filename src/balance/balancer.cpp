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

// Planning has a thread of its own, but on a small machine not a core.
constexpr Duration kPausePerRange = 15us;
constexpr Duration kPausePerNode = 1ms;
constexpr Duration kLeastPause = 10ms;
constexpr Duration kVoterChangeTimeout = 5s;

// All that is known and under way in one spell as the leader.
class Reign {
 public:
  Reign(Env& env, StoreNode& store, const BalanceSettings& settings, Balancer::TimeOfDay time)
      : env_(env),
        store_(store),
        settings_(settings),
        time_of_day_(std::move(time)),
        observer_(store.view(), settings),
        executor_(env, store, observer_, settings) {
    observer_.note_first_layout(store.leader_layout().freeze());
    store.on_leader_layout_change([this](const LayoutChange& change) {
      observer_.note_change(change);
      // Changes wait for a second node to have its seat.
      if (!change.nodes.empty() && store_.member().status().seats.size() == 1) finished_.notify();
    });
  }
  ~Reign() { store_.on_leader_layout_change({}); }

  Task<> run() {
    // In another term its layout might have been replaced, with no word of the changes.
    const uint64_t term = store_.member().status().term;
    while (store_.member().is_leader() && store_.member().status().term == term) {
      co_await look_over(store_.leader_layout());
      co_await env_.sleep(pause(store_.leader_layout()));
      co_await within(settings_.interval, finished_.wait());
    }
  }

 private:
  static Duration pause(const Layout& layout) {
    return kLeastPause + kPausePerRange * std::ssize(layout.ranges()) +
           kPausePerNode * std::ssize(layout.nodes());
  }

  Task<> look_over(const Layout& layout) {
    balance::News news = observer_.take_news(layout, store_.census(), env_.now());
    if (member_change_.empty()) plan_members(layout, news.survey);
    if (ending_maintenance_.empty()) end_maintenance(layout);
    news.running.assign(running_.begin(), running_.end());
    std::vector<Action> actions =
        co_await env_.offload([planner = planner_, news = std::move(news)]() mutable {
          return planner->plan(std::move(news));
        });
    for (Action& action : actions) {
      actions_.spawn(perform(running_.insert(running_.end(), std::move(action))));
    }
  }

  // This node's own count bounds it, in case some clock is wrong.
  void end_maintenance(const Layout& layout) {
    std::erase_if(maintenance_seen_, [&](const auto& each) {
      return !layout.in_maintenance().contains(each.first) ||
             layout.node(each.first)->maintenance != each.second.first;
    });
    for (const NodeId node : layout.in_maintenance()) {
      const auto [period, seen] =
          maintenance_seen_.try_emplace(node, *layout.node(node)->maintenance, env_.now())
              .first->second;
      if (time_of_day_() <= period.until && env_.now() - seen < 1s * period.seconds) continue;
      ending_maintenance_.spawn(
          [this, command = SetMaintenance{layout.in_maintenance(), {}, period}]() -> Task<> {
            if (co_await attempt(executor_.commit(command))) CW_PROBE("balance.maintenance_ended");
          });
      return;
    }
  }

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
    // A learner may also be left over from a change that is no longer wanted.
    std::vector<Address> learning;
    std::set<Address> out_of_touch;
    const LogStatus log = store_.member().status();
    for (const LogSeatStatus& seat : log.seats) {
      if (!seat.voter) learning.push_back(seat.address);
      if (!seat.in_touch) out_of_touch.insert(seat.address);
    }
    std::vector<Address> voters = balance::choose_voters(layout, survey, current, out_of_touch);
    std::vector<Address> learners = balance::choose_learners(layout, voters, log.seats);
    if (!std::ranges::is_permutation(voters, current) ||
        !std::ranges::is_permutation(learners, learning)) {
      member_change_.spawn(change_voters(std::move(voters), std::move(learners)));
      return;
    }
    DedicateNodes dedicate{balance::choose_dedicated(layout, survey, current, settings_)};
    if (std::ranges::any_of(layout.nodes(), [&](const auto& each) {
          return each.second.dedicated != dedicate.nodes.contains(each.first);
        })) {
      member_change_.spawn(dedicate_nodes(std::move(dedicate)));
    }
    for (NodeId node : balance::nodes_to_remove(layout, survey, current)) {
      const NodeInfo& leaving = *layout.node(node);
      if (!store_.holds_chunks(node) && !balance::has_second_log_alone(leaving.address, log.seats))
        member_change_.spawn(remove(leaving));
    }
  }

  Task<> change_voters(std::vector<Address> voters, std::vector<Address> learners) {
    const Time deadline = env_.now() + kVoterChangeTimeout;
    if (!co_await attempt(store_.member().set_voters(voters, deadline, std::move(learners))))
      co_return;
    CW_PROBE("balance.voters_changed");
    spdlog::info("the commit log's members are now {}", fmt::join(voters, ", "));
    finished_.notify();
  }

  Task<> dedicate_nodes(DedicateNodes command) {
    if (co_await attempt(executor_.commit(std::move(command)))) CW_PROBE("balance.dedicated");
  }

  Task<> remove(NodeInfo node) {
    if (!co_await attempt(executor_.commit(RemoveNode{node.id, node.incarnation}))) co_return;
    CW_PROBE("balance.node_removed");
    spdlog::info("{} has left the cluster", node.address);
  }

  Env& env_;
  StoreNode& store_;
  const BalanceSettings& settings_;
  Balancer::TimeOfDay time_of_day_;
  std::map<NodeId, std::pair<Maintenance, Time>> maintenance_seen_;
  balance::Observer observer_;
  balance::Executor executor_;
  std::shared_ptr<balance::Planner> planner_ = std::make_shared<balance::Planner>(settings_);
  std::list<Action> running_;
  Signal finished_;
  TaskGroup member_change_;
  TaskGroup ending_maintenance_;
  TaskGroup actions_;
};

}  // namespace

class Balancer::Impl {
 public:
  Impl(Env& env, StoreNode& store, BalanceSettings settings, TimeOfDay time)
      : env_(env), store_(store), settings_(settings), time_of_day_(std::move(time)) {
    store.member().await_copies_while([&store] { return store.leader_layout().copies() > 1; });
    tasks_.spawn(run());
  }

 private:
  Task<> run() {
    while (true) {
      // A new leader commits an entry first, and a node outside the log never wakes.
      co_await store_.member().reach(store_.member().applied().epoch.next());
      // It may have been elected again during a reign's pause.
      while (store_.member().is_leader()) {
        co_await Reign(env_, store_, settings_, time_of_day_).run();
      }
    }
  }

  Env& env_;
  StoreNode& store_;
  BalanceSettings settings_;
  TimeOfDay time_of_day_;
  TaskGroup tasks_;
};

Balancer::Balancer(Env& env, StoreNode& store, BalanceSettings settings, TimeOfDay time)
    : impl_(std::make_unique<Impl>(env, store, settings, std::move(time))) {}

Balancer::~Balancer() = default;

}  // namespace chunkwise
