#include "base/checksum.h"
#include "base/probe.h"
#include "cluster/credit_bank.h"
#include "cluster/pools.h"
#include "ingest/copy_counter.h"
#include "ingest/trimmer.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr Duration kRefreshTimeout = 1s;

constexpr uint64_t kLongestMaintenanceSeconds = uint64_t{7} * 86'400;

Json describe_end(const std::optional<Maintenance>& maintenance) {
  return maintenance ? Json(to_text(absl::FromUnixSeconds(maintenance->until))) : Json(nullptr);
}

Json describe_nodes(const ClusterView& view, const std::set<NodeId>& down, bool with_settings) {
  Json nodes = Json::array();
  for (const auto& [id, node] : view.layout().nodes()) {
    nodes.push_back({{"id", id.value},
                     {"address", node.address},
                     {"cell", node.cell.value},
                     {"domain", node.domain},
                     {"machine", node.machine},
                     {"up", !down.contains(id)},
                     {"disk_failing", view.failing_disks().contains(id)},
                     {"left_behind", bool{node.left_behind}},
                     {"draining", node.draining},
                     {"maintenance_until", describe_end(node.maintenance)},
                     {"log_only", node.dedicated},
                     {"ranges", view.layout().count_on(id)},
                     {"build", node.software.build},
                     {"protocol", node.protocol},
                     {"crew", fmt::format("{:016x}", checksum(encode(node.software.crews)))}});
    if (with_settings) nodes.back()["settings"] = node.software.settings;
  }
  return nodes;
}

Json describe_log(const LogSurvey& survey) {
  Json log = {{"leader", nullptr},
              {"voters", Json::array()},
              {"members", Json::array()},
              {"silent", survey.silent},
              {"waiting", ""}};
  const LogStatus* leader = nullptr;
  for (const LogStatus& member : survey.members) {
    if (member.leader == member.address && (leader == nullptr || member.term > leader->term))
      leader = &member;
    if (!member.waiting.empty()) log["waiting"] = member.waiting;
    log["members"].push_back({{"address", member.address},
                              {"standing", name_of(member.standing)},
                              {"term", member.term},
                              {"epoch", member.applied.epoch.value}});
  }
  if (leader == nullptr) return log;
  log["leader"] = leader->address;
  log["waiting"] = leader->waiting;
  for (const LogSeatStatus& seat : leader->seats) {
    if (seat.voter) log["voters"].push_back(seat.address);
  }
  return log;
}

Task<> add_ranges(const ApiCall& call, const char* name, const std::vector<const Range*>& ranges,
                  Listing& listing) {
  const ClusterView& view = call.context.store.view();
  std::vector<RangeId> ids;
  std::ranges::transform(ranges, std::back_inserter(ids), &Range::id);
  std::ranges::sort(ids);
  co_await listing.add(name, std::move(ids), [&](RangeId id) {
    const Range* range = view.layout().range(id);
    const bool named = range != nullptr && call.may_read(range->table);
    return Json(named ? view.layout().describe(*range) : fmt::format("range {}", id));
  });
}

Json describe_methods(const RpcStatistics& rpc) {
  Json methods = Json::object();
  for (const auto& [name, counts] : rpc.methods) {
    methods[std::string(name)] = {{"messages_sent", counts.messages_sent},
                                  {"bytes_sent", counts.bytes_sent},
                                  {"calling", counts.calling},
                                  {"serving", counts.serving}};
  }
  return methods;
}

template <class Question>
Task<typename Question::Reply> ask_counter(const ApiCall& call, Question question) {
  const Duration roll = longest_roll_call(call.context.settings.store.cluster);
  return call.context.env.rpc().call(call.context.store.log().leader(), std::move(question),
                                     roll + kRefreshTimeout);
}

// Null if the leader does not answer.
template <class Question>
Task<Json> ask_or_null(const ApiCall& call, Question question) {
  auto reply = co_await attempt(ask_counter(call, question));
  co_return reply.ok() ? Json(*reply) : Json(nullptr);
}

Task<Json> find_what_holds_writes(const ApiCall& call) {
  Json reasons = co_await ask_or_null(call, AskWhyWritesWait{});
  if (reasons.is_null()) co_return reasons;
  const Json more = co_await ask_or_null(call, AskWhyCreditIsScarce{});
  std::ranges::copy(more, std::back_inserter(reasons));
  co_return reasons;
}

AskWhyNotStop nodes_asked_for(const JsonObject& body) {
  AskWhyNotStop nodes{body.text("address", ""), body.text("domain", "")};
  if (nodes.node.empty() != nodes.domain.empty()) return nodes;
  throw Error(ErrorCode::kInvalidInput, "give either a node's 'address' or a 'domain'");
}

// What is wrong with this node itself, if anything.
std::string trouble_of(const ApiContext& context, bool reaches_log) {
  if (!context.joined) {
    return fmt::format("{} has not joined its cluster yet, and {}", context.env.address(),
                       context.store.trouble());
  }
  return reaches_log ? context.env.address() + " has not caught up with its cluster" : "";
}

}  // namespace

std::string cluster_name(const ApiContext& context) {
  const std::string secret = fmt::format("{:016x}", context.env.cluster_id());
  if (!context.joined) return secret + "-";
  const uint64_t founding = context.store.view().layout().founding();
  return founding == 0 ? secret : fmt::format("{}-{:016x}", secret, founding);
}

Task<HttpResponse> health(ApiCall& call) {
  call.require_joined();
  // Restarting this node would not bring a range back, so it is healthy all the same.
  Json json = {{"ranges_lost", call.context.store.view().lost_ranges().size()}};
  if (call.context.missed_purges.any()) json["purging"] = true;
  co_return json_response(json);
}

Task<HttpResponse> live_nodes(ApiCall& call) {
  call.require_joined();
  const std::set<NodeId> down = co_await call.context.inquirer.find_down_nodes();
  const ClusterView& view = call.context.store.view();
  Json sound = Json::array();
  Json failing = Json::array();
  for (const auto& [id, node] : view.layout().nodes()) {
    if (down.contains(id) || node.draining || view.is_spared(node)) continue;
    (view.failing_disks().contains(id) || node.maintenance ? failing : sound)
        .push_back(node.address);
  }
  // When every disk is full, a client must still be able to read, and to drop a table.
  co_return json_response({{"nodes", sound.empty() ? failing : sound}});
}

Task<HttpResponse> status(ApiCall& call) {
  StoreNode& store = call.context.store;
  const Time deadline = call.context.env.now() + kRefreshTimeout;
  Result<Stamp> newest = co_await attempt(store.log().read_index(deadline));
  if (newest && store.view().epoch() < newest->epoch) {
    co_await until(deadline, store.view().reach(newest->epoch));
  }
  const bool serving = newest && store.view().epoch() >= newest->epoch;
  const LogSurvey survey = co_await store.log().survey();
  // The log works, and not on this node alone, so the others may well serve without it.
  const bool cannot_tell =
      newest && !serving && std::ranges::any_of(survey.members, [&](const LogStatus& member) {
        return member.address != call.context.env.address();
      });
  Json short_ranges;
  Json holding_writes;
  if (serving) {
    short_ranges = co_await ask_or_null(call, CountShortRanges{});
    if (!short_ranges.is_null()) holding_writes = co_await find_what_holds_writes(call);
  }
  const std::set<NodeId> down = co_await call.context.inquirer.find_down_nodes();
  const Json tags = co_await describe_tags(call.context);
  const ClusterView& view = store.view();
  const auto can_store = [&](const NodeInfo& node) { return view.can_store(node.id); };
  Listing listing(call, {{"cluster", cluster_name(call.context)},
                         {"serving", cannot_tell ? Json() : Json(serving)},
                         {"trouble", serving ? "" : trouble_of(call.context, newest.ok())},
                         {"user", call.user},
                         {"epoch", view.epoch().value},
                         {"trim_epoch", view.trim().value},
                         {"oldest_snapshot", view.retention().value},
                         {"protocol", view.layout().protocol()},
                         {"log", describe_log(survey)},
                         {"nodes", describe_nodes(view, down, call.is_admin())},
                         {"wanted_voters", wanted_voters(view.layout(), can_store)},
                         {"copies", view.layout().copies()},
                         {"ranges_short_of_copies", short_ranges},
                         {"holding_writes", holding_writes},
                         {"tags", tags}});
  co_await add_ranges(call, "ranges_without_majority", view.ranges_without_majority(down), listing);
  co_await add_ranges(call, "ranges_lost", view.lost_ranges(), listing);
  co_await add_tables(call, listing);
  Result<std::map<StreamId, StreamInfo>> streams;
  if (serving)
    streams = co_await attempt(ask_streams(call, call.context.env.now() + kRefreshTimeout));
  co_await add_streams(call, streams ? streams.take() : std::map<StreamId, StreamInfo>(), listing);
  co_return listing.finish();
}

Task<HttpResponse> node_counters(ApiCall& call) {
  RealEnv& env = call.context.env;
  const RpcStatistics& rpc = env.rpc().statistics();
  const ClusterView& view = call.context.store.view();
  Json relays = Json::array();
  for (const NodeId relay : view.relays_of(view.cell())) {
    relays.push_back(relay.value);
  }
  co_return json_response({{"address", env.address()},
                           {"id", view.self().value},
                           {"build", view.software().build},
                           {"protocol", kProtocol},
                           {"epoch", view.epoch().value},
                           {"cell", view.cell().value},
                           {"leads_log", call.context.store.member().is_leader()},
                           {"is_relay", view.is_relay(view.self())},
                           {"relays", relays},
                           {"peer_connections", env.peer_connections()},
                           {"messages_sent", rpc.messages_sent},
                           {"messages_received", rpc.messages_received},
                           {"bytes_sent", rpc.bytes_sent},
                           {"bytes_received", rpc.bytes_received},
                           {"methods", describe_methods(rpc)},
                           {"probes", probe_counts()}});
}

Task<HttpResponse> drain(ApiCall& call) {
  const JsonObject body = call.json_body({"address", "draining"});
  StoreNode& store = call.context.store;
  const bool draining = body.flag("draining", true);
  const ChangeOutcome outcome = co_await call.commit_once([&](ClientChange change) {
    const NodeInfo* node = store.view().layout().node_at(body.text("address"));
    if (node == nullptr) {
      throw Error(ErrorCode::kInvalidInput,
                  "the cluster has no node at {}; `chunkwise status` lists them",
                  body.text("address"));
    }
    change.right = Right::kAdmin;
    call.note_setting(change, "draining of " + node->address);
    return call.make_change(change, DrainNode{node->id, draining});
  });
  // The node that is given up may be the one with the second log, and dead.
  if (!draining || body.text("address") == call.context.env.address()) {
    co_await store.wait_for_second_log(outcome.epoch, call.deadline());
  }
  co_return json_response(Json::object());
}

Task<HttpResponse> maintenance(ApiCall& call) {
  const JsonObject body = call.json_body({"address", "domain", "seconds"});
  const auto [address, domain] = nodes_asked_for(body);
  const uint64_t seconds = body.count("seconds", UINT64_MAX);
  if (seconds > kLongestMaintenanceSeconds) {
    throw Error(ErrorCode::kInvalidInput,
                "give the maintenance up to {} 'seconds' (a week), or 0 to end it",
                kLongestMaintenanceSeconds);
  }
  SetMaintenance command;
  if (seconds > 0) {
    command.maintenance = {std::time(nullptr) + static_cast<int64_t>(seconds),
                           static_cast<uint32_t>(seconds)};
  }
  std::set<Address> addresses;
  co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
    StoreNode& store = call.context.store;
    command.down = co_await call.context.inquirer.find_down_nodes();
    command.nodes = require_nodes(store.view().layout(), address, domain);
    command.voters.clear();
    for (const auto& [id, node] : store.view().layout().nodes()) {
      if (command.nodes.contains(id)) addresses.insert(node.address);
      if (std::ranges::count(store.log().members(), node.address) > 0) command.voters.push_back(id);
    }
    change.right = Right::kAdmin;
    call.note_setting(change, "maintenance of " + address + domain);
    co_return co_await call.make_change(change, command);
  });
  co_return json_response({{"nodes", addresses}, {"until", describe_end(command.maintenance)}});
}

Task<HttpResponse> can_stop(ApiCall& call) {
  const AskWhyNotStop question = nodes_asked_for(call.json_body({"address", "domain"}));
  StoreNode& store = call.context.store;
  co_await store.client().refresh(call.deadline());
  const std::string reason = co_await ask_counter(call, question);
  co_return json_response({{"safe", reason.empty()}, {"reason", reason}});
}

Task<HttpResponse> finish_upgrade(ApiCall& call) {
  FinishUpgrade finish;
  co_await call.change_once([&](ClientChange change) {
    // The newest that any node speaks, so that it does not matter which is asked.
    for (const auto& [id, node] : call.context.store.view().layout().nodes()) {
      finish.protocol = std::max(finish.protocol, node.protocol);
    }
    change.right = Right::kAdmin;
    return call.make_change(change, finish);
  });
  co_return json_response({{"protocol", std::max(finish.protocol, protocol_in_force())}});
}

Task<HttpResponse> trust_disks(ApiCall& call) {
  std::optional<std::vector<Address>> gone;
  if (!call.request.body.empty()) gone = call.json_body({"gone"}).texts("gone");
  const TrustedLog trusted = co_await call.context.store.log().trust_disks(
      gone.value_or(std::vector<Address>()), call.deadline());
  Json json = describe_log(trusted.log);
  if (!trusted.source.empty()) {
    json["went_on_from"] = {{"address", trusted.source},
                            {"epoch", trusted.kept.value},
                            {"last_known_epoch", std::max(trusted.kept, trusted.committed).value}};
  }
  co_return json_response(json);
}

}  // namespace chunkwise::routes
