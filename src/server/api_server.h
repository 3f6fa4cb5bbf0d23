// Serves the client API: checks each request's token, routes it, and turns errors into responses.
// For the node's thread only.
#pragma once

#include "server/api_call.h"

namespace chunkwise {

class ApiServer {
 public:
  ApiServer(RealEnv& env, StoreNode& store, JobService& jobs, const ServerSettings& settings);

 private:
  Task<> serve_connection(Stream stream);
  Task<> serve_requests(HttpConnection& connection);
  Task<HttpResponse> answer_next(HttpConnection& connection);
  void require_token(const HttpRequest& request) const;

  ApiContext context_;
  std::string authorization_;
  Semaphore request_memory_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
