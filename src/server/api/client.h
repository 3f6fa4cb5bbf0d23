// A blocking client of the HTTP API, for the command line and tools. It moves on to another node
// when one fails. For one thread.
#pragma once

#include "io/real/credentials.h"
#include "server/api/cluster_name.h"
#include "server/api/json.h"

namespace chunkwise {

class ApiClient {
 public:
  // A call keeps trying for as long as `patience`, unless no node has ever answered this client.
  ApiClient(std::vector<Address> nodes, ClientCredentials credentials, Duration patience = 30s);

  // These throw the error that the node answers with, or kUnavailable if none answers. A request
  // may be sent more than once.
  Json get(const std::string& target);
  Json post(const std::string& target, const Json& body);
  // Gives up on a node that sends nothing for as long as `silence`.
  HttpResponse send(std::string method, std::string target, Bytes body, std::string_view type,
                    std::optional<Duration> silence = std::nullopt);

  // These take effect once, however often they are sent, and may throw kOutcomeUnknown. Any other
  // error means that they never will. A write or delete gets this client's writer id.
  HttpResponse send_change(std::string method, std::string target, Bytes body,
                           std::string_view type, std::optional<Duration> silence = std::nullopt);
  Json change(std::string method, std::string target, const Json& body = nullptr);
  Json write(const std::string& path, Bytes body, std::string_view type);

  // So that a command keeps to one cluster, however many clients it has.
  void share_cluster(std::shared_ptr<KnownCluster> cluster) { cluster_ = std::move(cluster); }

  // The next call goes to another node. False once every node has had its turn.
  bool move_on();

  // For every later response. Each attempt starts with an empty body, and fails if `watch` throws.
  void watch_bodies(BodyWatcher watch) { watch_ = std::move(watch); }

  // For every later request.
  void add_header(const std::string& name, std::string value) { headers_[name] = std::move(value); }

  // What the first node says of its health, if it has joined the cluster. It asks only once.
  std::optional<Json> health();

 private:
  // The attempts of one call that were given up before their time.
  struct Doubts {
    size_t nodes_left = 0;
    // Only one is taken for lost: behind a proxy, another node may be the one that is asked.
    bool has_lost_one = false;
    bool ended_attempt = false;  // The latest.
  };

  HttpRequest make_request(std::string method, std::string target, Bytes body = {},
                           std::string_view type = kJsonType) const;
  // After a failure, the next call goes to the next node.
  Result<HttpResponse> try_once(const HttpRequest& request, Duration silence);
  std::string find_cluster();
  bool knows_cluster() const { return has_taken_token_ || !cluster_->name().empty(); }
  Task<HttpResponse> exchange(const HttpRequest& request, Duration silence);
  // Comes first on each connection, so that no other cluster's node is sent `request`.
  Task<> greet(const HttpRequest& request);
  // Throws kStale if it comes from another cluster than its own.
  void recognise(const HttpRequest& request, const HttpResponse& response);
  // Throws if the node is silent, or cannot reach the commit log.
  Task<bool> node_has(size_t node, std::string attempt);
  Task<HttpResponse> throw_if_in_vain(std::string label);
  HttpResponse persist(HttpRequest request, Duration silence, bool is_change);
  uint64_t latest_snapshot();

  std::vector<Address> nodes_;
  ClientCredentials credentials_;
  Duration patience_;
  BodyWatcher watch_;
  decltype(HttpRequest::headers) headers_;
  uint64_t writer_ = secure_random_number() | 1;
  uint64_t sequence_ = 0;
  size_t current_ = 0;
  size_t moves_ = 0;
  std::shared_ptr<KnownCluster> cluster_ = std::make_shared<KnownCluster>();
  bool has_taken_token_ = false;  // Release 0.5 gives no name, and a proxy may drop it.
  bool has_been_answered_ = false;
  bool is_settled_ = false;  // The last refusal holds for the earlier attempts too.
  bool is_final_ = false;    // And for all later ones.
  Doubts doubts_;
  Time heard_at_;
  SteadyScheduler scheduler_;
  Reactor reactor_;
  std::optional<HttpConnection> connection_;
};

}  // namespace chunkwise
