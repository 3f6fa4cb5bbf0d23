// Erasing records: deleting them by a prefix of their keys, and purging the nodes' files.
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "base/protocol.h"
#include "jobs/interval_delete.h"
#include "server/api/json_records.h"
#include "server/routes/routes.h"
#include "server/streams/stream_batch.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kPatienceForJobs = 10s;
constexpr Duration kRecheck = 250ms;
constexpr uint64_t kMostNodesNamed = 5;
constexpr size_t kMostBoundsNamed = 10;
constexpr size_t kLookupsAtOnce = 32;
constexpr size_t kMostLookups = 2048;

// A purge ends the jobs that read older snapshots, and most are about to finish.
Task<> wait_for_older_jobs(const ApiCall& call, Epoch snapshot) {
  Env& env = call.context.env;
  const Time end = env.now() + std::min(kPatienceForJobs, (call.deadline() - env.now()) / 2);
  const Inquiry inquiry{.topic = Topic::kOlderJobs, .table = call.subject, .epoch = snapshot};
  co_await until(end, [&]() -> Task<> {
    while (!(co_await call.context.inquirer.ask_all(inquiry)).found.empty()) {
      co_await env.sleep(kRecheck);
    }
  });
}

// The purge is done, so its answer must not be lost to them.
Time end_of_lookups(const ApiCall& call) {
  const Time now = call.context.env.now();
  return now + std::min<Duration>(10s, (call.deadline() - now) / 3);
}

Task<bool> has_record_in(ApiContext& context, ReadPoint point, Key prefix) {
  PageRequest request{
      KeySet(KeyInterval::with_prefix(prefix)), {point.table.schema.key.front()}, 1};
  while (true) {
    const Page page = co_await context.jobs.read_page(point, request);
    if (page.records.size > 0 || !page.resume) co_return page.records.size > 0;
    request.keys = request.keys.intersect(KeyInterval{*page.resume});
  }
}

// Those that nodes have found in their files and those of given-up keys, and then the ranges'.
std::vector<Key> list_bounds(const Layout& layout, TableId table, std::set<Key> former) {
  for (const Emptying& emptying : layout.emptyings()) {
    if (emptying.table != table) continue;
    for (const KeyInterval& keys : emptying.keys.intervals()) {
      former.insert({keys.begin, keys.end.value_or(Key())});
    }
  }
  std::vector<Key> bounds(former.begin(), former.end());
  for (const Range* range : layout.ranges_in(table)) {
    if (!former.contains(range->keys.begin)) bounds.push_back(range->keys.begin);
  }
  std::erase(bounds, Key());
  return bounds;
}

// Those that no record has. Those that it has not looked up are only counted.
Task<> name_bare_bounds(const ApiCall& call, const TableInfo& table, std::vector<Key> bounds,
                        Json& remains) {
  ApiContext& context = call.context;
  size_t unnamed = bounds.size();
  bounds.resize(std::min(unnamed, kMostLookups));
  Json& named = remains["bounds"] = Json::array();
  const auto look = [&]() -> Task<> {
    const ReadPoint point = co_await context.jobs.open(table.name, {});
    for (size_t first = 0; first < bounds.size(); first += kLookupsAtOnce) {
      std::vector<Task<bool>> lookups;
      for (size_t i = first; i < std::min(bounds.size(), first + kLookupsAtOnce); ++i) {
        lookups.push_back(has_record_in(context, point, bounds[i]));
      }
      for (size_t i = first; const bool is_live : co_await when_all(std::move(lookups))) {
        const bool is_named = !is_live && named.size() < kMostBoundsNamed;
        if (is_named) named.push_back(describe(table.schema, bounds[i]));
        if (is_named || is_live) --unnamed;
        ++i;
      }
    }
  };
  if (!bounds.empty()) co_await until(end_of_lookups(call), attempt(look()));
  remains["more_bounds"] = unnamed;
}

// Those that have messages which were meant for the table, or cannot be read just now.
Task<Json> name_rejects(const ApiCall& call, const TableInfo& table) {
  ApiContext& context = call.context;
  const Schema schema = rejects_schema();
  std::map<TableId, std::string> candidates;
  for (const auto& [id, other] : context.store.view().layout().tables()) {
    if (other.schema == schema && other.first_write && !other.draft) candidates[id] = other.name;
  }
  const Field name[] = {std::string_view(table.name)};
  const Time deadline = end_of_lookups(call);
  Json names = Json::array();
  for (const auto& candidate : candidates) {
    bool has_any = true;
    const auto look = [&]() -> Task<> {
      has_any = co_await has_record_in(context, co_await context.jobs.open(candidate.second, {}),
                                       make_key(schema, name));
    };
    co_await until(deadline, attempt(look()));
    if (has_any) names.push_back(call.may_read(candidate.first) ? Json(candidate.second) : Json());
  }
  co_return names;
}

// Where erased data may be left, of the places that the cluster knows and no purge reaches.
Task<Json> describe_remains(const ApiCall& call, const Layout& layout, std::vector<Finding> found) {
  Json remains = {{"rejects", Json::array()},
                  {"bounds", Json::array()},
                  {"more_bounds", 0},
                  {"audit", Json::array()}};
  const TableInfo* known = layout.table_named(call.subject);
  if (known == nullptr) co_return remains;
  const TableInfo table = *known;
  if (layout.protocol() < kProtocolOf07) remains["audit"] = {"sources", "parameters"};
  std::set<Key> former;
  for (const Finding& finding : found) {
    const Json place = Json::parse(finding.json);
    if (place.contains("audit")) remains["audit"].push_back(place["audit"]);
    if (Key key; absl::Base64Unescape(place.value("bound", ""), &key.bytes)) former.insert(key);
  }
  Json rejects = co_await name_rejects(call, table);
  remains["rejects"] = std::move(rejects);
  co_await name_bare_bounds(call, table, list_bounds(layout, table.id, std::move(former)), remains);
  co_return remains;
}

// A node that is done may take a copy from one that is not, and which finishes before it is asked.
// So all must be done twice running.
Task<Json> describe_purge(const ApiCall& call, std::string table, Purge purge) {
  ApiContext& context = call.context;
  const ClusterView& view = context.store.view();
  Json waiting = Json::array();
  Json away = Json::array();
  const auto note_silent = [&](const Findings& findings) {
    away.clear();
    for (const NodeId id : findings.silent) {
      const NodeInfo* node = view.layout().node(id);
      if (node == nullptr) continue;
      if (view.is_suspect(id) && view.knows_health()) {
        away.push_back(node->address);
      } else if (waiting.size() < kMostNodesNamed) {
        waiting.push_back(node->address + " does not answer");
      }
    }
  };
  for (int round = 0; round < 2 && waiting.empty() && purge.epoch; ++round) {
    const Findings findings = co_await context.inquirer.ask_all(
        {.topic = Topic::kPurge, .limit = kMostNodesNamed, .table = table, .epoch = purge.epoch});
    for (const Finding& finding : findings.found) {
      waiting.push_back(Json::parse(finding.json));
    }
    note_silent(findings);
  }
  Json remains;
  if (waiting.empty() && purge.epoch) {
    // A bound that goes from here on may be too late for the nodes to find.
    const Layout layout = view.layout();
    Findings left;
    if (layout.protocol() >= kProtocolOf07) {
      left = co_await context.inquirer.ask_all({.topic = Topic::kRemains,
                                                .limit = kMostLookups,
                                                .table = table,
                                                .round = layout.version().value,
                                                .epoch = purge.epoch});
      note_silent(left);
    }
    if (waiting.empty()) remains = co_await describe_remains(call, layout, std::move(left.found));
  }
  co_return Json{{"snapshot", purge.snapshot.value},
                 {"epoch", purge.epoch.value},
                 {"done", waiting.empty()},
                 {"waiting", waiting},
                 {"away", away},
                 {"remains", remains}};
}

}  // namespace

Task<HttpResponse> delete_prefix(ApiCall& call) {
  if (call.json_body({"prefix"}).require("prefix", Json::value_t::array).empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "a prefix needs at least one value; to remove every record, drop the table");
  }
  ApiContext& context = call.context;
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const TableInfo table = co_await call.table_for(change);
        const Key prefix =
            key_from_json(table.schema, raw_json_member(call.request.body, "prefix"));
        ReadPoint point = co_await call.open_table();
        if (point.table.id != table.id) throw table_dropped_error();
        point.deadline = call.deadline();
        jobs::IntervalDelete erase(context.env, context.store, context.jobs, context.janitor,
                                   std::move(point), KeyInterval::with_prefix(prefix));
        Result<ChangeOutcome> made = co_await attempt(erase.run(change));
        // A purge has overtaken it, so it begins again.
        if (!made && made.error().code() == ErrorCode::kSnapshotExpired) {
          throw Error(ErrorCode::kStale, "{}", made.error().what());
        }
        co_return made.take();
      });
  co_return co_await call.acknowledge(as_task([&]() -> Task<Epoch> { co_return outcome.epoch; }),
                                      {{"records", outcome.note}});
}

Task<HttpResponse> purge(ApiCall& call) {
  const bool waits = call.text("wait").empty() || call.flag("wait");
  call.json_body({});
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const TableInfo table = co_await call.table_for(change);
        const Epoch snapshot = call.context.store.view().epoch();
        co_await wait_for_older_jobs(call, snapshot);
        change.note = snapshot.value;
        co_return co_await call.make_change(change, PurgeTable{table.id, snapshot});
      });
  call.audited_outcome = {{"snapshot", outcome.note}};
  for (Env& env = call.context.env; true; co_await env.sleep(kRecheck)) {
    const Json state =
        co_await describe_purge(call, call.subject, {outcome.epoch, Epoch{outcome.note}});
    if (!waits || state["done"] == true) co_return json_response(state);
    if (env.now() + kRecheck < call.deadline()) continue;
    throw Error(ErrorCode::kOutcomeUnknown,
                "the purge of {} has not finished in time, and goes on: {}", call.subject,
                fmt::join(state["waiting"].get<std::vector<std::string>>(), "; "));
  }
}

Task<HttpResponse> show_purge(ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  const TableInfo table = co_await call.find_table();
  // Whoever waits for an earlier one need not wait for all that follow it.
  Purge purge = table.last_purge;
  if (const auto epoch = call.number("epoch"); epoch && Epoch{*epoch} < purge.epoch)
    purge = {Epoch{*epoch}, Epoch{call.required_number("snapshot", 0)}};
  co_return json_response(co_await describe_purge(call, table.name, purge));
}

}  // namespace chunkwise::routes
