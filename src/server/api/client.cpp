#include "server/api/client.h"

#include <thread>

#include "io/combine.h"

namespace chunkwise {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kRetryDelay = 20ms;
// A node answers by itself within the API's default timeout, so longer means that it has stalled.
constexpr Duration kDefaultSilence = 35s;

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
  HttpRequest request = make_request(std::move(method), std::move(target));
  request.headers["content-type"] = type;
  request.body = std::move(body);
  return persist(std::move(request), silence.value_or(kDefaultSilence), std::nullopt);
}

Json ApiClient::write(const std::string& path, Bytes body, std::string_view type) {
  HttpRequest request =
      make_request("POST", fmt::format("{}?writer={}&sequence={}", path, writer_, ++sequence_));
  request.headers["content-type"] = type;
  request.body = std::move(body);
  return Json::parse(persist(std::move(request), kDefaultSilence, "&first_tried_after=0").body);
}

Json ApiClient::commit(const std::string& target) {
  return Json::parse(persist(make_request("POST", target), kDefaultSilence, "").body);
}

bool ApiClient::is_healthy() {
  Result<HttpResponse> response = try_once(make_request("GET", "/health"), kConnectTimeout);
  return response.ok();
}

HttpRequest ApiClient::make_request(std::string method, std::string target) const {
  return {{{{"host", "chunkwise"}, {"authorization", "Bearer " + credentials_.token}}},
          std::move(method),
          std::move(target)};
}

Result<HttpResponse> ApiClient::try_once(const HttpRequest& request, Duration silence) {
  std::optional<Result<HttpResponse>> result;
  reactor_.run(scheduler_, as_task([&]() -> Task<> {
                 result.emplace(co_await attempt(exchange(request, silence)));
               }));
  if (!result->ok()) connection_.reset();
  return std::move(*result);
}

Task<HttpResponse> ApiClient::exchange(const HttpRequest& request, Duration silence) {
  const Address& node = nodes_[current_];
  try {
    if (!connection_) {
      connection_.emplace(co_await with_timeout(kConnectTimeout,
                                                Stream::connect(reactor_, node, credentials_.tls)));
      // A paused node accepts connections too.
      co_await connection_->exchange(make_request("GET", "/health"), kConnectTimeout);
    }
  } catch (const Error& error) {
    throw Error(ErrorCode::kStale, "{}: {}", node, error.what());
  }
  HttpResponse response = co_await connection_->exchange(request, silence, watch_);
  if (response.status != 200) throw error_in(response);
  co_return response;
}

HttpResponse ApiClient::persist(HttpRequest request, Duration silence,
                                std::optional<std::string_view> retry_suffix) {
  const Time deadline = scheduler_.now() + patience_;
  const bool is_write = retry_suffix.has_value();
  bool maybe_applied = false;
  const uint64_t call = secure_random_number() | 1;
  uint64_t attempts = 0;
  for (size_t unreached_in_a_row = 0;; current_ = (current_ + 1) % nodes_.size()) {
    request.headers["chunkwise-attempt"] = fmt::format("{}.{}", call, attempts++);
    Result<HttpResponse> response = try_once(request, silence);
    if (response) return response.take();

    const Error error = response.error();
    const ErrorCode code = error.code();
    const bool unanswered = code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable ||
                            code == ErrorCode::kOutcomeUnknown;
    const bool unreached = code == ErrorCode::kStale;
    if (!unanswered && !unreached && code != ErrorCode::kUnavailable) return response.take();
    if (unanswered && !std::exchange(maybe_applied, true))
      request.target += retry_suffix.value_or("");

    unreached_in_a_row = unreached ? unreached_in_a_row + 1 : 0;
    const bool all_down = unreached_in_a_row == nodes_.size();
    if (all_down || scheduler_.now() > deadline) {
      throw Error(is_write && maybe_applied ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
                  "{}{}", all_down ? "no node answers; is the cluster up? " : "", error.what());
    }
    if (!unreached) std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace chunkwise
