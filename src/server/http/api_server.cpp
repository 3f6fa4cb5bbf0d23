#include "server/http/api_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "server/api/cluster_name.h"
#include "server/http/refusals.h"
#include "server/routes/routes.h"

namespace chunkwise {
namespace {

constexpr Duration kLingerTimeout = 10s;
constexpr Duration kLongestBody = 1h;
// A body gets memory for this many times what has arrived, so a length that is only announced
// keeps nobody waiting.
constexpr uint64_t kBodyGrowth = 16;
constexpr size_t kMostAuditedBodyBytes = 2000;

Task<HttpResponse> throw_when_closed(HttpConnection& connection) {
  co_await connection.closed();
  throw Error(ErrorCode::kOutcomeUnknown,
              "the client closed the connection, which cancelled its request");
}

Task<HttpResponse> unless_closed(HttpConnection& connection, Task<HttpResponse> handler) {
  Completions<HttpResponse> race;
  race.add(std::move(handler));
  race.add(throw_when_closed(connection));
  co_return (co_await race.next()).result.take();
}

// A read may wait for days, as for a range that is down.
Task<HttpResponse> while_allowed(const ApiCall& call, Task<HttpResponse> handler) {
  Completions<HttpResponse> race;
  race.add(std::move(handler));
  race.add([&]() -> Task<HttpResponse> {
    while (true) {
      co_await call.context.env.sleep(kAccessLease / 2);
      Result<> allowed = co_await attempt(call.confirm_access());
      if (!allowed && allowed.error().code() == ErrorCode::kDenied) allowed.take();
    }
  });
  HttpResponse response = (co_await race.next()).result.take();
  co_await call.confirm_access();
  co_return response;
}

Task<Bytes> read_body(ApiCall& call) {
  HttpConnection& connection = call.connection;
  const Time least = call.context.env.now() + kLeastTimeForBody;
  const uint64_t size = connection.body_size();
  if (size > std::max(kMaxRequestBytes, call.context.env.memory().reservable() / 2)) {
    throw Error(ErrorCode::kLimitExceeded,
                "the request's {} MiB are over an eighth of node_memory_bytes; send less",
                size >> 20);
  }
  for (uint64_t room = kSmallMessageBytes;; room *= kBodyGrowth) {
    const Time deadline = std::max(call.deadline(), least);
    co_await call.client.reserve(std::min(room, size), deadline);
    // A client that names no timeout may be on a slow link, and need only keep sending.
    const bool is_patient = call.text("timeout").empty();
    const Time began = call.context.env.now();
    auto read = co_await until(is_patient ? began + kLongestBody : deadline,
                               connection.read_body(std::min(room, size + 1)));
    if (is_patient) call.extend_timeout(call.context.env.now() - began);
    if (!read) {
      throw Error(ErrorCode::kUnavailable,
                  "the request's body did not arrive within its timeout; send less at a time, or "
                  "give a longer one");
    }
    call.client.begin_work();
    if (!*read) continue;
    call.client.hold((*read)->size());
    co_return std::move(**read);
  }
}

// Of a long body the short members come first, so that nothing can push them out.
std::string body_for_audit(std::string_view body, Audit audit) {
  constexpr size_t kLongestRead = 1 << 20;
  constexpr size_t kMostValues = 20'000;
  if (audit == Audit::kAuditedWithoutBody) return "";
  const bool has_secrets = audit == Audit::kAuditedWithoutProperties;
  std::string start(body.substr(0, has_secrets ? 0 : kMostAuditedBodyBytes));
  if (start.size() == body.size() || body.size() > kLongestRead) return start;
  Result<Json> parsed = capture([&] { return parse_json(body, {kMostValues}); });
  if (!parsed || !parsed->is_object()) return start;
  std::vector<std::string> members;
  for (const auto& [name, value] : parsed->items()) {
    if (!has_secrets || name != "properties")
      members.push_back(fmt::format("{}:{}", to_text(Json(name)), to_text(value)));
  }
  std::ranges::sort(members, {}, &std::string::size);
  return fmt::format("{{{}}}", fmt::join(members, ",")).substr(0, kMostAuditedBodyBytes);
}

std::string action_of(const ApiRoute& route, const ApiCall& call) {
  const std::string& target = call.request.target;
  return fmt::format("{} {}", route.method, target.substr(0, target.find('?')));
}

std::string token_id_of(const ApiCall& call) {
  return call.bearer.digest.substr(0, kTokenIdDigits);
}

Json event_of(const ApiRoute& route, const ApiCall& call, unsigned status) {
  Json event = {{"user", call.user},
                {"table", route.is_on_table() ? call.subject : call.audited_table},
                {"action", action_of(route, call)},
                {"body", call.audited_body},
                {"status", status},
                {"address", call.address},
                {"token_id", token_id_of(call)}};
  if (!call.audited_tables.empty()) event["tables"] = call.audited_tables;
  if (!call.audited_outcome.empty()) event.update(call.audited_outcome);
  return event;
}

bool works_without_log(const ApiRoute& route) {
  constexpr std::array kHandlers{routes::status, routes::node_counters, routes::trust_disks};
  return route.need == Need::kNothing || std::ranges::count(kHandlers, route.handler) > 0;
}

}  // namespace

ApiServer::ApiServer(RealEnv& env, StoreNode& store, JobService& jobs,
                     const ServerSettings& settings, const std::filesystem::path& folder)
    : context_{env, store, jobs, settings, folder} {
  store.stay_for([this] { return context_.book.is_in_use() || !context_.audit.has_handed_over(); });
  tasks_.spawn(
      env.serve_clients([this](Stream stream) { return serve_connection(std::move(stream)); }));
  tasks_.spawn([this]() -> Task<> {
    co_await context_.store.ready();
    context_.joined = true;
    spdlog::info("serving as node {}", context_.store.view().self());
  });
}

Task<> ApiServer::flush_audit() {
  context_.tallies.close_all();
  return context_.audit.flush();
}

Task<> ApiServer::serve_connection(Stream stream) {
  if (!context_.clients.make_place()) co_return;
  HttpConnection connection(std::move(stream));
  ClientPool::Client client(context_.clients, connection);
  Completions<> race;
  race.add(serve_requests(connection, client));
  race.add(client.evicted());
  co_await race.next();
}

Task<> ApiServer::serve_requests(HttpConnection& connection, ClientPool::Client& client) {
  do {
    HttpResponse response;
    try {
      response = co_await answer_next(connection, client);
    } catch (const Error& error) {
      // A request that never came gets no answer: the client could take it for its next one's.
      if (!connection.request_begun()) throw;
      response = error_response(error);
    } catch (const std::exception& error) {
      spdlog::error("a request failed: {}", error.what());
      response = error_response(Error(ErrorCode::kInternal, "{}", error.what()));
    }
    response.headers[context_.joined ? kClusterHeader : kJoiningHeader] =
        routes::cluster_name(context_);
    client.hold(response.size());
    const std::shared_ptr<void> kept = std::move(response.kept);
    co_await connection.respond(std::move(response));
    client.hold(0);
  } while (connection.reusable());
  co_await within(kLingerTimeout, connection.discard_input());
}

Task<HttpResponse> ApiServer::answer_next(HttpConnection& connection, ClientPool::Client& client) {
  HttpRequest request = co_await connection.read_head();
  const Time started = context_.env.now();
  const auto label = context_.attempts.emplace(request.header("chunkwise-attempt"));
  const absl::Cleanup answered = [&] { context_.attempts.erase(label); };
  if (request.method == "HEAD") request.method = "GET";  // The connection leaves out the body.
  if (!may_be_one_cluster(request.header(kClusterHeader), routes::cluster_name(context_))) {
    const Error misdirected(
        ErrorCode::kInvalidInput, "{} is a node of cluster {}, and the request is for {:.40}",
        context_.env.address(), routes::cluster_name(context_), request.header(kClusterHeader));
    co_return error_response(misdirected, 421);
  }
  auto [route, subject, status] = find_route(request);
  if (route == nullptr) {
    const Error unknown(ErrorCode::kInvalidInput, "the API has no {} {}", request.method,
                        request.target);
    co_return error_response(unknown, status);
  }
  ApiCall call(context_, connection, client, std::move(request), std::move(subject),
               fmt::format("{}{}", route->parameters, route->is_on_table() ? " id" : ""),
               route->timeout);
  call.address = connection.stream().peer_host();
  HttpResponse response;
  std::optional<AuditLog::Request> audited;  // Jobs are recorded by their book.
  const auto record = [&](unsigned outcome) {
    if (!audited) audited.emplace(context_.audit);
    audited->note(event_of(*route, call, outcome));
  };
  bool was_read = false;
  std::optional<Error> failure;
  try {
    co_await receive(*route, call);
    was_read = true;
    if (route->handler != routes::run_job && is_named_change(*route, call))
      call.open_attempt = call.change_attempt();
    if (route->audit != Audit::kQuiet) {
      call.audited_body = body_for_audit(call.request.body, route->audit);
      record(202);
      call.on_commit = [&] { record(200); };
    }
    const bool is_watched = route->hands_out_data() && call.user != kRootUser;
    response = co_await unless_closed(
        connection, is_watched ? while_allowed(call, route->handler(call)) : route->handler(call));
  } catch (const Error& error) {
    failure = error;
  }
  const bool was_admitted = !call.user.empty();
  if (failure) {
    response = error_response(co_await rule_out_copies(*route, call, was_read, *failure));
    if (failure->code() == ErrorCode::kDenied && was_admitted) response.status = 403;
  }
  if (call.is_settled) response.headers["chunkwise-settled"] = "true";
  if (call.is_final) response.headers["chunkwise-final"] = "true";
  if (was_admitted) {
    std::string pythons = context_.jobs.executor().pythons();
    if (!pythons.empty()) response.headers["chunkwise-pythons"] = std::move(pythons);
  }
  context_.metrics.count_request(route->path, response.status, context_.env.now() - started);
  if (was_admitted && (route->audit != Audit::kQuiet || response.status == 403))
    record(response.status);
  if (route->reads_records() && !failure) {
    context_.tallies.count(
        {call.user, call.subject, action_of(*route, call), call.address, token_id_of(call)},
        response.size());
  } else if (!was_admitted && failure && failure->code() == ErrorCode::kDenied) {
    context_.tallies.count(
        {.action = "sign in", .address = call.address, .status = response.status}, 0);
  }
  co_return response;
}

Task<> ApiServer::receive(const ApiRoute& route, ApiCall& call) {
  HttpConnection& connection = call.connection;
  // Until then it cannot tell whether the request is for the founding that it will join.
  if (const std::string_view named = call.request.header(kClusterHeader);
      !context_.joined && !named.empty() && !works_without_log(route)) {
    co_await until(call.deadline(), context_.store.ready());
    call.require_joined();
    if (!may_be_one_cluster(named, routes::cluster_name(context_)))
      throw Error(ErrorCode::kUnavailable, "{} has joined another cluster", context_.env.address());
  }
  if (route.need == Need::kLastKnownUser && connection.body_size() == 0 &&
      co_await context_.access.is_in_doubt(call.request.header("authorization"))) {
    co_return;
  }
  if (route.need != Need::kNothing || connection.body_size() > 0) {
    const bool needs_log =
        route.method == "GET" ? route.hands_out_data() : route.handler != routes::trust_disks;
    call.bearer = co_await context_.access.authenticate(call.request.header("authorization"),
                                                        call.deadline(), needs_log);
    call.user = call.bearer.user;
    if (call.bearer.has_signed_on)
      context_.tallies.count({call.user, "", "sign on", call.address, token_id_of(call)}, 0);
    call.client.identify(call.user);
  }
  if (route.need == Need::kAdmin)
    co_await context_.access.require_admin(call.user, call.deadline());
  call.right = right_for(route.need);
  if (connection.body_size() == 0) co_return;
  // The handler checks the right too, but by then the body has taken memory.
  if (route.is_on_table() && connection.body_size() > kSmallMessageBytes) {
    co_await call.find_table();
  }
  if (Bytes body = co_await read_body(call); call.request.method != "GET") {
    call.request.body = std::move(body);
  } else {
    call.client.hold(0);  // No such route reads it, and some wait for days.
  }
  // The body may have come long after the head.
  co_await call.confirm_token(call.deadline());
}

}  // namespace chunkwise
