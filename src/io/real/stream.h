// TCP connections, with or without TLS. Failures, and the end of a stream, throw kUnreachable. For
// the reactor's thread only.
#pragma once

#include <filesystem>

#include "io/image.h"
#include "io/network.h"
#include "io/real/reactor.h"

namespace chunkwise {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  // Reads "host:port" or "[v6]:port". Throws kInvalidInput.
  static HostAndPort parse(const Address& address);
};

// The first IP address of a name, or the name if it has none. It blocks.
std::string numeric_host(const std::string& host);

// Trusts one certificate authority, the cluster's own, which signs nothing but its nodes.
class Tls {
 public:
  // Throws kInvalidInput. A client that is not a node has no `identity`, a certificate and its key.
  explicit Tls(const std::filesystem::path& authority, const std::filesystem::path& identity = {});

  // Reads a node's files again, for this and all its copies. Open connections go on. Throws
  // kInvalidInput and changes nothing if they are unusable, have expired or do not belong together.
  void reload();
  // Until a node's certificate, or one that vouches for it, expires. Negative after that.
  std::chrono::seconds time_left() const;

 private:
  friend class Stream;
  struct Impl;
  std::shared_ptr<Impl> impl_;
};

// How what was written to a stream fares.
enum class Flow : uint8_t {
  kAcknowledged,
  kOnItsWay,
  kStuck,  // Twice running, TCP has sent it again for want of an acknowledgement.
};

// One task may read while another writes. Destroying the stream closes it.
class Stream {
 public:
  // Unless this side is a node, the other's certificate must name the host of `address`.
  static Task<Stream> connect(Reactor& reactor, Address address, std::optional<Tls> tls);

  Stream(Stream&&) noexcept = default;
  ~Stream();

  // The server's side of the TLS handshake.
  Task<> accept_tls(Tls tls);
  // Whether the other side has shown a certificate of the authority.
  bool peer_is_certified() const;
  // The other side's IP address. Empty if it has gone.
  std::string peer_host() const;
  // Fails the connection when the other side has taken nothing of what was sent for some seconds.
  void give_up_when_unacknowledged();
  Flow flow() const;
  // About how many bytes the link carries in `time`. The kernel then takes no more than that ahead
  // of sending it, so that what is written next does not wait long.
  uint64_t queue_at_most(Duration time);

  // What has arrived and is not consumed, after waiting for at least a byte. Cancelling it loses
  // nothing.
  Task<std::string_view> peek();
  void consume(size_t size);
  // Appends exactly `size` bytes to `out`.
  Task<> read(Bytes& out, size_t size);
  // A write goes on if it is cancelled, and a later one waits for it.
  Task<> write(Bytes bytes);

 private:
  friend class Listener;
  struct Impl;
  explicit Stream(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  std::shared_ptr<Impl> impl_;
};

enum class Reach : uint8_t { kLoopback, kAnywhere };

// A socket that listens on `address`, or on every interface if that is a machine's name which
// resolves to loopback here. Throws kInvalidInput if that is beyond `reach`, and
// kUnavailable if it fails, as when the port is taken.
Descriptor listen_on(const Address& address, Reach reach = Reach::kLoopback);

class Listener {
 public:
  Listener(Reactor& reactor, Descriptor socket);

  Address address() const;
  bool is_loopback() const;
  Task<Stream> accept();

 private:
  Reactor& reactor_;
  Descriptor socket_;
};

}  // namespace chunkwise
