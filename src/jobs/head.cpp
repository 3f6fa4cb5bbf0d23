#include "jobs/head.h"

#include "jobs/crew.h"
#include "jobs/lending.h"
#include "jobs/merge.h"
#include "jobs/small_runs.h"

namespace chunkwise::jobs {
namespace {

using catalog::Chunk;
using catalog::ChunkSize;

// A round that could keep a holder for longer goes to all of them, however busy they are. It would
// gain little, and a short job may not have to wait for their backlogs.
constexpr double kMostSecondsOnFew = 0.1;

constexpr size_t kRememberedJobs = 256;

// So many ranges even out, and predicting each one's cost would hold the event loop.
constexpr size_t kRangesTakenAsEqual = 1000;

// The chunk for these keys, of that size and with those holders. Its cost is predicted if not
// given.
using MakeChunk =
    std::function<Chunk(ChunkSize, const KeyInterval&, catalog::Holders, std::optional<double>)>;

// One chunk for `keys`, held by the nodes that hold all of it, and under it one for each range.
void add_uncut(std::vector<Chunk>& chunks, const std::vector<const Range*>& ranges,
               const KeyInterval& keys, const MakeChunk& make) {
  std::optional<double> cost;
  if (ranges.size() > 1) {
    catalog::Holders common = holders_of(*ranges.front());
    for (const Range* range : ranges) {
      std::erase_if(common, [&](auto node) { return range->holder(NodeId{node}) == nullptr; });
    }
    chunks.push_back(make(ChunkSize::kSpan, keys, std::move(common), {}));
    if (ranges.size() >= kRangesTakenAsEqual)
      cost = chunks.back().cost / static_cast<double>(ranges.size());
  }
  for (const Range* range : ranges) {
    const KeyInterval part = range->keys.intersect(keys);
    chunks.push_back(make(ChunkSize::kRange, part, holders_of(*range), cost));
  }
}

// A catalog whose chunks are the stretches from one seed to the next.
catalog::Catalog catalog_between_seeds(const Layout& layout, const Order& order,
                                       const std::vector<KeyInterval>& runs,
                                       const MakeChunk& make) {
  std::vector<Chunk> chunks;
  const auto add = [&](const KeyInterval& keys) {
    add_uncut(chunks, layout.ranges_in(order.round->table, keys), keys, make);
  };
  const auto& seeds = order.share.seeds;
  for (KeyInterval rest : runs) {
    for (auto seed = seeds.upper_bound(rest.begin);
         seed != seeds.end() && rest.contains(seed->first); ++seed) {
      add({rest.begin, seed->first});
      rest.begin = seed->first;
    }
    add(rest);
  }
  return catalog::Catalog(std::move(chunks));
}

}  // namespace

Assignments assign(const catalog::Cover& cover, const std::vector<KeyInterval>& runs,
                   const KeySet& keys, const std::function<NodeId(catalog::Holder)>& node_of,
                   double seconds_per_record) {
  Assignments assignments;
  for (const catalog::CoverPiece& piece : cover) {
    if (!piece.holder) continue;
    Assignment& assignment = assignments[node_of(*piece.holder)];
    assignment.runs.push_back(piece.keys);
    assignment.predicted_seconds += piece.cost * seconds_per_record;
  }
  for (auto& [node, assignment] : assignments) {
    assignment.runs = catalog::cut_along(assignment.runs, runs, keys);
  }
  return assignments;
}

Assignments assign(const exchange::Placement& table, const std::vector<KeyInterval>& runs,
                   const KeySet& keys, const std::function<NodeId(NodeId)>& node_to_ask) {
  Assignments assignments;
  for (const KeyInterval& run : runs) {
    NodeId last;
    for (auto& [holder, part] : table.divide({&run, 1}, keys)) {
      const NodeId node = node_to_ask(holder);
      // A head merges results only within a run.
      if (node && node == last) {
        assignments[node].runs.back().end = std::move(part.end);
      } else if (node) {
        assignments[node].runs.push_back(std::move(part));
      }
      last = node;
    }
  }
  return assignments;
}

HeadRole::HeadRole(Context& context, HolderRole& holder)
    : context_(context), holder_(holder), service_(context.env.rpc()) {
  holder.borrow_through(std::bind_front(&HeadRole::run, this));
  service_.serve<RunInCell>([this](RunInCell call) {
    return context_.receive(std::move(call.sent), std::bind_front(&HeadRole::serve, this));
  });
}

Task<Answer> HeadRole::serve(Order order) {
  for (const NodeId node : order.silent) {
    const NodeInfo* info = context_.view.layout().node(node);
    if (info != nullptr && info->cell == context_.view.cell()) context_.peers.lost(node);
  }
  co_await context_.catch_up(order.layout);
  co_await withheld_.divide_seeds(order);
  Answer answer = co_await run(order);
  answer.tiles = co_await merge_neighbours(context_, order, std::move(answer.tiles), &withheld_);
  if (!are_small(answer.small_runs)) co_await keep_small_runs(context_, *order.round, answer);
  co_return answer;
}

Task<Answer> HeadRole::run(Order order) {
  if (!order.round->source.table) co_await prepare(order.round->table, order.round->snapshot);
  Route route = route_to_holders(order);
  if (order.round->page_records == 0) {
    route.recall = [this](NodeId node, uint64_t ticket) { return recall(node, ticket); };
    if (!order.round->source.table)
      route.has_relief = std::bind_front(&HeadRole::has_relief, this, std::cref(*order.round));
  }
  Answer answer = co_await gather(context_, order, std::move(route));
  if (!order.round->keep_cuts && !order.round->source.table) note_runners(order.round->job, answer);
  co_return answer;
}

void HeadRole::note_runners(JobId job, const Answer& answer) {
  if (!runners_.contains(job)) remembered_.push_back(job);
  std::map<Key, NodeId>& runners = runners_[job] = {};
  for (const catalog::Tile& tile : answer.tiles) {
    if (!tile.nodes.empty()) runners[tile.partial.interval.begin] = NodeId{tile.nodes.front()};
  }
  if (remembered_.size() <= kRememberedJobs) return;
  runners_.erase(remembered_.front());
  remembered_.pop_front();
}

NodeId HeadRole::last_to_run(JobId job, const Key& key) const {
  const auto runners = runners_.find(job);
  if (runners == runners_.end()) return {};
  const auto after = runners->second.upper_bound(key);
  return after == runners->second.begin() ? NodeId{} : std::prev(after)->second;
}

Task<> HeadRole::recall(NodeId node, uint64_t ticket) {
  if (node == context_.view.self()) co_return holder_.recall(ticket);
  const NodeInfo* info = context_.view.layout().node(node);
  if (info == nullptr) co_return;
  co_await attempt(
      context_.env.rpc().call(info->address, Recall{ticket}, context_.settings.silence_limit));
}

bool HeadRole::has_relief(const Round& round, NodeId node,
                          const std::vector<KeyInterval>& runs) const {
  const CellLoad& load = context_.load;
  for (const KeyInterval& run : runs) {
    for (const Range* range : context_.view.layout().ranges_in(round.table, run)) {
      const auto is_ahead = [&](NodeId other) {
        return load.is_behind(node, load.backlog(other)) && may_serve(context_.view, other, round);
      };
      if (std::ranges::any_of(range->nodes(), is_ahead)) return true;
    }
  }
  return false;
}

Task<> HeadRole::prepare(TableId table, Epoch snapshot) {
  const std::shared_ptr<CellCatalog> catalog = catalog_of(table);
  co_await catalog->prepare(snapshot);
}

uint64_t HeadRole::estimate_records(TableId table) {
  return catalog_of(table)->estimate_records();
}

Route HeadRole::route_to_holders(const Order& order) {
  return {.plan = [this, &order](const auto& runs,
                                 const auto& unwanted) { return plan(order, runs, unwanted); },
          .ask =
              [this](NodeId node, Order part) {
                if (node == context_.view.self()) return holder_.run(std::move(part));
                if (is_plain_scan(*part.round) && !context_.view.has_this_build(node))
                  return ask_for_pages(context_, node, std::move(part));
                return context_.send<RunOnHolder>(node, std::move(part));
              },
          .hedge_slow_nodes = !order.round->source.table};
}

Assignments HeadRole::plan(const Order& order, const std::vector<KeyInterval>& runs,
                           const Unwanted& unwanted) {
  const Round& round = *order.round;
  if (round.source.table) {
    return assign(*round.source.table, runs, order.share.keys, [&](NodeId node) {
      return unwanted.failed.contains(node) || unwanted.late.contains(node) ? NodeId{} : node;
    });
  }
  const CellLoad& load = context_.load;
  const double seconds_per_record = context_.programs.seconds_per_record(round);
  const double loading_seconds = Programs::loading_seconds(round);
  // Backlogs and speeds are in the records that this node would get through.
  const double own_pace = load.pace(context_.view.self());
  const auto slots = static_cast<double>(context_.executor.slots());
  const double records_a_second = 1 / (seconds_per_record * own_pace);
  // Keys that are asked for again keep their old place in the queue. Beside a flood, a user gets a
  // share of each holder, and so needs them all.
  const bool queues = !round.is_late() && unwanted.failed.empty() && unwanted.late.empty() &&
                      !holder_.is_flooded_for(round.user);
  const catalog::CoverPolicy policy{
      .usable = [&](const catalog::Holders& holders) { return usable(round, holders, unwanted); },
      .load_of = [&](catalog::Holder holder) -> catalog::Quotas::Load {
        return {load.backlog(NodeId{holder}) * records_a_second,
                own_pace / load.pace(NodeId{holder})};
      },
      .least_share = to_seconds(context_.settings.least_piece_time) / seconds_per_record,
      .most_for_few = queues ? kMostSecondsOnFew * slots / seconds_per_record : 0,
      .entry_cost = loading_seconds / seconds_per_record,
      .nearest = context_.view.self().value,
      .keep_whole = round.keep_cuts};
  const KeySet keys = order.share.keys.intersect(KeySet(runs));
  catalog::Cover cover;
  if (round.keep_cuts) {
    // A lane gains nothing from balance, and each further holder is a wait.
    const bool is_lone_lane =
        round.relay && !keys.empty() &&
        order.share.seeds.upper_bound(keys.intervals().front().begin) == order.share.seeds.end();
    catalog::Holder last = 0;
    const MakeChunk make = [&](ChunkSize size, const KeyInterval& stretch, catalog::Holders holders,
                               std::optional<double> cost) {
      if (round.page_records > 0) return Chunk{size, stretch, 0, std::move(holders)};
      // The node that ran these keys before has them in its caches, and may have kept its addends.
      if (!is_lone_lane) last = last_to_run(round.job, stretch.begin).value;
      const catalog::Holders able = usable(round, holders, unwanted);
      if (is_lone_lane && !able.empty() && std::ranges::count(able, last) == 0) {
        last = std::ranges::min(able, {}, [&](auto node) { return load.backlog(NodeId{node}); });
      }
      if (std::ranges::count(able, last) > 0) holders = {last};
      if (!cost)
        cost = predict_cost(catalog_of(round.table)->last_built(), keys.intersect(stretch));
      return Chunk{size, stretch, *cost, std::move(holders)};
    };
    cover =
        plan_cover(catalog_between_seeds(context_.view.layout(), order, runs, make), keys, policy);
  } else {
    cover = plan_cover(catalog_of(round.table)->get(!unwanted.failed.empty()), keys, policy);
  }
  add_borrowers(cover, round, keys, unwanted, seconds_per_record);
  Assignments assignments = assign(
      cover, runs, keys, [](catalog::Holder holder) { return NodeId{holder}; }, seconds_per_record);
  for (auto& [node, assignment] : assignments) {
    assignment.predicted_seconds += loading_seconds;
  }
  return assignments;
}

// Keys that were left out because their holders are outside the job's crew go to this cell's nodes.
void HeadRole::add_borrowers(catalog::Cover& cover, const Round& round, const KeySet& keys,
                             const Unwanted& unwanted, double seconds_per_record) {
  const ClusterView& view = context_.view;
  if (is_plain_scan(round) || !view.self()) return;
  std::vector<KeyInterval> uncovered;
  for (const catalog::CoverPiece& piece : cover) {
    if (!piece.holder) uncovered.push_back(piece.keys);
  }
  const KeySet left = keys.intersect(KeySet(std::move(uncovered)));
  if (left.empty()) return;
  catalog::Holders borrowers;
  for (const NodeId node : view.layout().cells().at(view.cell())) {
    if (!context_.peers.is_down(node) && !unwanted.failed.contains(node))
      borrowers.push_back(node.value);
  }
  borrowers = best_of(round, std::move(borrowers), unwanted);
  std::map<catalog::Holder, double> given;
  const auto backlog = [&](catalog::Holder node) {
    return context_.load.backlog(NodeId{node}) + given[node] * seconds_per_record;
  };
  std::erase_if(cover, [](const catalog::CoverPiece& piece) { return !piece.holder; });
  const KeyInterval hull = left.intervals().front().hull(left.intervals().back());
  for (const Range* range : view.layout().ranges_in(round.table, hull)) {
    const KeySet wanted = left.intersect(range->keys);
    const catalog::Holders up = answering(holders_of(*range), unwanted);
    if (wanted.empty() || up.empty() || !has_holder_outside_crew(view, *range, round)) continue;
    catalog::Holders able = best_of(round, up, unwanted);
    if (able.empty()) able = borrowers;
    if (able.empty()) continue;
    const catalog::Holder node = std::ranges::min(able, {}, backlog);
    for (const KeyInterval& part : wanted.intervals()) {
      const double cost = 1 + predict_cost(catalog_of(round.table)->last_built(), KeySet(part));
      given[node] += cost;
      cover.push_back({.keys = part, .cost = cost, .holder = node});
    }
  }
  std::ranges::sort(cover, {}, [](const auto& piece) -> const Key& { return piece.keys.begin; });
}

catalog::Holders HeadRole::answering(const catalog::Holders& holders,
                                     const Unwanted& unwanted) const {
  const Peers& peers = context_.peers;
  catalog::Holders up = holders;
  std::erase_if(up, [&](auto node) { return peers.is_down(NodeId{node}); });
  if (up.size() < majority_of(holders.size())) return {};
  std::erase_if(up, [&](auto node) { return unwanted.failed.contains(NodeId{node}); });
  return up;
}

catalog::Holders HeadRole::usable(const Round& round, const catalog::Holders& holders,
                                  const Unwanted& unwanted) const {
  return best_of(round, answering(holders, unwanted), unwanted);
}

catalog::Holders HeadRole::best_of(const Round& round, catalog::Holders up,
                                   const Unwanted& unwanted) const {
  const Peers& peers = context_.peers;
  std::erase_if(up, [&](auto node) { return !may_serve(context_.view, NodeId{node}, round); });
  const auto is_avoided = [&](auto node) {
    return round.source.inventory.avoided.contains(NodeId{node}) ||
           context_.view.layout().in_maintenance().contains(NodeId{node});
  };
  if (!std::ranges::all_of(up, is_avoided)) std::erase_if(up, is_avoided);
  catalog::Holders prompt = up;
  std::erase_if(prompt, [&](auto node) {
    return peers.is_shunned(NodeId{node}) || unwanted.late.contains(NodeId{node});
  });
  return prompt.empty() ? up : prompt;
}

std::shared_ptr<CellCatalog> HeadRole::catalog_of(TableId table) {
  if (!catalogs_.contains(table)) {
    const Layout& layout = context_.view.layout();
    std::erase_if(catalogs_, [&](const auto& entry) { return !layout.table(entry.first); });
    catalogs_[table] = std::make_shared<CellCatalog>(context_, table);
  }
  return catalogs_[table];
}

}  // namespace chunkwise::jobs
