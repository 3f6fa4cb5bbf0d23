#include "io/real/stream.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <charconv>
#include <span>
#include <sstream>

#include "io/combine.h"
#include "io/future.h"
#include "io/real/reactor_impl.h"

namespace chunkwise {
namespace {

using asio::ip::tcp;
using Code = boost::system::error_code;

constexpr size_t kReadBytes = size_t{128} << 10;
constexpr uint64_t kLeastQueuedBytes = 8 << 10;
constexpr size_t kRecordBytes = size_t{16} << 10;
constexpr int kSilenceBeforeProbeSeconds = 20;
constexpr int kProbeIntervalSeconds = 5;
// Without it, TCP would go on backing off for minutes after a long cut has healed.
constexpr int kUnacknowledgedLimitMs = 8000;
// How long one of a name's addresses is tried alone, as in RFC 8305.
constexpr Duration kHeadStart = 250ms;

Error broken(const Code& code) {
  const bool closed = code == asio::error::eof || code == asio::ssl::error::stream_truncated;
  return {ErrorCode::kUnreachable, "{}", closed ? "the connection was closed" : code.message()};
}

// Starts an Asio operation. Its handler keeps `owner`, which holds the socket and the buffers.
template <class Start>
Future<> complete(std::shared_ptr<void> owner, Start start) {
  Promise<> promise;
  Future<> future = promise.future();
  start([owner = std::move(owner), promise = std::move(promise)](Code code, auto&&...) mutable {
    code ? promise.fail(broken(code)) : promise.set();
  });
  return future;
}

// Asio's own sockets would leak into child processes.
Descriptor open_socket(const tcp& protocol) {
  Descriptor socket(::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!socket) throw broken({errno, boost::system::system_category()});
  return socket;
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

tcp_info tcp_info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

tcp::endpoint local_endpoint(const Descriptor& socket) {
  tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (getsockname(socket.get(), endpoint.data(), &size) != 0) {
    throw broken({errno, boost::system::system_category()});
  }
  return endpoint;
}

Task<std::vector<tcp::endpoint>> resolve(Reactor& reactor, HostAndPort where) {
  Code not_numeric;
  const auto number = asio::ip::make_address(where.host, not_numeric);
  if (!not_numeric) co_return std::vector{tcp::endpoint(number, where.port)};

  tcp::resolver resolver(reactor.impl().context);
  Promise<std::vector<tcp::endpoint>> promise;
  const auto future = promise.future();
  resolver.async_resolve(
      where.host, std::to_string(where.port),
      [promise = std::move(promise)](Code code, const auto& found) mutable {
        code ? promise.fail(broken(code))
             : promise.set(std::vector<tcp::endpoint>(found.begin(), found.end()));
      });
  co_return co_await future;
}

// Each address is dialled once the one before it has failed, or had its head start. If all fail,
// the error is the last.
Task<Stream> first_to_connect(std::span<const tcp::endpoint> endpoints,
                              std::function<Task<Stream>(tcp::endpoint)> dial) {
  Completions<Stream> attempts;
  size_t failures = 0;
  for (const tcp::endpoint& endpoint : endpoints.first(endpoints.size() - 1)) {
    attempts.add(dial(endpoint));
    auto done = co_await attempts.next_within(kHeadStart);
    if (done && done->result) co_return done->result.take();
    if (done) ++failures;
  }
  attempts.add(dial(endpoints.back()));
  while (true) {
    auto done = co_await attempts.next();
    if (done.result || ++failures == endpoints.size()) co_return done.result.take();
  }
}

// As opposed to one interface, or to whichever machine reads the name.
bool names_a_machine(const std::string& host) {
  Code not_numeric;
  asio::ip::make_address(host, not_numeric);
  const std::string name = absl::AsciiStrToLower(host);
  return not_numeric && name != "localhost" && name != "ip6-localhost" &&
         !name.starts_with("localhost.") && !name.ends_with(".localhost");
}

}  // namespace

HostAndPort HostAndPort::parse(const Address& address) {
  const size_t colon = address.rfind(':');
  HostAndPort parts{address.substr(0, colon)};
  const char* end = address.data() + address.size();
  const auto [rest, error] = std::from_chars(address.data() + (colon + 1), end, parts.port);
  if (colon == Address::npos || colon == 0 || error != std::errc() || rest != end) {
    throw Error(ErrorCode::kInvalidInput, "'{}' is not an address; write HOST:PORT", address);
  }
  if (parts.host.starts_with('[') && parts.host.ends_with(']')) {
    parts.host = parts.host.substr(1, parts.host.size() - 2);
  }
  return parts;
}

struct Tls::Impl {
  asio::ssl::context context{asio::ssl::context::tlsv13};
  bool is_node = false;
  std::filesystem::path authority;
  std::filesystem::path identity;
  std::time_t end = 0;
  int verdict = X509_V_OK;  // That others will give on the identity.

  void check_identity() {
    SSL_CTX* const own = context.native_handle();
    STACK_OF(X509)* intermediates = nullptr;
    SSL_CTX_get0_chain_certs(own, &intermediates);
    const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> check(X509_STORE_CTX_new(),
                                                                           X509_STORE_CTX_free);
    CW_CHECK(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(own),
                                 SSL_CTX_get0_certificate(own), intermediates) == 1);
    X509_verify_cert(check.get());
    verdict = X509_STORE_CTX_get_error(check.get());
    STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(check.get());
    end = std::numeric_limits<std::time_t>::max();
    for (int i = 0; i < sk_X509_num(chain); ++i) {
      std::tm parts{};
      ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &parts);
      end = std::min(end, timegm(&parts));
    }
  }
};

Tls::Tls(const std::filesystem::path& authority, const std::filesystem::path& identity)
    : impl_(std::make_shared<Impl>()) {
  asio::ssl::context& context = impl_->context;
  try {
    context.set_verify_mode(asio::ssl::verify_peer);
    context.load_verify_file(authority);
    if (identity.empty()) return;
    impl_->is_node = true;
    context.use_certificate_chain_file(identity);
    context.use_private_key_file(identity, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kInvalidInput, "cannot use the certificates in {}: {}",
                authority.parent_path().string(), error.what());
  }
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_mode(context.native_handle(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  impl_->authority = authority;
  impl_->identity = identity;
  impl_->check_identity();
}

void Tls::reload() {
  const Tls fresh(impl_->authority, impl_->identity);
  if (fresh.impl_->verdict != X509_V_OK) {
    throw Error(ErrorCode::kInvalidInput, "{} does not pass under {}: {}", impl_->identity.string(),
                impl_->authority.string(), X509_verify_cert_error_string(fresh.impl_->verdict));
  }
  *impl_ = std::move(*fresh.impl_);
}

std::chrono::seconds Tls::time_left() const {
  return std::chrono::seconds(impl_->end - std::time(nullptr));
}

struct Stream::Impl : std::enable_shared_from_this<Impl> {
  Impl(asio::io_context& context, const tcp& protocol, Descriptor descriptor)
      : socket(context, protocol, descriptor.release()) {
    const int number = socket.native_handle();
    set_option(number, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(number, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(number, IPPROTO_TCP, TCP_KEEPIDLE, kSilenceBeforeProbeSeconds);
    set_option(number, IPPROTO_TCP, TCP_KEEPINTVL, kProbeIntervalSeconds);
  }

  template <class Operation>
  void on_top_layer(Operation operation) {
    secure ? operation(*secure) : operation(socket);
  }

  // Nodes need no names in their certificate: they prove to each other that they have the secret.
  Task<> connect_tls(Tls tls, std::string host) {
    SSL* session = secure.emplace(socket, tls.impl_->context).native_handle();
    SSL_set_hostflags(session, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
    if (!tls.impl_->is_node && (host.empty() || SSL_set1_host(session, host.c_str()) != 1)) {
      throw Error(ErrorCode::kInvalidInput, "'{}' is not a host name", host);
    }
    Result<> shaken = co_await attempt(handshake(asio::ssl::stream_base::client));
    const auto verdict = SSL_get_verify_result(session);
    if (verdict == X509_V_ERR_HOSTNAME_MISMATCH || verdict == X509_V_ERR_IP_ADDRESS_MISMATCH) {
      throw Error(
          ErrorCode::kUnreachable,
          "its certificate is not for {0}; use a name that it lists, or make a new one with "
          "`chunkwise init --host {0},...`",
          host);
    }
    shaken.take();
  }

  Future<> handshake(asio::ssl::stream_base::handshake_type side) {
    return complete(shared_from_this(),
                    [&](auto handler) { secure->async_handshake(side, std::move(handler)); });
  }

  void start_read() {
    reading = true;
    on_top_layer([&](auto& layer) {
      layer.async_read_some(asio::buffer(buffer.get(), kReadBytes),
                            [self = shared_from_this()](Code code, size_t size) {
                              self->reading = false;
                              self->unread = {self->buffer.get(), size};
                              self->finish(code);
                            });
    });
  }

  void start_write(Bytes bytes) {
    writing = std::move(bytes);
    // TLS hands over one record at a time, and each would be sent and acknowledged by itself.
    const bool corks = secure && writing->size() > kRecordBytes;
    if (corks) set_option(socket.native_handle(), IPPROTO_TCP, TCP_CORK, 1);
    on_top_layer([&](auto& layer) {
      asio::async_write(
          layer, asio::buffer(*writing), [](Code code, size_t) { return code ? 0 : SIZE_MAX; },
          [self = shared_from_this(), corks](Code code, size_t) {
            if (corks && self->socket.is_open()) {
              set_option(self->socket.native_handle(), IPPROTO_TCP, TCP_CORK, 0);
            }
            self->writing.reset();
            self->finish(code);
          });
    });
  }

  void finish(Code code) {
    if (!failure) failure = code;
    changed.wake_all();
  }

  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> secure;
  // Left untouched, so that a quiet connection costs one page of it.
  std::unique_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(kReadBytes);
  std::string_view unread;
  bool reading = false;
  std::optional<Bytes> writing;
  Code failure;
  WaitList changed;
};

Task<Stream> Stream::connect(Reactor& reactor, Address address, std::optional<Tls> tls) {
  const HostAndPort where = HostAndPort::parse(address);
  std::vector<tcp::endpoint> endpoints = co_await resolve(reactor, where);
  std::erase_if(endpoints, [&](const auto& each) { return !tls && !each.address().is_loopback(); });
  if (endpoints.empty()) {
    throw Error(ErrorCode::kUnreachable,
                "{} is not on loopback, so it needs TLS: give the cluster's ca.pem", address);
  }
  const auto dial = [&](tcp::endpoint endpoint) -> Task<Stream> {
    const auto impl = std::make_shared<Impl>(reactor.impl().context, endpoint.protocol(),
                                             open_socket(endpoint.protocol()));
    Stream stream(impl);
    co_await complete(
        impl, [&](auto handler) { impl->socket.async_connect(endpoint, std::move(handler)); });
    co_return stream;
  };
  Stream stream = co_await first_to_connect(endpoints, dial);
  if (tls) co_await stream.impl_->connect_tls(*tls, where.host);
  co_return stream;
}

Stream::~Stream() {
  Code ignored;
  if (impl_) impl_->socket.close(ignored);
}

Task<> Stream::accept_tls(Tls tls) {
  impl_->secure.emplace(impl_->socket, tls.impl_->context);
  co_await impl_->handshake(asio::ssl::stream_base::server);
}

bool Stream::peer_is_certified() const {
  return impl_->secure && SSL_get0_peer_certificate(impl_->secure->native_handle()) != nullptr &&
         SSL_get_verify_result(impl_->secure->native_handle()) == X509_V_OK;
}

std::string Stream::peer_host() const {
  Code failure;
  const tcp::endpoint peer = impl_->socket.remote_endpoint(failure);
  return failure ? "" : peer.address().to_string();
}

void Stream::give_up_when_unacknowledged() {
  set_option(impl_->socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedLimitMs);
}

Flow Stream::flow() const {
  const tcp_info info = tcp_info_of(impl_->socket.native_handle());
  if (info.tcpi_retransmits >= 2) return Flow::kStuck;
  return info.tcpi_unacked > 0 ? Flow::kOnItsWay : Flow::kAcknowledged;
}

uint64_t Stream::queue_at_most(Duration time) {
  const int socket = impl_->socket.native_handle();
  const tcp_info info = tcp_info_of(socket);
  const uint64_t window = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const uint64_t bytes = std::clamp<uint64_t>(window * (time / 1us) / std::max(info.tcpi_rtt, 1U),
                                              kLeastQueuedBytes, INT_MAX);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
  return bytes;
}

Task<std::string_view> Stream::peek() {
  while (impl_->unread.empty()) {
    if (impl_->failure) throw broken(impl_->failure);
    if (!impl_->reading) impl_->start_read();
    co_await impl_->changed.wait();
  }
  co_return impl_->unread;
}

void Stream::consume(size_t size) {
  impl_->unread.remove_prefix(size);
}

Task<> Stream::read(Bytes& out, size_t size) {
  while (size > 0) {
    const std::string_view part = (co_await peek()).substr(0, size);
    out += part;
    consume(part.size());
    size -= part.size();
  }
}

Task<> Stream::write(Bytes bytes) {
  while (impl_->writing) {
    co_await impl_->changed.wait();
  }
  impl_->start_write(std::move(bytes));
  while (impl_->writing) {
    co_await impl_->changed.wait();
  }
  if (impl_->failure) throw broken(impl_->failure);
}

std::string numeric_host(const std::string& host) {
  asio::io_context context;
  Code unknown;
  const auto found = tcp::resolver(context).resolve(host, "", tcp::resolver::passive, unknown);
  return found.empty() ? host : found.begin()->endpoint().address().to_string();
}

Descriptor listen_on(const Address& address, Reach reach) {
  const HostAndPort where = HostAndPort::parse(address);
  asio::io_context context;
  Code code;
  const auto found = tcp::resolver(context).resolve(where.host, std::to_string(where.port),
                                                    tcp::resolver::passive, code);
  for (tcp::endpoint endpoint : found) {
    // Debian maps a machine's own name to 127.0.1.1, which is not what it means to the others.
    if (endpoint.address().is_loopback() && names_a_machine(where.host)) {
      endpoint = {endpoint.protocol(), where.port};
    }
    if (reach == Reach::kLoopback && !endpoint.address().is_loopback()) {
      throw Error(ErrorCode::kInvalidInput,
                  "a node listens on {} only with certificates, since nodes accept machine code "
                  "from each other; make them with `chunkwise init --host {}`, or use 127.0.0.1",
                  address, where.host);
    }
    Descriptor socket = open_socket(endpoint.protocol());
    set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (bind(socket.get(), endpoint.data(), endpoint.size()) == 0 &&
        listen(socket.get(), SOMAXCONN) == 0) {
      return socket;
    }
    code.assign(errno, boost::system::system_category());
    // If the port is taken, another address would give two nodes one name.
    if (errno != EADDRNOTAVAIL) break;
  }
  throw Error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, code.message());
}

Listener::Listener(Reactor& reactor, Descriptor socket)
    : reactor_(reactor), socket_(std::move(socket)) {
  fcntl(socket_.get(), F_SETFD, FD_CLOEXEC);
}

Address Listener::address() const {
  return (std::ostringstream() << local_endpoint(socket_)).str();
}

bool Listener::is_loopback() const {
  return local_endpoint(socket_).address().is_loopback();
}

Task<Stream> Listener::accept() {
  while (true) {
    Descriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket) {
      co_return Stream(std::make_shared<Stream::Impl>(
          reactor_.impl().context, local_endpoint(socket_).protocol(), std::move(socket)));
    }
    if (errno != EAGAIN) throw broken({errno, boost::system::system_category()});
    co_await reactor_.wait(socket_.get(), Reactor::Readiness::kRead);
  }
}

}  // namespace chunkwise
