#include "server/api_server.h"

#include <spdlog/spdlog.h>

namespace chunkwise {
namespace {

constexpr Duration kLingerTimeout = 10s;
// Smaller bodies do not queue for memory behind large ones; the limit on connections bounds them.
constexpr uint64_t kSmallBodyBytes = 64 << 10;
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

}  // namespace

ApiServer::ApiServer(RealEnv& env, StoreNode& store, JobService& jobs,
                     const ServerSettings& settings, const std::filesystem::path& folder)
    : context_{env, store, jobs, settings, folder}, request_memory_(settings.request_memory_bytes) {
  tasks_.spawn(
      env.serve_clients([this](Stream stream) { return serve_connection(std::move(stream)); }));
  tasks_.spawn([this]() -> Task<> {
    co_await context_.store.ready();
    context_.joined = true;
    spdlog::info("serving as node {}", context_.store.view().self());
  });
}

Task<> ApiServer::serve_connection(Stream stream) {
  HttpConnection connection(std::move(stream));
  co_await attempt(serve_requests(connection));
}

Task<> ApiServer::serve_requests(HttpConnection& connection) {
  do {
    HttpResponse response;
    try {
      response = co_await answer_next(connection);
    } catch (const Error& error) {
      // A request that never came gets no answer: the client could take it for its next one's.
      if (!connection.request_begun()) throw;
      response = error_response(error);
    } catch (const std::exception& error) {
      spdlog::error("a request failed: {}", error.what());
      response = error_response(Error(ErrorCode::kInternal, "{}", error.what()));
    }
    co_await connection.respond(std::move(response));
  } while (connection.reusable());
  co_await within(kLingerTimeout, connection.discard_input());
}

Task<HttpResponse> ApiServer::answer_next(HttpConnection& connection) {
  HttpRequest request = co_await connection.read_head();
  const Time started = context_.env.now();
  auto [route, subject, status] = find_route(request);
  if (route == nullptr) {
    const Error unknown(ErrorCode::kInvalidInput, "the API has no {} {}", request.method,
                        request.target);
    co_return error_response(unknown, status);
  }
  ApiCall call(context_, connection, std::move(request), std::move(subject), route->parameters,
               route->timeout);
  HttpResponse response;
  try {
    response = co_await answer(*route, call);
  } catch (const Error& error) {
    response = error_response(error);
    if (error.code() == ErrorCode::kDenied && !call.user.empty()) response.status = 403;
  }
  context_.metrics.count_request(route->path, response.status, context_.env.now() - started);
  record(*route, call, response);
  co_return response;
}

Task<HttpResponse> ApiServer::answer(const ApiRoute& route, ApiCall& call) {
  HttpConnection& connection = call.connection;
  if (route.need != Need::kNothing || connection.body_size() > 0) {
    call.user = co_await context_.access.authenticate(call.request.header("authorization"),
                                                      call.deadline());
  }
  if (route.need == Need::kAdmin)
    co_await context_.access.require_admin(call.user, call.deadline());
  call.right = right_for(route.need);
  std::optional<Semaphore::Permit> memory;
  if (connection.body_size() > kSmallBodyBytes) {
    memory = co_await until(call.deadline(), request_memory_.acquire(connection.body_size()));
    if (!memory) throw Error(ErrorCode::kUnavailable, "the node is busy with other large requests");
  }
  call.request.body = co_await connection.read_body();
  co_return co_await unless_closed(connection, route.handler(call));
}

// Jobs are recorded by their book.
void ApiServer::record(const ApiRoute& route, const ApiCall& call, const HttpResponse& response) {
  if (call.user.empty() || !(route.audited || response.status == 403)) return;
  const std::string& target = call.request.target;
  const bool on_table = route.path.starts_with("/v1/tables/");
  context_.audit.add(
      {{"user", call.user},
       {"table", on_table ? call.subject : ""},
       {"action", fmt::format("{} {}", route.method, target.substr(0, target.find('?')))},
       {"body", route.audited ? call.request.body.substr(0, kMostAuditedBodyBytes) : ""},
       {"status", response.status}});
}

}  // namespace chunkwise
