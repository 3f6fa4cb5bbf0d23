#include "server/api/http.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "io/combine.h"

namespace chunkwise {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxHeadBytes = 32 << 10;
constexpr Duration kIdleLimit = 1h;
constexpr Duration kHeadLimit = 10s;
constexpr Duration kSilenceLimit = 30s;
constexpr uint64_t kStepBytes = 128 << 10;
constexpr std::string_view kLastChunk = "0\r\n\r\n";

void copy_headers(const http::fields& fields, HttpMessage& message) {
  for (const auto& field : fields) {
    message.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
  }
}

Bytes format_head(Bytes first_line, const HttpMessage& message, std::string_view framing) {
  Bytes head = std::move(first_line);
  for (const auto& [name, value] : message.headers) {
    fmt::format_to(std::back_inserter(head), "\r\n{}: {}", name, value);
  }
  return head.append("\r\n").append(framing).append("\r\n\r\n");
}

Bytes length_header(uint64_t bytes) {
  return fmt::format("content-length: {}", bytes);
}

Bytes status_line(unsigned status) {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  return fmt::format("HTTP/1.1 {} {}", status, reason);
}

Rope format_chunk(const Rope& part) {
  if (part.empty()) return {};
  Rope chunk(fmt::format("{:x}\r\n", part.size()));
  chunk.append(part);
  chunk.append("\r\n");
  return chunk;
}

Time now() {
  return Scheduler::current().now();
}

Error malformed(const boost::system::error_code& code) {
  if (code == http::error::body_limit) {
    return {ErrorCode::kInvalidInput,
            "the request is over the limit of {} MiB; send smaller batches, or use load",
            kMaxRequestBytes >> 20};
  }
  return {ErrorCode::kInvalidInput, "the message is not valid HTTP: {}", code.message()};
}

}  // namespace

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const char c : text) {
    const bool plain = absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.';
    encoded += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<uint8_t>(c));
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    const bool escaped = text[i] == '%' && i + 2 < text.size() &&
                         absl::ascii_isxdigit(text[i + 1]) && absl::ascii_isxdigit(text[i + 2]);
    decoded += escaped ? absl::HexStringToBytes({&text[i + 1], 2}).front() : text[i];
    if (escaped) i += 2;
  }
  return decoded;
}

std::string_view HttpMessage::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

struct HttpConnection::Incoming {
  http::request_parser<http::string_body> parser;
  bool continued = false;
  bool response_begun = false;

  bool takes_chunks() const { return parser.get().version() >= 11; }
  bool takes_body() const { return parser.get().method() != http::verb::head; }
};

HttpConnection::HttpConnection(Stream stream)
    : stream_(std::move(stream)), incoming_(std::make_unique<Incoming>()) {}

HttpConnection::~HttpConnection() = default;

// `done` is asked whenever the parser has got further.
template <class Parser, class Done>
Task<> HttpConnection::feed(Parser& parser, Duration silence, Done done) {
  parser.header_limit(kMaxHeadBytes);
  size_t parsed = 0;
  const absl::Cleanup drop_parsed = [&] { unparsed_.erase(0, parsed); };
  for (bool starved = false; !done();) {
    if (starved || parsed == unparsed_.size()) {
      unparsed_.erase(0, std::exchange(parsed, 0));
      if (unparsed_.size() > kMaxHeadBytes) throw malformed(http::error::header_limit);
      const std::string_view input = co_await with_timeout(silence, stream_.peek());
      unparsed_ += input;
      stream_.consume(input.size());
    }
    boost::system::error_code code;
    parsed += parser.put(boost::asio::buffer(unparsed_) + parsed, code);
    starved = code == http::error::need_more;
    if (code && !starved) throw malformed(code);
  }
}

Task<HttpRequest> HttpConnection::read_head() {
  incoming_ = std::make_unique<Incoming>();
  auto& parser = incoming_->parser;
  parser.body_limit(kMaxAttachedRequestBytes);
  reading_since_ = now();
  const absl::Cleanup stop_reading = [this] { reading_since_.reset(); };
  co_await feed(parser, kIdleLimit, [&] { return parser.got_some(); });
  reading_since_ = now();
  const auto is_whole = [&] { return parser.is_header_done(); };
  if (!is_whole() && !co_await within(kHeadLimit, feed(parser, kIdleLimit, is_whole))) {
    throw Error(ErrorCode::kUnavailable, "the request's head did not arrive within {} s",
                to_seconds(kHeadLimit));
  }
  const auto& head = incoming_->parser.get();
  HttpRequest request{{}, head.method_string(), head.target()};
  copy_headers(head, request);
  if (parser.chunked() || request.header("content-type") != kAttachedJobType ||
      request.target.find("/jobs") == std::string::npos) {
    parser.body_limit(kMaxRequestBytes);
    if (body_size() > kMaxRequestBytes) throw malformed(http::error::body_limit);
  }
  co_return request;
}

bool HttpConnection::request_begun() const {
  return incoming_->parser.got_some();
}

uint64_t HttpConnection::body_size() const {
  if (incoming_->parser.is_done()) return 0;
  return incoming_->parser.content_length().value_or(kMaxRequestBytes);
}

Task<std::optional<Bytes>> HttpConnection::read_body(uint64_t enough) {
  auto& parser = incoming_->parser;
  if (!std::exchange(incoming_->continued, true) &&
      boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    co_await send(Rope(status_line(100) + "\r\n\r\n"));
  }
  Bytes& body = parser.get().body();
  // Otherwise a body in chunks would be moved each time that it doubles.
  if (parser.chunked()) body.reserve(enough + 2 * kStepBytes);
  const absl::Cleanup stop_reading = [this] { reading_since_.reset(); };
  while (!parser.is_done() && body.size() < enough) {
    reading_since_ = now();
    const uint64_t step_end = std::min(enough, body.size() + kStepBytes);
    Result<> fed = co_await attempt(
        feed(parser, kSilenceLimit, [&] { return parser.is_done() || body.size() >= step_end; }));
    if (!fed && fed.error().code() == ErrorCode::kTimeout) {
      throw Error(ErrorCode::kUnavailable, "no more of the request's body arrived for {:.0f} s",
                  to_seconds(kSilenceLimit));
    }
    fed.take();
  }
  if (!parser.is_done()) co_return std::nullopt;
  co_return std::move(body);
}

Task<Bytes> HttpConnection::skim_body(size_t ends) {
  while (true) {
    std::optional<Bytes> whole = co_await read_body(2 * ends + 1);
    Bytes& body = whole ? *whole : incoming_->parser.get().body();
    if (body.size() > 2 * ends) body.erase(ends, body.size() - 2 * ends);
    if (whole) co_return std::move(*whole);
  }
}

std::optional<Time> HttpConnection::awaited_since() const {
  return sending_since_ ? sending_since_ : reading_since_;
}

Task<> HttpConnection::send(const Rope& bytes) {
  unsent_.append(bytes);
  if (sender_.empty()) sender_.spawn(send_forever());
  sending_changed_.wake_all();
  return as_task([this]() -> Task<> {
    while (!send_failure_ && (sending_since_ || !unsent_.empty())) {
      co_await sending_changed_.wait();
    }
    if (send_failure_) throw Error(*send_failure_);
  });
}

Task<> HttpConnection::send_forever() {
  while (true) {
    while (send_failure_ || unsent_.empty()) {
      co_await sending_changed_.wait();
    }
    sending_since_ = now();
    const Result<> sent = co_await attempt(
        with_timeout(kSilenceLimit, stream_.write(unsent_.take_front(kStepBytes))));
    sending_time_ += now() - *std::exchange(sending_since_, std::nullopt);
    if (!sent) {
      send_failure_ =
          Error(ErrorCode::kUnreachable, "the client stopped reading: {}", sent.error().what());
    }
    if (send_failure_ || unsent_.empty()) sending_changed_.wake_all();
  }
}

bool HttpConnection::reusable() const {
  return incoming_->parser.is_done() && incoming_->parser.keep_alive() && incoming_->takes_chunks();
}

Task<> HttpConnection::begin_response(const HttpResponse& head) {
  if (!takes_parts()) co_return;
  incoming_->response_begun = true;
  co_await send(Rope(format_head(status_line(head.status), head, "transfer-encoding: chunked")));
}

bool HttpConnection::takes_parts() const {
  return incoming_->takes_chunks() && incoming_->takes_body();
}

Task<> HttpConnection::send_part(Rope part) {
  if (incoming_->response_begun) co_await send(format_chunk(std::exchange(part, {})));
}

Task<> HttpConnection::respond(HttpResponse response) {
  if (incoming_->response_begun && response.status != 200) {
    // What has been sent must not pass for a whole answer.
    throw Error(ErrorCode::kUnreachable, "the response failed after it had begun");
  }
  Rope body(std::move(response.body));
  body.append(response.long_body);
  if (incoming_->response_begun) {
    Rope end = format_chunk(body);
    end.append(Bytes(kLastChunk));
    return send(end);
  }
  if (!reusable()) response.headers["connection"] = "close";
  Rope whole(format_head(status_line(response.status), response, length_header(body.size())));
  if (incoming_->takes_body()) whole.append(body);
  return send(whole);
}

Task<> HttpConnection::closed() {
  if (!co_await attempt(stream_.peek())) co_return;
  // The client has sent its next request already, which hides any end of the stream behind it.
  WaitList never;
  co_await never.wait();
}

Task<> HttpConnection::discard_input() {
  if (incoming_->parser.is_done()) co_return;
  reading_since_ = now();
  while (Result<std::string_view> input = co_await attempt(stream_.peek())) {
    stream_.consume(input->size());
  }
}

Task<HttpResponse> HttpConnection::exchange(const HttpRequest& request, Duration silence,
                                            BodyWatcher watch) {
  const Bytes head = format_head(fmt::format("{} {} HTTP/1.1", request.method, request.target),
                                 request, length_header(request.body.size()));
  // In steps, so that a slow link is not taken for a silent node.
  const Bytes whole = head + request.body;
  for (size_t sent = 0; sent < whole.size(); sent += kStepBytes) {
    co_await with_timeout(std::max(silence, kSilenceLimit),
                          stream_.write(whole.substr(sent, kStepBytes)));
  }
  http::response_parser<http::string_body> parser;
  parser.body_limit(UINT64_MAX);
  co_await feed(parser, silence, [&] {
    if (watch) watch(parser.get().body());
    return parser.is_done();
  });
  HttpResponse response{{{}, std::move(parser.get().body())}, parser.get().result_int()};
  copy_headers(parser.get(), response);
  co_return response;
}

}  // namespace chunkwise
