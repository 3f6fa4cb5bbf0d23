#include "server/findings.h"

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>
#include <unistd.h>

#include <fstream>
#include <ranges>

#include "server/http/api_call.h"

namespace chunkwise {
namespace {

constexpr Duration kDiskPatience = 500ms;
// Over the whole cluster, so that a page gets about as much from 1,000 nodes as from 50.
constexpr size_t kPiecesShown = 6000;
constexpr size_t kLeastPiecesShown = 4;
constexpr Duration kLongestTurn = 2ms;

uint64_t resident_bytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * getpagesize();
}

double cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

// Hexadecimal sorts as the keys do, which is all that a picture needs.
Json with_keys(Json json, const KeyInterval& keys) {
  json["from"] = absl::BytesToHexString(keys.begin.bytes);
  json["before"] = keys.end ? Json(absl::BytesToHexString(keys.end->bytes)) : Json();
  return json;
}

// As they are now, which is nearly always as they were.
Json describe_ranges(const Layout& layout, const jobs::ShareTrace& share, size_t most) {
  std::set<const Range*> ranges;
  for (const jobs::PieceTrace& piece : share.pieces | std::views::take(most)) {
    for (const Range* range : layout.ranges_in(share.table, piece.keys)) {
      if (ranges.size() < most) ranges.insert(range);
    }
  }
  Json json = Json::array();
  for (const Range* range : ranges) {
    json.push_back(with_keys({{"name", layout.describe(*range)}}, range->keys));
  }
  return json;
}

Json describe_costly_lines(const Costs& costs) {
  Json lines = Json::array();
  for (const LineCost& line : costs.lines) {
    if (const std::string text = costs.describe(line); !text.empty())
      lines.push_back({{"filename", line.filename}, {"line", line.line}, {"text", text}});
  }
  return lines;
}

Json describe_share(const ClusterView& view, const jobs::ShareTrace& share, size_t most) {
  Json json = {{"node", view.self().value},
               {"cell", view.cell().value},
               {"round", share.round},
               {"records", share.records},
               {"nanoseconds", share.costs.nanoseconds},
               {"piece_count", share.piece_count},
               {"pieces", Json::array()},
               {"segments", Json::array()},
               {"ranges", describe_ranges(view.layout(), share, most)}};
  for (const auto& piece : share.pieces | std::views::take(most)) {
    json["pieces"].push_back(with_keys({{"began", to_seconds(piece.began - share.deadline)},
                                        {"ended", to_seconds(piece.ended - share.deadline)},
                                        {"records", piece.records}},
                                       piece.keys));
  }
  for (const auto& segment : share.segments | std::views::take(most)) {
    json["segments"].push_back(with_keys({{"after", segment.after.value},
                                          {"through", segment.through.value},
                                          {"records", segment.records}},
                                         segment.keys));
  }
  return json;
}

// In Unix time, by this node's clock.
Json describe_moment(std::optional<Time> moment, Time now) {
  if (!moment) return nullptr;
  return absl::ToDoubleSeconds(absl::Now() - absl::UnixEpoch()) - to_seconds(now - *moment);
}

// A job may have thousands, at 20 microseconds each, so others get turns in between.
Task<std::vector<Finding>> find_shares(ApiContext& context, Inquiry inquiry) {
  const ClusterView& view = context.store.view();
  const auto shares = context.jobs.traces().of(inquiry.job);
  Time turn_began = context.env.now();
  const size_t everywhere = std::max<size_t>(1, view.layout().nodes().size() * shares.size());
  const size_t most = std::max(kLeastPiecesShown, kPiecesShown / everywhere);
  std::vector<Finding> found;
  found.reserve(shares.size());
  for (const auto& share : shares) {
    if (inquiry.round != 0 && share->round > inquiry.round) continue;
    if (context.env.now() - turn_began > kLongestTurn) {
      co_await context.env.yield();
      turn_began = context.env.now();
    }
    Json json = describe_share(view, *share, most);
    json["arrived"] = describe_moment(share->arrived, context.env.now());
    json["started"] = describe_moment(share->started, context.env.now());
    json["answered"] = describe_moment(share->answered, context.env.now());
    if (share->round == shares.back()->round) json["lines"] = describe_costly_lines(share->costs);
    found.push_back({static_cast<int64_t>(share->round), to_text(json)});
  }
  co_return found;
}

std::vector<Finding> find_progress(ApiContext& context, const Inquiry& inquiry) {
  std::vector<Finding> found;
  for (const auto& share : context.jobs.traces().of(inquiry.job)) {
    if (share->round != inquiry.round) continue;
    found.push_back({0, to_text(Json::array({share->cost, share->cost_done, share->records}))});
  }
  return found;
}

std::vector<Finding> find_usage(ApiContext& context, const Inquiry& inquiry) {
  auto users = context.jobs.usage().by_user(context.env.now());
  context.book.add_running(users);
  std::vector<Finding> found;
  for (const auto& [name, totals] : users) {
    if (!inquiry.user.empty() && name != inquiry.user) continue;
    const Json json = {{"user", name},
                       {"jobs", totals.jobs},
                       {"running", totals.running},
                       {"job_seconds", totals.job_seconds},
                       {"cpu_seconds", totals.cpu_seconds},
                       {"records_read", totals.records_read},
                       {"records_written", totals.records_written}};
    found.push_back({0, to_text(json)});
  }
  return found;
}

// Files keep the bounds that their ranges had when they were written, though those have merged.
Task<std::vector<Finding>> find_remains(ApiContext& context, Inquiry inquiry) {
  co_await context.store.view().reach(Epoch{inquiry.round});
  const Layout& layout = context.store.view().layout();
  const TableInfo* table = layout.table_named(inquiry.table);
  if (table == nullptr) co_return std::vector<Finding>();
  std::set<Key> bounds = context.store.view().former_bounds(table->id, inquiry.epoch);
  // These outlast a restart.
  for (const ReplicaPtr& replica : context.store.replicas().replicas()) {
    if (replica->label().table != table->id || replica->damaged()) continue;
    for (const Layer& layer : replica->export_state().layers) {
      if (layer.after >= table->last_purge.snapshot) continue;
      for (const KeyInterval& keys : {layer.keys, layer.segment->label().keys}) {
        bounds.insert({keys.begin, keys.end.value_or(Key())});
      }
    }
  }
  std::vector<Finding> found;
  for (const Key& bound : bounds) {
    if (layout.range_at(table->id, bound).keys.begin != bound)
      found.push_back({0, to_text({{"bound", absl::Base64Escape(bound.bytes)}})});
  }
  for (const std::string& what : context.audit.remains_of(inquiry.table)) {
    found.push_back({1, to_text({{"audit", what}})});
  }
  co_return found;
}

}  // namespace

Task<std::vector<Finding>> find_locally(ApiContext& context, Inquiry inquiry) {
  switch (inquiry.topic) {
    case Topic::kVitals: {
      Json vitals = Json::object();
      for (const Vital& vital : co_await read_vitals(context)) {
        vitals[vital.name] = vital.value;
      }
      vitals["id"] = context.store.view().self().value;
      co_return std::vector<Finding>{{0, to_text(vitals)}};
    }
    case Topic::kJobs:
      co_return context.book.list(inquiry);
    case Topic::kAudit:
      co_return co_await context.audit.search(std::move(inquiry));
    case Topic::kProgress:
      co_return find_progress(context, inquiry);
    case Topic::kPresence:
      co_return std::vector<Finding>{};
    case Topic::kTags: {
      Json costs = {{"id", context.store.view().self().value}};
      for (const auto& [tag, bytes] : co_await context.tag_costs.get()) {
        costs[fmt::to_string(tag.value)] = bytes;
      }
      co_return std::vector<Finding>{{0, to_text(costs)}};
    }
    case Topic::kOlderJobs:
      co_return std::vector<Finding>(context.book.has_job_before(inquiry.table, inquiry.epoch) ? 1
                                                                                               : 0);
    case Topic::kPurge: {
      const TableInfo* table = context.store.view().layout().table_named(inquiry.table);
      std::string awaited =
          context.store.purge_awaits(inquiry.epoch, table == nullptr ? TableId() : table->id);
      if (awaited.empty() && context.backups.files().hold_forgotten())
        awaited = "the files of kept results to go";
      if (context.audit.awaits_purge(inquiry.epoch) && awaited.empty())
        awaited = "its audit record to be written anew";
      if (awaited.empty() && context.scratch_purged < inquiry.epoch) {
        if (co_await context.jobs.has_abandoned_files()) awaited = "the files of ended jobs to go";
        if (awaited.empty()) context.scratch_purged = inquiry.epoch;
      }
      const Json said = fmt::format("{} waits for {}", context.env.address(), awaited);
      co_return std::vector<Finding>(awaited.empty() ? 0 : 1, {0, to_text(said)});
    }
    case Topic::kRemains:
      co_return co_await find_remains(context, std::move(inquiry));
    case Topic::kSuccession:
      context.book.note(inquiry.succession);
      co_return std::vector<Finding>{};
    case Topic::kUsage:
      co_return find_usage(context, inquiry);
    case Topic::kShares:
      co_return co_await find_shares(context, std::move(inquiry));
  }
  throw Error(ErrorCode::kInvalidInput, "this version does not know the question");
}

Task<std::vector<Vital>> read_vitals(ApiContext& context) {
  auto space = co_await attempt(with_timeout(kDiskPatience, context.env.disk().space()));
  const ClusterView& view = context.store.view();
  const RpcStatistics& rpc = context.env.rpc().statistics();
  const std::set<NodeId>& down = context.inquirer.down_nodes();
  const StreamService::Totals streams = context.streams.totals();
  std::vector<Vital> vitals{
      {"joined", context.joined && view.self() ? 1 : 0, "1 if this node has joined its cluster."},
      {"log_leader", context.store.member().is_leader() ? 1 : 0,
       "1 if this node leads the commit log."},
      {"epoch", view.epoch().value, "How far this node has followed the log."},
      {"untrimmed_bytes", view.horizon().untrimmed_bytes, "Writes that replicas have yet to sync."},
      {"nodes", view.layout().nodes().size(), "Nodes in the cluster."},
      {"nodes_down", down.size(), "Nodes that are down."},
      {"disks_failing", view.failing_disks().size(), "Nodes with a full, hung or broken disk."},
      {"disk_failing", view.failing_disks().count(view.self()),
       "1 if this node's disk is full, hung or broken."},
      {"ranges", view.layout().count_on(view.self()), "Ranges with a replica on this node."},
      {"ranges_without_majority", view.ranges_without_majority(down).size(),
       "Ranges that lack a majority of their replicas."},
      {"ranges_lost", view.lost_ranges().size(), "Ranges that have lost every copy."},
      {"jobs_running", context.book.count(JobState::kRunning), "Jobs that this node is driving."},
      {"jobs_queued", context.book.count(JobState::kQueued),
       "Jobs that wait for their turn on this node."},
      {"records_written_total", context.metrics.records_written(),
       "Records acknowledged or staged by this node."},
      {"stream_records_total", streams.records, "Records that this node has taken from streams."},
      {"stream_lag", streams.lag, "Offsets that this node has yet to read, in its partitions."},
      {"stream_partitions_stopped", streams.stopped, "Stopped partitions, if this node leads."},
      {"disk_free_bytes", space.ok() ? space->free_bytes : 0, "Free room on this node's disk."},
      {"disk_size_bytes", space.ok() ? space->total_bytes : 0, "The size of this node's disk."},
      {"memory_bytes", context.env.memory().used(),
       "Memory of the node and its jobs, as it counts against node_memory_bytes."},
      {"memory_limit_bytes", context.env.memory().limit(), "The setting node_memory_bytes."},
      {"resident_bytes", resident_bytes(), "Memory of the node's process, without its jobs'."},
      {"cpu_seconds_total", cpu_seconds(),
       "Processor time of the node's process, without its jobs'."},
      {"longest_stall_seconds", to_seconds(context.env.reactor().longest_stall()),
       "The most processor time that one turn of the event loop has taken."},
      {"client_connections", context.clients.connections(), "Open connections from clients."},
      {"client_memory_bytes", context.clients.held_bytes(),
       "Memory that clients' bodies and responses hold."},
      {"peer_connections", context.env.peer_connections(), "Open connections to other nodes."},
      {"peer_sent_bytes_total", rpc.bytes_sent, "Bytes sent to other nodes."},
      {"peer_received_bytes_total", rpc.bytes_received, "Bytes received from other nodes."}};
  if (const std::optional<Tls>& tls = context.env.credentials().tls()) {
    vitals.emplace_back("certificate_seconds_left", tls->time_left().count(),
                        "Until this node's certificate, or one that vouches for it, expires.");
  }
  co_return vitals;
}

Task<Json> measure_progress(ApiContext& context, JobProgress progress) {
  if (!progress.started) co_return describe_progress("queued", 0, 0, "waiting for its turn");
  if (const uint64_t records = progress.paged_records) {
    co_return describe_progress("running", 0, 0, fmt::format("in order: {} records", records));
  }
  if (progress.rounds == 0) co_return describe_progress("running", 0, 0, "in the driver");
  const Findings findings = co_await context.inquirer.ask_all(
      {.topic = Topic::kProgress, .job = progress.job, .round = progress.rounds});
  double cost = 0;
  double done = 0;
  uint64_t records = 0;
  for (const Finding& finding : findings.found) {
    const Json share = Json::parse(finding.json);
    cost += share[0].get<double>();
    done += share[1].get<double>();
    records += share[2].get<uint64_t>();
  }
  co_return describe_progress("running", done, cost,
                              fmt::format("round {}: {} records", progress.rounds, records));
}

Json describe_progress(std::string_view state, double done, double total, std::string text) {
  return {{"state", state}, {"fraction", total > 0 ? Json(done / total) : Json()}, {"text", text}};
}

}  // namespace chunkwise
