// Erasing records: deleting them by a prefix of their keys, and purging the nodes' files.
#include <fmt/ranges.h>

#include "jobs/interval_delete.h"
#include "server/api/json_records.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kPatienceForJobs = 10s;
constexpr Duration kRecheck = 250ms;
constexpr uint64_t kMostNodesNamed = 5;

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

// A node that is done may take a copy from one that is not, and which finishes before it is asked.
// So all must be done twice running.
Task<Json> describe_purge(ApiContext& context, std::string table, Purge purge) {
  const ClusterView& view = context.store.view();
  Json waiting = Json::array();
  Json away = Json::array();
  for (int round = 0; round < 2 && waiting.empty() && purge.epoch; ++round) {
    const Findings findings = co_await context.inquirer.ask_all(
        {.topic = Topic::kPurge, .limit = kMostNodesNamed, .table = table, .epoch = purge.epoch});
    for (const Finding& finding : findings.found) {
      waiting.push_back(Json::parse(finding.json));
    }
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
  }
  co_return Json{{"snapshot", purge.snapshot.value},
                 {"epoch", purge.epoch.value},
                 {"done", waiting.empty()},
                 {"waiting", waiting},
                 {"away", away}};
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
        co_await describe_purge(call.context, call.subject, {outcome.epoch, Epoch{outcome.note}});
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
  co_return json_response(co_await describe_purge(call.context, table.name, purge));
}

}  // namespace chunkwise::routes
