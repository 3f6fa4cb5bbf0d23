#include "server/api_server.h"

#include <spdlog/spdlog.h>

#include "server/routes.h"

namespace chunkwise {
namespace {

constexpr Duration kLingerTimeout = 10s;
// Smaller bodies do not queue for memory behind large ones; the limit on connections bounds them.
constexpr uint64_t kSmallBodyBytes = 64 << 10;
constexpr std::string_view kTablePrefix = "/v1/tables/";
constexpr std::string_view kWriterParameters = "writer sequence first_tried_after";

struct Route {
  std::string_view method;
  std::string_view path;  // With * for a table's name.
  Task<HttpResponse> (*handler)(ApiCall&);
  std::string_view parameters;
  Duration timeout = 30s;
};

constexpr Route kRoutes[] = {
    {"GET", "/health", routes::health},
    {"GET", "/v1/nodes", routes::live_nodes},
    {"GET", "/v1/status", routes::status},
    {"GET", "/v1/node", routes::node_counters},
    {"POST", "/v1/drain", routes::drain},
    {"POST", "/v1/trust-disks", routes::trust_disks},
    {"GET", "/v1/tables", routes::list_tables},
    {"POST", "/v1/tables", routes::create_table},
    {"GET", "/v1/tables/*", routes::show_table},
    {"DELETE", "/v1/tables/*", routes::drop_table},
    {"POST", "/v1/tables/*/write", routes::write, kWriterParameters},
    {"POST", "/v1/tables/*/delete", routes::delete_keys, kWriterParameters},
    {"POST", "/v1/tables/*/presplit", routes::presplit, "bytes ranges"},
    {"POST", "/v1/tables/*/stage", routes::stage, "load page"},
    {"POST", "/v1/tables/*/commit", routes::commit, "load pages"},
    {"POST", "/v1/tables/*/abandon", routes::abandon, "load"},
    {"POST", "/v1/tables/*/get", routes::get, "snapshot"},
    {"POST", "/v1/tables/*/scan", routes::scan, "snapshot"},
    {"POST", "/v1/tables/*/jobs", routes::run_job, "snapshot start_timeout", 10min},
};

// Replaces the table's name in `path` with *, and returns it.
std::string take_table_name(std::string& path) {
  if (!path.starts_with(kTablePrefix)) return "";
  const size_t start = kTablePrefix.size();
  std::string name = path.substr(start, path.find('/', start) - start);
  path.replace(start, name.size(), "*");
  return name;
}

const Route* find_route(std::string_view method, std::string_view path) {
  const auto* route = std::ranges::find_if(
      kRoutes, [&](const Route& route) { return route.method == method && route.path == path; });
  return route == std::end(kRoutes) ? nullptr : route;
}

HttpResponse no_route(const HttpRequest& request, std::string_view path) {
  const bool path_exists = std::ranges::count(kRoutes, path, &Route::path) > 0;
  return error_response(
      Error(ErrorCode::kInvalidInput, "the API has no {} {}", request.method, request.target),
      path_exists ? 405 : 404);
}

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
                     const ServerSettings& settings)
    : context_{env, store, jobs, settings},
      authorization_("Bearer " + env.credentials().token()),
      request_memory_(settings.request_memory_bytes) {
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
  std::string path = request.target.substr(0, request.target.find('?'));
  if (path != "/health" || connection.body_size() > 0) require_token(request);
  std::string table_name = take_table_name(path);
  const Route* route = find_route(request.method, path);
  if (route == nullptr) co_return no_route(request, path);

  ApiCall call(context_, connection, std::move(request), std::move(table_name), route->parameters,
               route->timeout);
  std::optional<Semaphore::Permit> memory;
  if (connection.body_size() > kSmallBodyBytes) {
    memory = co_await until(call.deadline(), request_memory_.acquire(connection.body_size()));
    if (!memory) throw Error(ErrorCode::kUnavailable, "the node is busy with other large requests");
  }
  call.request.body = co_await connection.read_body();
  co_return co_await unless_closed(connection, route->handler(call));
}

void ApiServer::require_token(const HttpRequest& request) const {
  if (secrets_match(request.header("authorization"), authorization_)) return;
  throw Error(ErrorCode::kDenied,
              "the token is missing or wrong; send \"Authorization: Bearer \" and the line in the "
              "cluster's file named token");
}

}  // namespace chunkwise
