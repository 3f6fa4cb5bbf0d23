// Serves the client API: checks each request's token, routes it, and turns errors into responses.
// For the node's thread only.
#pragma once

#include "server/routes/route_table.h"

namespace chunkwise {

class ApiServer {
 public:
  ApiServer(RealEnv& env, StoreNode& store, JobService& jobs, const ServerSettings& settings,
            const std::filesystem::path& folder);

  Task<> flush_audit() { return context_.audit.flush(); }

 private:
  Task<> serve_connection(Stream stream);
  Task<> serve_requests(HttpConnection& connection);
  Task<HttpResponse> answer_next(HttpConnection& connection);
  Task<HttpResponse> answer(const ApiRoute& route, ApiCall& call);
  void record(const ApiRoute& route, const ApiCall& call, const HttpResponse& response);

  ApiContext context_;
  Semaphore request_memory_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
