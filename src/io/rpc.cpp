#include "io/rpc.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/checksum.h"
#include "base/probe.h"
#include "io/task_group.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxRunningHandlers = 100'000;
constexpr size_t kMaxBodyBytes = kMaxMessageBytes - 1024;

enum class Kind : uint8_t { kCall, kNotice, kCancel, kReply, kFailure };

// It follows the body and is followed by its own length, so that a large body is never moved.
// Every later release must be able to read it, so it never changes.
struct Trailer {
  Kind kind = Kind::kCall;
  uint64_t call = 0;
  std::string method;
  ErrorCode code = ErrorCode::kInternal;  // Of a failure, whose body is the error's message.
  NodeId culprit;
  uint8_t protocol = 0;           // Of the body, if that is encoded.
  std::optional<uint64_t> build;  // The sender's, if only that may read the body.

  CW_FIELDS(kind, call, method, code, culprit, protocol, build)
};

void attach(const Trailer& trailer, Bytes& body) {
  const Bytes encoded = encode(trailer);
  CW_CHECK(encoded.size() <= UINT8_MAX);
  body += encoded;
  body += static_cast<char>(encoded.size());
}

Trailer detach(Bytes& message) {
  const size_t size = message.empty() ? 0 : static_cast<uint8_t>(message.back());
  if (size >= message.size()) throw Error(ErrorCode::kCorrupt, "a message has no trailer");
  const size_t body_size = message.size() - 1 - size;
  auto trailer = decode<Trailer>(std::string_view(message).substr(body_size, size));
  message.resize(body_size);
  return trailer;
}

void require_fit(const Bytes& body, std::string_view method) {
  if (body.size() <= kMaxBodyBytes) return;
  throw Error(ErrorCode::kLimitExceeded, "a message of {} bytes for {} is over the limit of {}",
              body.size(), method, kMaxBodyBytes);
}

}  // namespace

class Rpc::Impl final : public Network::Receiver {
 public:
  Impl(Scheduler& scheduler, Network& network, uint64_t first_call)
      : scheduler_(scheduler), network_(network), next_call_(first_call) {
    network_.set_receiver(this);
  }
  ~Impl() { network_.set_receiver(nullptr); }

  Network& network() const { return network_; }

  Task<Body> call(Address to, std::string_view method, Body request, Duration timeout,
                  Manner manner) {
    require_fit(request.bytes, method);
    const uint64_t id = next_call_++;
    // A clock that stands still during transfers.
    const auto clock = [&] {
      return scheduler_.now() - (manner.carries_data ? network_.transfer_time(to) : Duration{});
    };
    const Time end = clock() + timeout;
    Outgoing call{to};
    outgoing_.emplace(id, &call);
    MethodStatistics& counts = count_message(to, method, request.bytes);
    const uint64_t remote = to != network_.address() ? 1 : 0;
    counts.calling += remote;
    const absl::Cleanup forget = [&] {
      counts.calling -= remote;
      outgoing_.erase(id);
      if (manner.cancellable && !call.result) send(to, {Kind::kCancel, id}, {});
    };

    if (!send_request(to, {Kind::kCall, id, std::string(method)}, std::move(request), manner)) {
      throw Error(ErrorCode::kOverloaded, "too much is waiting to be sent to {}", to);
    }
    for (Duration left = timeout; !call.result;) {
      co_await call.timeout.emplace(scheduler_, scheduler_.now() + left);
      if ((left = end - clock()) <= Duration{}) break;
    }
    if (!call.result) {
      throw Error(ErrorCode::kTimeout, "{} did not answer {} within {:.3g} s", to, method,
                  to_seconds(timeout));
    }
    co_return call.result->take();
  }

  void notify(const Address& to, std::string_view method, Body request, Manner manner) {
    require_fit(request.bytes, method);
    count_message(to, method, request.bytes);
    send_request(to, {Kind::kNotice, next_call_++, std::string(method)}, std::move(request),
                 manner);
  }

  void add_method(std::string_view name, Handler handler, bool cancellable, Priority priority) {
    auto method = std::make_shared<Method>(name, std::move(handler), cancellable, priority);
    CW_CHECK(methods_.emplace(name, std::move(method)).second);
  }

  void remove_method(std::string_view name) {
    const std::shared_ptr<Method> method = methods_.extract(name).mapped();
    for (const auto& [from, id] :
         select([&](const Incoming& call) { return call.method == method; })) {
      stop_handler(from, id);
      fail(from, id,
           Error(ErrorCode::kUnreachable, "{} stopped serving {}", network_.address(), name));
    }
  }

  void on_message(const Address& from, Bytes message) override {
    ++statistics.messages_received;
    statistics.bytes_received += message.size();
    Result<Trailer> trailer = capture([&] {
      Trailer found = detach(message);
      note_protocol_in_force(found.protocol);
      return found;
    });
    if (!trailer) {
      spdlog::warn("dropped a message from {}: {}", from, trailer.error().what());
      return;
    }
    dispatch(from, *trailer, std::move(message));
  }

  void on_disconnect(const Address& peer, const std::string& reason) override {
    for (const auto& [id, call] : outgoing_) {
      if (call->to != peer) continue;
      call->fail(Error(ErrorCode::kUnreachable, "cannot reach {}: {}", peer, reason));
    }
    for (const auto& [from, id] :
         select([](const Incoming& call) { return call.method->cancellable; })) {
      if (from != peer) continue;
      stop_handler(from, id);
      // The call may have come by a newer connection, so that the caller has noticed nothing.
      fail(from, id,
           Error(ErrorCode::kUnreachable, "{} lost a connection: {}", network_.address(), reason));
    }
  }

  RpcStatistics statistics;
  uint64_t build = 0;

 private:
  struct Method {
    std::string_view name;
    Handler handler;
    bool cancellable;
    Priority priority;
  };

  struct Outgoing {
    const Address& to;
    std::optional<Scheduler::Sleep> timeout;
    std::optional<Result<Body>> result;

    void finish(Result<Body> outcome) {
      if (!result) result = std::move(outcome);
      if (timeout) timeout->interrupt();
    }
    void fail(const Error& error) { finish(Result<Body>(std::make_exception_ptr(error))); }
  };

  using CallName = std::pair<Address, uint64_t>;

  struct Incoming {
    explicit Incoming(const std::shared_ptr<Method>& served)
        : method(served), handler(served->priority) {}

    std::shared_ptr<Method> method;
    TaskGroup handler;
  };

  MethodStatistics& count_message(const Address& to, std::string_view method, const Bytes& body) {
    MethodStatistics& counts = statistics.methods[method];
    if (to != network_.address()) {
      ++counts.messages_sent;
      counts.bytes_sent += body.size();
    }
    return counts;
  }

  bool send(const Address& to, const Trailer& trailer, Bytes body) {
    if (to == network_.address()) {
      dispatch(to, trailer, std::move(body));
      return true;
    }
    attach(trailer, body);
    ++statistics.messages_sent;
    statistics.bytes_sent += body.size();
    return network_.send(to, std::move(body));
  }

  bool send_request(const Address& to, Trailer trailer, Body request, Manner manner) {
    trailer.protocol = static_cast<uint8_t>(request.protocol);
    if (manner.one_build) trailer.build = build;
    return send(to, trailer, std::move(request.bytes));
  }

  void fail(const Address& to, uint64_t call, const Error& error) {
    send(to, {Kind::kFailure, call, "", error.code(), error.culprit()}, error.what());
  }

  void dispatch(const Address& from, const Trailer& trailer, Bytes body) {
    if (trailer.kind == Kind::kCall || trailer.kind == Kind::kNotice) {
      Result<> started = capture([&] { start_handler(from, trailer, std::move(body)); });
      if (!started && trailer.kind == Kind::kCall) fail(from, trailer.call, started.error());
    } else if (trailer.kind == Kind::kCancel) {
      stop_handler(from, trailer.call);
    } else if (const auto call = outgoing_.find(trailer.call); call == outgoing_.end()) {
      CW_PROBE("rpc.late_reply");
    } else if (trailer.kind == Kind::kReply) {
      call->second->finish(Result<Body>(Body{std::move(body), trailer.protocol}));
    } else {
      call->second->fail(Error(trailer.code, "{}", body).blaming(trailer.culprit));
    }
  }

  void start_handler(const Address& from, const Trailer& trailer, Bytes request) {
    if (trailer.build && trailer.build != build) {
      CW_PROBE("rpc.other_build");
      throw Error(ErrorCode::kStale, "{} runs another build of Chunkwise", network_.address());
    }
    const auto method = methods_.find(trailer.method);
    if (method == methods_.end()) {
      throw Error(ErrorCode::kUnreachable, "{} does not serve {} yet", network_.address(),
                  trailer.method);
    }
    if (incoming_.size() >= kMaxRunningHandlers) {
      throw Error(ErrorCode::kOverloaded, "{} has too many requests to answer", network_.address());
    }
    const auto [entry, fresh] = incoming_.try_emplace({from, trailer.call}, method->second);
    if (!fresh) return;

    entry->second.handler.spawn(answer(method->second, from, trailer, std::move(request)));
  }

  Task<> answer(std::shared_ptr<Method> method, Address from, Trailer trailer, Bytes request) {
    const bool wants_reply = trailer.kind == Kind::kCall;
    uint64_t& serving = statistics.methods[method->name].serving;
    const uint64_t remote = from != network_.address() ? 1 : 0;
    try {
      serving += remote;
      const absl::Cleanup served = [&] { serving -= remote; };
      Body reply = co_await method->handler({std::move(request), trailer.protocol}, from);
      require_fit(reply.bytes, trailer.method);
      if (wants_reply) {
        count_message(from, method->name, reply.bytes);
        const auto protocol = static_cast<uint8_t>(reply.protocol);
        send(from, {.kind = Kind::kReply, .call = trailer.call, .protocol = protocol},
             std::move(reply.bytes));
      }
    } catch (const Error& error) {
      if (wants_reply) fail(from, trailer.call, error);
    }
    stop_handler(from, trailer.call);
  }

  // A handler's destructors may come back here, so it leaves the map before it is destroyed.
  void stop_handler(const Address& from, uint64_t call) { incoming_.extract({from, call}); }

  std::vector<CallName> select(const std::function<bool(const Incoming&)>& wanted) const {
    std::vector<CallName> names;
    for (const auto& [name, call] : incoming_) {
      if (wanted(call)) names.push_back(name);
    }
    return names;
  }

  Scheduler& scheduler_;
  Network& network_;
  uint64_t next_call_;
  std::map<std::string_view, std::shared_ptr<Method>> methods_;
  std::map<uint64_t, Outgoing*> outgoing_;
  std::map<CallName, Incoming> incoming_;
};

Rpc::Rpc(Scheduler& scheduler, Network& network, uint64_t first_call)
    : impl_(std::make_unique<Impl>(scheduler, network, first_call)) {}

Rpc::~Rpc() = default;

void Rpc::withdraw(const Address& to, std::string_view beginning) {
  impl_->network().withdraw(to, beginning);
}

Duration Rpc::transfer_time(const Address& peer) const {
  return impl_->network().transfer_time(peer);
}

const RpcStatistics& Rpc::statistics() const {
  return impl_->statistics;
}

void Rpc::set_build(std::string_view build) {
  impl_->build = checksum(build);
}

Task<Rpc::Body> Rpc::call_bytes(Address to, std::string_view method, Body request, Duration timeout,
                                Manner manner) {
  return impl_->call(std::move(to), method, std::move(request), timeout, manner);
}

void Rpc::notify_bytes(const Address& to, std::string_view method, Body request, Manner manner) {
  impl_->notify(to, method, std::move(request), manner);
}

void Rpc::add_method(std::string_view method, Handler handler, bool cancellable,
                     Priority priority) {
  impl_->add_method(method, std::move(handler), cancellable, priority);
}

void Rpc::remove_method(std::string_view method) {
  impl_->remove_method(method);
}

Service::~Service() {
  for (const std::string_view method : methods_) {
    rpc_.remove_method(method);
  }
}

}  // namespace chunkwise
