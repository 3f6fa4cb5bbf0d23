// One request to the client API, with the parts of the node that answer it. Bad input throws
// kInvalidInput. For the node's thread only.
#pragma once

#include "io/real/real_env.h"
#include "jobs/job_service.h"
#include "server/api/json.h"
#include "server/settings.h"

namespace chunkwise {

struct ApiContext {
  RealEnv& env;
  StoreNode& store;
  JobService& jobs;
  const ServerSettings& settings;
  bool joined = false;
  // For clients that name no writer. Reusing them keeps real writers in the log's memory.
  std::vector<BatchId> idle_writers;
};

class ApiCall {
 public:
  // `allowed` lists the query's parameters, besides timeout, between spaces.
  ApiCall(ApiContext& context, HttpConnection& connection, HttpRequest request,
          std::string table_name, std::string_view allowed, Duration default_timeout);

  std::optional<uint64_t> number(const std::string& parameter) const;
  uint64_t required_number(const std::string& parameter, uint64_t least) const;
  Time deadline() const { return started_ + timeout_; }
  JsonObject json_body(std::initializer_list<std::string_view> allowed) const;

  Task<TableInfo> find_table() const;
  // The table at the snapshot that the client asked for.
  Task<ReadPoint> open_table() const;

  // Runs `work`, which owns all that it uses, on another thread if `bytes` of input make it worth
  // the trip.
  template <class Work>
  Task<std::invoke_result_t<Work&>> compute(size_t bytes, Work work) const {
    constexpr size_t kLargestInline = 32 << 10;
    if (bytes <= kLargestInline) co_return work();
    co_return co_await context.env.offload(std::move(work));
  }

  ApiContext& context;
  HttpConnection& connection;
  HttpRequest request;
  const std::string table_name;

 private:
  std::map<std::string, std::string> parameters_;
  Time started_;
  Duration timeout_;
};

// An empty response with the headers that tell a client what it has read.
HttpResponse response_for(const ReadPoint& point, std::string_view content_type);

}  // namespace chunkwise
