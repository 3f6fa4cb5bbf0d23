#include "server/api/client.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "io/combine.h"

namespace chunkwise {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kRetryDelay = 20ms;
// A node answers by itself within the API's default timeout, so longer means that it has stalled.
constexpr Duration kDefaultSilence = 35s;
// After this much silence, a node is asked on another connection how it is.
constexpr Duration kCheckInterval = 2s;
constexpr const char* kAttemptHeader = "chunkwise-attempt";

Error error_in(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  if (body.contains("error")) return error_from_json(body["error"]);
  return {ErrorCode::kInternal, "the node answered with status {}", response.status};
}

}  // namespace

ApiClient::ApiClient(std::vector<Address> nodes, ClientCredentials credentials, Duration patience)
    : nodes_(std::move(nodes)), credentials_(std::move(credentials)), patience_(patience) {
  CW_CHECK(!nodes_.empty());
  for (const Address& node : nodes_) {
    HostAndPort::parse(node);
  }
}

Json ApiClient::get(const std::string& target) {
  return Json::parse(send("GET", target, "", kJsonType).body);
}

Json ApiClient::post(const std::string& target, const Json& body) {
  return Json::parse(send("POST", target, to_text(body), kJsonType).body);
}

HttpResponse ApiClient::send(std::string method, std::string target, Bytes body,
                             std::string_view type, std::optional<Duration> silence) {
  return persist(make_request(std::move(method), std::move(target), std::move(body), type),
                 silence.value_or(kDefaultSilence), /*is_change=*/false);
}

HttpResponse ApiClient::send_change(std::string method, std::string target, Bytes body,
                                    std::string_view type, std::optional<Duration> silence) {
  HttpRequest request = make_request(std::move(method), std::move(target), std::move(body), type);
  for (const Time deadline = scheduler_.now() + patience_; true;) {
    request.headers["chunkwise-began"] = fmt::to_string(latest_snapshot());
    auto response = capture(
        [&] { return persist(request, silence.value_or(kDefaultSilence), /*is_change=*/true); });
    const bool was_overtaken = !response && is_settled_ && !is_final_ &&
                               response.error().code() == ErrorCode::kUnavailable;
    if (!was_overtaken || scheduler_.now() > deadline) return response.take();
  }
}

Json ApiClient::change(std::string method, std::string target, const Json& body) {
  const Bytes text = body.is_null() ? "" : to_text(body);
  return Json::parse(send_change(std::move(method), std::move(target), text, kJsonType).body);
}

Json ApiClient::write(const std::string& path, Bytes body, std::string_view type) {
  const std::string target = fmt::format("{}{}writer={}&sequence={}&first_tried_after={}", path,
                                         path.find('?') == std::string::npos ? '?' : '&', writer_,
                                         ++sequence_, latest_snapshot());
  HttpRequest request = make_request("POST", target, std::move(body), type);
  return Json::parse(persist(std::move(request), kDefaultSilence, /*is_change=*/true).body);
}

uint64_t ApiClient::latest_snapshot() {
  const BodyWatcher watch = std::exchange(watch_, {});
  const absl::Cleanup restore = [&] { watch_ = watch; };
  return get("/v1/snapshot").at("snapshot");
}

bool ApiClient::move_on() {
  connection_.reset();
  current_ = (current_ + 1) % nodes_.size();
  return ++moves_ < nodes_.size();
}

std::optional<Json> ApiClient::health() {
  Result<HttpResponse> response = try_once(make_request("GET", "/health"), kConnectTimeout);
  if (!response) return std::nullopt;
  return std::make_optional(parse_json(response->body));
}

HttpRequest ApiClient::make_request(std::string method, std::string target, Bytes body,
                                    std::string_view type) const {
  auto headers = headers_;
  headers.insert({{"host", "chunkwise"},
                  {"authorization",
                   "Bearer " + (credentials_.renew ? credentials_.renew() : credentials_.token)},
                  {"content-type", std::string(type)}});
  return {{std::move(headers), std::move(body)}, std::move(method), std::move(target)};
}

Result<HttpResponse> ApiClient::try_once(const HttpRequest& request, Duration silence) {
  std::optional<Result<HttpResponse>> result;
  reactor_.run(scheduler_, as_task([&]() -> Task<> {
                 result.emplace(co_await attempt(exchange(request, silence)));
               }));
  if (!result->ok()) connection_.reset();
  return std::move(*result);
}

Task<> ApiClient::greet(const HttpRequest& request) {
  // At first, only the token can tell the cluster.
  const bool tries_token = !knows_cluster() && request.method != "GET";
  const HttpRequest greeting = make_request("GET", tries_token ? "/v1/node?timeout=2" : "/health");
  const Address& node = nodes_[current_];
  HttpResponse response;
  try {
    connection_.emplace(
        co_await with_timeout(kConnectTimeout, Stream::connect(reactor_, node, credentials_.tls)));
    // A paused node accepts connections too.
    response = co_await connection_->exchange(greeting, kConnectTimeout);
  } catch (const Error& error) {
    throw Error(ErrorCode::kStale, "{}: {}", node, error.what());
  }
  recognise(greeting, response);
  has_been_answered_ = true;
  if (response.status == 401 && tries_token) throw error_in(response);
}

void ApiClient::recognise(const HttpRequest& request, const HttpResponse& response) {
  const std::string_view named = cluster_named_in(response);
  if ((response.status == 200 || response.status == 403) && request.target.starts_with("/v1/")) {
    has_taken_token_ = true;
    cluster_->learn(named);
  }
  // Release 0.5 gives no name.
  if (!may_be_one_cluster(cluster_->name(), named) ||
      (!cluster_->name().empty() && named.empty() && response.status == 401)) {
    throw Error(ErrorCode::kStale, "{} is a node of another cluster", nodes_[current_]);
  }
}

std::string ApiClient::find_cluster() {
  const auto get = [this](Address node, std::string target) -> Task<HttpResponse> {
    HttpConnection connection(
        co_await with_timeout(kConnectTimeout, Stream::connect(reactor_, node, credentials_.tls)));
    co_return co_await connection.exchange(make_request("GET", std::move(target)), kConnectTimeout);
  };
  std::optional<Result<std::string>> name;
  reactor_.run(scheduler_, as_task([&]() -> Task<> {
                 name.emplace(co_await attempt(find_cluster_at(nodes_, get)));
               }));
  return name->take();
}

Task<HttpResponse> ApiClient::exchange(const HttpRequest& request, Duration silence) {
  is_settled_ = false;
  if (!connection_ || (!knows_cluster() && request.method != "GET")) co_await greet(request);
  Completions<HttpResponse> race;
  race.add(connection_->exchange(request, silence, [this](std::string_view body) {
    heard_at_ = scheduler_.now();
    if (watch_) watch_(body);
  }));
  race.add(throw_if_in_vain(std::string(request.header(kAttemptHeader))));
  HttpResponse response = (co_await race.next()).result.take();
  recognise(request, response);
  is_settled_ = response.headers.contains("chunkwise-settled");
  is_final_ = response.headers.contains("chunkwise-final");
  if (response.status != 200) throw error_in(response);
  co_return response;
}

Task<bool> ApiClient::node_has(size_t node, std::string attempt) {
  HttpConnection connection(co_await with_timeout(
      kConnectTimeout, Stream::connect(reactor_, nodes_[node], credentials_.tls)));
  const HttpRequest request = make_request("GET", fmt::format("/v1/snapshot?timeout={}&attempt={}",
                                                              to_seconds(kCheckInterval), attempt));
  const HttpResponse response = co_await connection.exchange(request, kConnectTimeout);
  recognise(request, response);
  if (response.status == 200) co_return Json::parse(response.body).at("has_attempt");
  if (error_in(response).code() == ErrorCode::kUnavailable) throw error_in(response);
  co_return true;
}

// A request may rightly take long, so only its node can tell that it is not worth waiting for.
Task<HttpResponse> ApiClient::throw_if_in_vain(std::string label) {
  size_t others_asked = 0;
  for (bool was_missing = false; true;) {
    const Time before = scheduler_.now();
    co_await Scheduler::Sleep(scheduler_, before + kCheckInterval);
    if (heard_at_ > before) continue;
    Result<bool> has = co_await attempt(node_has(current_, label));
    const bool is_missing = heard_at_ <= before && has && !*has;
    // Once may be a reply that is on its way.
    const bool is_lost = std::exchange(was_missing, is_missing) && is_missing;
    if (is_lost && !std::exchange(doubts_.has_lost_one, true)) {
      doubts_.ended_attempt = true;
      throw Error(ErrorCode::kTimeout, "a request to {}, or its reply, was lost", nodes_[current_]);
    }
    if (has || heard_at_ > before || nodes_.size() == 1) continue;
    // The last node gets all the time unless another is well: some requests need no commit log.
    if (doubts_.nodes_left + 1 >= nodes_.size()) {
      const size_t other = (current_ + 1 + others_asked++ % (nodes_.size() - 1)) % nodes_.size();
      if (!co_await attempt(node_has(other, label)) || heard_at_ > before) continue;
    }
    ++doubts_.nodes_left;
    doubts_.ended_attempt = true;
    throw Error(ErrorCode::kTimeout, "{}: {}", nodes_[current_], has.error().what());
  }
}

HttpResponse ApiClient::persist(HttpRequest request, Duration silence, bool is_change) {
  if (nodes_.size() > 1) cluster_->learn_once([this] { return find_cluster(); });
  Time deadline = scheduler_.now() + patience_;
  size_t silent_nodes = 0;
  size_t unanswered_attempts = 0;
  bool maybe_applied = false;
  const uint64_t call = secure_random_number() | 1;
  uint64_t attempts = 0;
  std::optional<Error> denial;
  doubts_ = {};
  for (size_t unreached_in_a_row = 0;; current_ = (current_ + 1) % nodes_.size()) {
    request.headers[kAttemptHeader] = fmt::format("{}.{}", call, attempts++);
    if (std::string name = cluster_->name(); !name.empty())
      request.headers[kClusterHeader] = std::move(name);
    doubts_.ended_attempt = false;
    const Time sent = heard_at_ = scheduler_.now();
    Result<HttpResponse> response = try_once(request, silence);
    if (response) return response.take();

    const Error error = response.error();
    const ErrorCode code = error.code();
    const bool unanswered = code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable ||
                            code == ErrorCode::kOutcomeUnknown;
    // Until one has taken the token, a node that does not may be of another cluster.
    const bool is_denied = code == ErrorCode::kDenied && !knows_cluster();
    if (is_denied) denial = error;
    if (denial && !knows_cluster() && attempts >= nodes_.size()) throw Error(*denial);
    const bool unreached = code == ErrorCode::kStale || is_denied;
    if (is_settled_) return response.take();
    if (!unanswered && !unreached && code != ErrorCode::kUnavailable) {
      // A proxy's own error counts as internal, and may come after the node has acted.
      if (!is_change || (!maybe_applied && code != ErrorCode::kInternal)) return response.take();
      throw Error(ErrorCode::kOutcomeUnknown, "the change may or may not have been made: {}",
                  error.what());
    }
    maybe_applied |= unanswered;
    // Time that went to a node which then failed is not held against the others.
    if (unanswered && ++unanswered_attempts <= nodes_.size()) {
      const bool is_excused = !doubts_.ended_attempt && ++silent_nodes < nodes_.size();
      deadline += (is_excused ? scheduler_.now() : heard_at_) - sent;
    }

    unreached_in_a_row = unreached ? unreached_in_a_row + 1 : 0;
    const bool all_down = unreached_in_a_row >= nodes_.size();
    if ((all_down && !has_been_answered_) || scheduler_.now() > deadline) {
      throw Error(is_change && maybe_applied ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                  "{}{}", all_down ? "no node answers; is the cluster up? " : "", error.what());
    }
    if (!unreached || all_down) std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace chunkwise
