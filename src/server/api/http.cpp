#include "server/api/http.h"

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
constexpr Duration kBodySilenceLimit = 30s;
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

Bytes format_whole(Bytes first_line, const HttpMessage& message) {
  return format_head(std::move(first_line), message,
                     fmt::format("content-length: {}", message.body.size())) +
         message.body;
}

Bytes status_line(unsigned status) {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  return fmt::format("HTTP/1.1 {} {}", status, reason);
}

Bytes format_chunk(std::string_view part) {
  return part.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", part.size(), part);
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
  bool response_begun = false;

  bool takes_chunks() const { return parser.get().version() >= 11; }
};

HttpConnection::HttpConnection(Stream stream) : stream_(std::move(stream)) {}

HttpConnection::~HttpConnection() = default;

template <class Parser>
Task<> HttpConnection::feed(Parser& parser, bool head_only, Duration silence,
                            const std::function<void()>& on_input) {
  parser.header_limit(kMaxHeadBytes);
  bool starved = false;
  while (!(head_only ? parser.is_header_done() : parser.is_done())) {
    if (starved || unparsed_.empty()) {
      if (unparsed_.size() > kMaxHeadBytes) throw malformed(http::error::header_limit);
      const std::string_view input = co_await with_timeout(silence, stream_.peek());
      unparsed_ += input;
      stream_.consume(input.size());
    }
    boost::system::error_code code;
    unparsed_.erase(0, parser.put(boost::asio::buffer(unparsed_), code));
    starved = code == http::error::need_more;
    if (code && !starved) throw malformed(code);
    if (on_input) on_input();
  }
}

Task<HttpRequest> HttpConnection::read_head() {
  incoming_ = std::make_unique<Incoming>();
  incoming_->parser.body_limit(kMaxRequestBytes);
  co_await feed(incoming_->parser, true, kIdleLimit);
  const auto& head = incoming_->parser.get();
  HttpRequest request{{}, head.method_string(), head.target()};
  copy_headers(head, request);
  co_return request;
}

bool HttpConnection::request_begun() const {
  return incoming_->parser.got_some();
}

uint64_t HttpConnection::body_size() const {
  if (incoming_->parser.is_done()) return 0;
  return incoming_->parser.content_length().value_or(kMaxRequestBytes);
}

Task<Bytes> HttpConnection::read_body() {
  if (boost::beast::iequals(incoming_->parser.get()[http::field::expect], "100-continue")) {
    co_await stream_.write(status_line(100) + "\r\n\r\n");
  }
  co_await feed(incoming_->parser, false, kBodySilenceLimit);
  co_return std::move(incoming_->parser.get().body());
}

bool HttpConnection::reusable() const {
  return incoming_->parser.is_done() && incoming_->parser.keep_alive() && incoming_->takes_chunks();
}

Task<> HttpConnection::begin_response(const HttpResponse& head) {
  if (!incoming_->takes_chunks()) co_return;
  incoming_->response_begun = true;
  co_await stream_.write(format_head(status_line(head.status), head, "transfer-encoding: chunked"));
}

bool HttpConnection::takes_parts() const {
  return incoming_->takes_chunks();
}

Task<> HttpConnection::send_part(std::string_view part) {
  if (incoming_->response_begun) co_await stream_.write(format_chunk(part));
}

Task<> HttpConnection::respond(HttpResponse response) {
  if (incoming_->response_begun && response.status != 200) {
    // What has been sent must not pass for a whole answer.
    throw Error(ErrorCode::kUnreachable, "the response failed after it had begun");
  }
  if (incoming_->response_begun) return stream_.write(format_chunk(response.body) += kLastChunk);
  if (!reusable()) response.headers["connection"] = "close";
  return stream_.write(format_whole(status_line(response.status), response));
}

Task<> HttpConnection::closed() {
  if (!co_await attempt(stream_.peek())) co_return;
  // The client has sent its next request already, which hides any end of the stream behind it.
  WaitList never;
  co_await never.wait();
}

Task<> HttpConnection::discard_input() {
  if (incoming_->parser.is_done()) co_return;
  while (Result<std::string_view> input = co_await attempt(stream_.peek())) {
    stream_.consume(input->size());
  }
}

Task<HttpResponse> HttpConnection::exchange(const HttpRequest& request, Duration silence,
                                            BodyWatcher watch) {
  co_await with_timeout(
      std::max(silence, kBodySilenceLimit),
      stream_.write(
          format_whole(fmt::format("{} {} HTTP/1.1", request.method, request.target), request)));
  http::response_parser<http::string_body> parser;
  parser.body_limit(UINT64_MAX);
  if (watch) watch("");
  co_await feed(parser, false, silence, [&] {
    if (watch) watch(parser.get().body());
  });
  HttpResponse response{{{}, std::move(parser.get().body())}, parser.get().result_int()};
  copy_headers(parser.get(), response);
  co_return response;
}

}  // namespace chunkwise
