// Serves the client API: checks each request's token, routes it, and turns errors into responses.
// For the node's thread only.
#pragma once

#include "server/routes/route_table.h"

namespace chunkwise {

class ApiServer {
 public:
  ApiServer(RealEnv& env, StoreNode& store, JobService& jobs, const ServerSettings& settings,
            const std::filesystem::path& folder);

  Task<> hand_over_jobs() { return context_.backups.hand_over(); }
  Task<> flush_audit();
  bool may_read(const std::string& user, TableId table) const {
    return context_.access.right_on(user, table) >= Right::kRead;
  }

 private:
  Task<> serve_connection(Stream stream);
  Task<> serve_requests(HttpConnection& connection, ClientPool::Client& client);
  Task<HttpResponse> answer_next(HttpConnection& connection, ClientPool::Client& client);
  Task<> receive(const ApiRoute& route, ApiCall& call);

  ApiContext context_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
