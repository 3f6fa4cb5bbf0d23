// Typed calls between nodes. For the node's thread only.
//
//   struct Fetch {
//     static constexpr std::string_view kMethod = "ingest.fetch";  // Stable: it is on the wire.
//     static constexpr bool kCancellable = true;                   // Optional; see Service.
//     static constexpr bool kCarriesData = true;                   // Optional; see Rpc::call.
//     static constexpr bool kOneBuild = true;                      // Optional; see below.
//     using Reply = Slice;                                         // Or Empty.
//     Epoch epoch;
//     CW_FIELDS(epoch)
//   };
//   service_.serve<Fetch>([this](Fetch request) { return fetch(request); });
//   Slice slice = co_await env.rpc().call(address, Fetch{epoch}, 2s);
//
// A request may run twice, late, or after its caller gave up, and calls are not ordered.
//
// Messages are encoded for the protocol in force, and say which that was (base/protocol.h). Those
// that are kOneBuild may change freely instead: another build refuses them unread, with kStale.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/codec.h"
#include "base/protocol.h"
#include "io/aside.h"
#include "io/clock.h"
#include "io/network.h"
#include "io/scheduler.h"
#include "io/task.h"

namespace chunkwise {

struct Empty {
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// What one method has cost this node on the network. Calls to itself are not counted.
struct MethodStatistics {
  uint64_t messages_sent = 0;  // Requests and replies.
  uint64_t bytes_sent = 0;
  uint64_t calling = 0;  // Now.
  uint64_t serving = 0;
};

struct RpcStatistics {
  uint64_t messages_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t messages_received = 0;
  uint64_t bytes_received = 0;
  std::map<std::string_view, MethodStatistics> methods;
};

class Rpc {
 public:
  // `first_call` is random, so that a reply to an earlier process matches no call of this one.
  Rpc(Scheduler& scheduler, Network& network, uint64_t first_call);
  ~Rpc();

  // Throws the handler's Error with its code, kTimeout, kUnreachable (also when the peer does not
  // serve the method yet), kOverloaded (it did not run) or kLimitExceeded (too large). The
  // arguments are copied before this returns. A call to oneself skips the network. If the request
  // kCarriesData, the time in which large messages move to or from the peer does not count.
  template <class Request>
  Task<typename Request::Reply> call(const Address& to, const Request& request, Duration timeout) {
    return decode_reply<typename Request::Reply>(
        call_bytes(to, Request::kMethod, body_of(request), timeout, manner_of<Request>()));
  }

  // For a request that may be long, which is then encoded on another thread.
  template <class Request>
  Task<typename Request::Reply> call(Address to, std::shared_ptr<const Request> request,
                                     Duration timeout) {
    Body body;
    std::optional<Bytes> bytes = encode_if_short(*request, kLongMessageBytes, body.format());
    if (!bytes) bytes = co_await encode_long(request, body.format());
    body.bytes = std::move(*bytes);
    request.reset();
    co_return co_await decode_reply<typename Request::Reply>(call_bytes(
        std::move(to), Request::kMethod, std::move(body), timeout, manner_of<Request>()));
  }

  // Sends at once, and wants no reply. It may be lost.
  template <class Request>
  void notify(const Address& to, const Request& request) {
    notify_bytes(to, Request::kMethod, body_of(request), manner_of<Request>());
  }

  // As in Network. A request begins with its first field, encoded.
  void withdraw(const Address& to, std::string_view beginning);
  Duration transfer_time(const Address& peer) const;

  const RpcStatistics& statistics() const;

  void set_build(std::string_view build);

 private:
  friend class Service;
  class Impl;
  struct Body {
    Bytes bytes;
    uint32_t protocol = protocol_in_force();

    uint32_t format() const { return format_of_protocol(protocol); }
  };
  using Handler = std::function<Task<Body>(Body request, Address from)>;

  template <class Request>
  static Body body_of(const Request& request) {
    Body body;
    body.bytes = encode(request, body.format());
    return body;
  }
  template <class Reply>
  static Task<Body> body_aside(Reply reply) {
    Body body;
    body.bytes = co_await encode_aside(std::move(reply), body.format());
    co_return body;
  }

  template <class Request>
  static constexpr bool is_cancellable() {
    return requires { requires Request::kCancellable; };
  }
  struct Manner {
    bool cancellable;
    bool carries_data;
    bool one_build;
  };
  template <class Request>
  static constexpr Manner manner_of() {
    constexpr bool kCarriesData = requires { requires Request::kCarriesData; };
    constexpr bool kOneBuild = requires { requires Request::kOneBuild; };
    return {is_cancellable<Request>(), kCarriesData, kOneBuild};
  }
  template <class Reply>
  static Task<Reply> decode_reply(Task<Body> call) {
    Body body = co_await call;
    co_return co_await decode_aside<Reply>(std::move(body.bytes), body.format());
  }
  Task<Body> call_bytes(Address to, std::string_view method, Body request, Duration timeout,
                        Manner manner);
  void notify_bytes(const Address& to, std::string_view method, Body request, Manner manner);
  void add_method(std::string_view method, Handler handler, bool cancellable, Priority priority);
  void remove_method(std::string_view method);

  std::unique_ptr<Impl> impl_;
};

// The methods that one object serves. Destroying it cancels their running handlers, so declare it
// among the last members. A handler otherwise runs to its end, unless its request is kCancellable:
// then it is cancelled when the caller drops the call, times out or is disconnected.
class Service {
 public:
  explicit Service(Rpc& rpc, Priority priority = Priority::kNormal)
      : rpc_(rpc), priority_(priority) {}
  Service(const Service&) = delete;
  ~Service();

  // `handler` takes (Request) or (Request, Address from), and returns a Reply or a Task<Reply>. It
  // may be a coroutine lambda. Its arguments live until it has finished.
  template <class Request, class Handler>
  void serve(Handler handler) {
    methods_.push_back(Request::kMethod);
    rpc_.add_method(
        Request::kMethod,
        [handler = std::move(handler)](Rpc::Body body, Address from) mutable -> Task<Rpc::Body> {
          using Reply = typename Request::Reply;
          auto request = co_await decode_aside<Request>(std::move(body.bytes), body.format());
          auto reply = invoke(handler, std::move(request), from);
          if constexpr (std::is_same_v<decltype(reply), Reply>) {
            co_return co_await Rpc::body_aside(std::move(reply));
          } else {
            co_return co_await Rpc::body_aside<Reply>(co_await reply);
          }
        },
        Rpc::is_cancellable<Request>(), priority_);
  }

 private:
  template <class Handler, class Request>
  static auto invoke(Handler& handler, Request&& request, const Address& from) {
    if constexpr (std::is_invocable_v<Handler&, Request, const Address&>) {
      return handler(std::forward<Request>(request), from);
    } else {
      return handler(std::forward<Request>(request));
    }
  }

  Rpc& rpc_;
  Priority priority_;
  std::vector<std::string_view> methods_;
};

}  // namespace chunkwise
