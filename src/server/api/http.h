// HTTP/1.1 on one stream, for either side. A stream that fails throws kUnreachable, and a malformed
// message kInvalidInput. Long messages move in steps of 128 KiB, for each of which the other side
// has a limited time. For the reactor's thread only.
#pragma once

#include <functional>
#include <map>

#include "io/real/stream.h"
#include "io/sync.h"
#include "io/task_group.h"
#include "server/api/rope.h"

namespace chunkwise {

inline constexpr uint64_t kMaxRequestBytes = uint64_t{160} << 20;
inline constexpr uint64_t kMaxAttachedRequestBytes = uint64_t{512}
                                                     << 20;  // A job's, with its type.
inline constexpr std::string_view kAttachedJobType = "application/x-chunkwise-job";
inline constexpr std::string_view kJsonType = "application/json";

std::string percent_encode(std::string_view text);
std::string percent_decode(std::string_view text);

// Is shown a response's body so far, each time that it grows.
using BodyWatcher = std::function<void(std::string_view)>;

struct HttpMessage {
  std::map<std::string, std::string> headers;  // Names are in lower case.
  Bytes body;

  // Empty if it is absent.
  std::string_view header(const std::string& name) const;
};

struct HttpRequest : HttpMessage {
  std::string method;
  std::string target;
};

struct HttpResponse : HttpMessage {
  unsigned status = 200;
  Rope long_body;              // A server sends it after `body`.
  std::shared_ptr<void> kept;  // Until it has been sent.

  uint64_t size() const { return body.size() + long_body.size(); }
};

class HttpConnection {
 public:
  explicit HttpConnection(Stream stream);
  ~HttpConnection();

  const Stream& stream() const { return stream_; }

  // The server's side. A body is read apart from its head, so that it can be refused unread.
  Task<HttpRequest> read_head();
  // Whether read_head has received anything.
  bool request_begun() const;
  // What the head announced; the limit if it does not say.
  uint64_t body_size() const;
  // Reads on until the body is whole, and then gives it, or until it has `enough` bytes.
  Task<std::optional<Bytes>> read_body(uint64_t enough);
  // Reads all that is left, and gives the body without what lies between its first and last `ends`.
  Task<Bytes> skim_body(size_t ends);
  // Whether another request may follow this one.
  bool reusable() const;
  // Sends the status and headers ahead of a body whose length is not known yet.
  Task<> begin_response(const HttpResponse& head);
  // If not, the next does nothing.
  bool takes_parts() const;
  Task<> send_part(Rope part);
  // After begin_response, only the body counts.
  Task<> respond(HttpResponse response);
  // Ends when the other side has closed the connection.
  Task<> closed();
  // Reads and drops what is still coming: closing with input unread could destroy our response.
  Task<> discard_input();
  // Since when it has been waiting for the client's next request, or next step. None if it is the
  // server's turn.
  std::optional<Time> awaited_since() const;
  // How long the client has taken over all the steps that have been sent to it.
  Duration sending_time() const { return sending_time_; }

  // The client's side. Throws kTimeout if the server sends nothing for as long as `silence`.
  Task<HttpResponse> exchange(const HttpRequest& request, Duration silence, BodyWatcher watch = {});

 private:
  struct Incoming;
  template <class Parser, class Done>
  Task<> feed(Parser& parser, Duration silence, Done done);
  // Goes on if it is cancelled, and is never mixed with another's bytes.
  Task<> send(const Rope& bytes);
  Task<> send_forever();

  Stream stream_;
  Bytes unparsed_;
  std::unique_ptr<Incoming> incoming_;
  std::optional<Time> reading_since_;
  Rope unsent_;
  std::optional<Time> sending_since_;
  Duration sending_time_{};
  std::optional<Error> send_failure_;
  WaitList sending_changed_;
  TaskGroup sender_;
};

}  // namespace chunkwise
