#include "io/real/tcp_network.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/codec.h"
#include "base/probe.h"
#include "base/protocol.h"
#include "io/combine.h"

namespace chunkwise {
namespace {

constexpr Duration kOpenTimeout = 5s;
// On a slow link, heartbeats would otherwise wait behind a large message until they are too late.
constexpr Duration kQueuedTime = 40ms;
// A transfer that stands still for longer is not moving.
constexpr Duration kLongestStep = 1s;
// The sender cannot see a message move once the kernel or a proxy has taken it, so it is told.
constexpr Duration kReceiptInterval = 50ms;
constexpr Duration kBetweenFlowChecks = 150ms;
// A link that large messages fill loses packets, and would do so on any connection.
constexpr Duration kFullAfterTransfer = 3s;
constexpr size_t kMostProofs = 2;
constexpr size_t kNonceBytes = 16;

// Every release must be able to read this, so it never changes.
struct Greeting {
  uint32_t protocol = 0;
  uint32_t oldest_protocol = 0;
  ClusterId cluster;
  Address address;
  Bytes nonce;

  CW_FIELDS(protocol, oldest_protocol, cluster, address, nonce)
};

// The messages of the handshake are short, and come before any frame.
Task<> write_short(Stream& stream, const Bytes& message) {
  return stream.write(TcpNetwork::kFirstByte + encode(static_cast<uint16_t>(message.size())) +
                      message);
}

Task<Bytes> read_short(Stream& stream) {
  Bytes prefix;
  co_await stream.read(prefix, 1 + sizeof(uint16_t));
  if (prefix[0] != TcpNetwork::kFirstByte) {
    throw Error(ErrorCode::kDenied, "it is not a Chunkwise node, or only one side uses TLS");
  }
  Bytes message;
  co_await stream.read(message, decode<uint16_t>(prefix.substr(1)));
  co_return message;
}

Task<> refuse_unproved() {
  throw Error(ErrorCode::kDenied, "it does not know the cluster's secret");
  co_return;
}

}  // namespace

TcpNetwork::TcpNetwork(Reactor& reactor, Address address, const Credentials& credentials,
                       Duration idle_time)
    : reactor_(reactor),
      address_(std::move(address)),
      credentials_(credentials),
      cluster_(credentials.cluster_id()),
      idle_time_(idle_time) {}

void TcpNetwork::adopt(Stream stream) {
  add_connection("")->stream.emplace(std::move(stream));
}

void TcpNetwork::renew_connections() {
  for (auto connection = connections_.begin(); connection != connections_.end(); ++connection) {
    if (!connection->is_open) continue;
    retire(*connection);
    if (connection->is_proved()) continue;
    connection->tasks.spawn(close_on_failure(connection, refuse_unproved()));
  }
}

bool TcpNetwork::send(const Address& to, Bytes message) {
  CW_CHECK(!message.empty());
  Connection*& route = routes_[to];
  if (route == nullptr) route = &*add_connection(to);
  route->used = true;
  route->has_output.notify();
  return route->outgoing.add(std::move(message));
}

void TcpNetwork::withdraw(const Address& to, std::string_view beginning) {
  for (Connection& connection : connections_) {
    if (connection.peer == to) connection.outgoing.withdraw(beginning);
  }
}

Duration TcpNetwork::transfer_time(const Address& peer) const {
  const auto found = transfers_.find(peer);
  return found == transfers_.end() ? Duration{} : found->second.total;
}

// Only progress is counted, and no moment twice.
void TcpNetwork::note_transfer(const Address& peer, Time since) {
  const Time now = Scheduler::current().now();
  Transfers& transfers = transfers_[peer];
  transfers.total +=
      now - std::max({since, now - kLongestStep, std::exchange(transfers.counted_until, now)});
}

TcpNetwork::Handle TcpNetwork::add_connection(const Address& peer) {
  const auto connection = connections_.emplace(connections_.end(), peer, FrameWriter(cluster_));
  connection->tasks.spawn(close_on_failure(connection, receive_forever(connection)));
  return connection;
}

Task<> TcpNetwork::close_on_failure(Handle connection, Task<> work) {
  const Error error = (co_await work.outcome()).error();
  const Address peer = connection->peer;
  // A peer that is refused tries again many times a second.
  const Time now = Scheduler::current().now();
  std::erase_if(warned_, [&](const auto& entry) { return now - entry.second > 10s; });
  if ((error.code() == ErrorCode::kDenied || error.code() == ErrorCode::kCorrupt) &&
      warned_.try_emplace(error.what(), now).second) {
    spdlog::warn("closed a connection with {}: {}", peer.empty() ? "a stranger" : peer,
                 error.what());
  }
  const bool lost_nothing =
      connection->is_spare || (connection->said_goodbye && connection->heard_goodbye);
  retire(*connection);
  connections_.erase(connection);
  if (receiver_ != nullptr && !lost_nothing) receiver_->on_disconnect(peer, error.what());
}

Task<> TcpNetwork::open(Connection& connection) {
  const bool dialled = !connection.stream;
  if (dialled) {
    connection.stream.emplace(
        co_await Stream::connect(reactor_, connection.peer, credentials_.tls()));
  }
  connection.stream->give_up_when_unacknowledged();
  connection.sender = co_await shake_hands(connection, dialled);
  connection.is_open = true;
  if (dialled && !std::exchange(connection.is_spare, false)) co_return;
  // The newest connection is the one to use: an older one may lead to a machine that lost power.
  if (!dialled) connection.peer = connection.sender;
  routes_[connection.peer] = &connection;
}

Task<Address> TcpNetwork::shake_hands(Connection& connection, bool dialled) {
  Stream& stream = *connection.stream;
  if (credentials_.tls() && !stream.peer_is_certified()) {
    throw Error(ErrorCode::kDenied, "it showed no certificate");
  }
  const uint32_t oldest = protocol_in_force();
  const Bytes ours =
      encode(Greeting{kProtocol, oldest, cluster_, address_, secure_random_bytes(kNonceBytes)});
  co_await write_short(stream, ours);
  const Bytes theirs = co_await read_short(stream);
  auto greeting = decode<Greeting>(theirs);
  if (greeting.protocol < oldest || greeting.oldest_protocol > kProtocol) {
    throw Error(ErrorCode::kDenied,
                "{} speaks versions {} to {} of the protocol, and this node {} to {}; run releases "
                "that share one, or stop all nodes to upgrade them. An upgrade that has been "
                "finished cannot be rolled back",
                greeting.address, greeting.oldest_protocol, greeting.protocol, oldest, kProtocol);
  }
  if (greeting.cluster != cluster_) throw Error(ErrorCode::kDenied, "it is in another cluster");

  const Bytes both = dialled ? ours + theirs : theirs + ours;
  const auto purpose = [](bool of_dialler) { return of_dialler ? "dialler" : "listener"; };
  co_await write_short(stream, encode(credentials_.proofs(purpose(dialled), both)));
  const auto proofs = decode<std::vector<std::string>>(co_await read_short(stream));
  connection.is_proved = [=, this] {
    return std::ranges::any_of(proofs | std::views::take(kMostProofs), [&](const auto& proof) {
      return credentials_.is_proof(proof, purpose(!dialled), both);
    });
  };
  if (!connection.is_proved()) co_await refuse_unproved();
  const std::string older = credentials_.proofs(purpose(!dialled), both).front();
  const auto is_older = [&](const std::string& proof) { return secrets_match(proof, older); };
  if (ended_secret_ && std::ranges::none_of(proofs, is_older)) ended_secret_();
  co_return std::move(greeting.address);
}

Task<> TcpNetwork::receive_forever(Handle connection) {
  co_await with_timeout(kOpenTimeout, open(*connection));
  connection->tasks.spawn(close_on_failure(connection, send_forever(*connection)));
  connection->tasks.spawn(close_on_failure(connection, replace_when_stuck(*connection)));
  connection->tasks.spawn(retire_when_idle(*connection));
  FrameReader frames(cluster_);
  for (Time next_receipt; true;) {
    const Time began = Scheduler::current().now();
    std::string_view input = co_await connection->stream->peek();
    const Time now = Scheduler::current().now();
    if (frames.has_large()) {
      note_transfer(connection->peer, began);
    } else {
      next_receipt = now + kReceiptInterval;
    }
    // Nothing may follow a goodbye: it could reset a connection that still has messages.
    if (now >= next_receipt && !connection->said_goodbye) {
      next_receipt = now + kReceiptInterval;
      connection->outgoing.add_receipt();
      connection->has_output.notify();
    }
    const size_t size = input.size();
    connection->used = true;
    while (std::optional<Bytes> message = frames.read(input)) {
      if (message->empty()) {
        connection->heard_goodbye = true;
        retire(*connection);
      } else if (receiver_ != nullptr) {
        receiver_->on_message(connection->sender, std::move(*message));
      }
    }
    if (frames.take_receipt()) note_transfer(connection->peer, Time{});
    connection->stream->consume(size);
  }
}

Task<> TcpNetwork::send_forever(Connection& connection) {
  while (true) {
    const bool has_large = connection.outgoing.has_large();
    Bytes frames = connection.outgoing.take(
        has_large ? connection.stream->queue_at_most(kQueuedTime) : SIZE_MAX);
    if (!frames.empty()) {
      const Time began = Scheduler::current().now();
      connection.has_written.notify();
      co_await connection.stream->write(std::move(frames));
      if (has_large) note_transfer(connection.peer, began);
    } else if (connection.retired && !std::exchange(connection.said_goodbye, true)) {
      connection.outgoing.add({});
    } else if (connection.heard_goodbye) {
      throw Error(ErrorCode::kUnreachable, "the connection was idle");
    } else {
      co_await connection.has_output.wait();
    }
  }
}

Task<> TcpNetwork::replace_when_stuck(Connection& connection) {
  Scheduler& scheduler = Scheduler::current();
  const Address& peer = connection.peer;
  for (Flow flow = Flow::kAcknowledged; true;) {
    if (flow == Flow::kAcknowledged) co_await connection.has_written.wait();
    co_await Scheduler::Sleep(scheduler, scheduler.now() + kBetweenFlowChecks);
    flow = connection.stream->flow();
    const auto route = routes_.find(peer);
    if (flow != Flow::kStuck || route == routes_.end()) continue;
    if (route->second == &connection) {
      const auto is_dialling = [&](const Connection& each) {
        return each.is_spare && each.peer == peer;
      };
      if (std::ranges::none_of(connections_, is_dialling)) add_connection(peer)->is_spare = true;
      continue;
    }
    const auto transfers = transfers_.find(peer);
    const bool is_full = transfers != transfers_.end() &&
                         scheduler.now() - transfers->second.counted_until < kFullAfterTransfer;
    if (!route->second->is_open || is_full) continue;
    CW_PROBE("io.stuck_connection_replaced");
    throw Error(ErrorCode::kUnreachable, "a connection got stuck, and was replaced");
  }
}

Task<> TcpNetwork::retire_when_idle(Connection& connection) {
  Scheduler& scheduler = Scheduler::current();
  while (std::exchange(connection.used, false)) {
    co_await Scheduler::Sleep(scheduler, scheduler.now() + idle_time_);
  }
  CW_PROBE("io.idle_connection_closed");
  retire(connection);
}

void TcpNetwork::retire(Connection& connection) {
  const auto route = routes_.find(connection.peer);
  if (route != routes_.end() && route->second == &connection) routes_.erase(route);
  connection.retired = true;
  connection.has_output.notify();
}

}  // namespace chunkwise
