#include "io/real/real_env.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include "io/disposal.h"
#include "io/real/turns.h"

namespace chunkwise {
namespace {

constexpr Duration kGreetingTimeout = 60s;
constexpr Duration kAcceptRetryDelay = 50ms;

}  // namespace

void IoSettings::declare(Settings& settings) {
  settings.add("cpu_threads", cpu_threads,
               "The most threads that compute for writes, for jobs, and for flushes and "
               "compaction, each. 0: "
               "one for each core, and at least two.");
  settings.add("disk_threads", disk_threads, "The most disk operations at once.", 1);
  settings.add("max_client_connections", max_client_connections,
               "The most clients that a node serves at once.", 1);
  settings.add("peer_idle_time", peer_idle_time,
               "A connection to another node is closed after this long unused, or twice as long.");
}

uint32_t usable_cores() {
  cpu_set_t cores;
  CW_CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  return CPU_COUNT(&cores);
}

namespace {

constexpr int kUpkeepNiceness = 3;  // Between the node's own and its workers'.
constexpr int kSpareNiceness = 16;  // Ten steps below its workers.

size_t cpu_threads(const IoSettings& settings) {
  return settings.cpu_threads != 0 ? settings.cpu_threads : std::max(2U, usable_cores());
}

}  // namespace

RealEnv::RealEnv(Address address, Descriptor socket, const posix::Path& folder,
                 Credentials credentials, const IoSettings& settings)
    : settings_(settings),
      credentials_(std::move(credentials)),
      cluster_id_(credentials_.cluster_id()),
      random_(secure_random_number()),
      listener_(reactor_, std::move(socket)),
      disk_(reactor_, folder, settings.disk_threads),
      marks_(cluster_id_, address),
      cpu_pools_{{{reactor_, cpu_threads(settings)},
                  {reactor_, cpu_threads(settings)},
                  {reactor_, cpu_threads(settings), kUpkeepNiceness},
                  {reactor_, cpu_threads(settings), kSpareNiceness}}},
      network_(reactor_, std::move(address), credentials_, settings.peer_idle_time),
      rpc_(*this, network_, random_.next() >> 1),
      new_clients_(settings.max_client_connections) {
  CW_CHECK(listener_.is_loopback() || credentials_.tls());
}

void RealEnv::run(Task<> main) {
  take_short_turns();
  take_precedence();
  dispose_aside();
  const Scope scope(*this);
  TaskGroup background;
  background.spawn(accept_forever());
  reactor_.run(*this, std::move(main));
}

Task<> RealEnv::serve_clients(std::function<Task<>(Stream)> handler) {
  TaskGroup clients;
  while (true) {
    clients.spawn(handler(co_await new_clients_.pop()));
  }
}

Task<> RealEnv::readable(int descriptor) {
  return reactor_.wait(descriptor, Reactor::Readiness::kRead);
}

Task<> RealEnv::writable(int descriptor) {
  return reactor_.wait(descriptor, Reactor::Readiness::kWrite);
}

void RealEnv::halt(const std::string& reason) {
  spdlog::critical("the node stops: {}", reason);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

Future<> RealEnv::run_in_pool(Haste haste, std::function<void()> work) {
  auto done = std::make_shared<Promise<>>();
  cpu_pools_.at(static_cast<size_t>(haste)).submit(std::move(work), [done] { done->set(); });
  return done->future();
}

Task<> RealEnv::accept_forever() {
  std::list<TaskGroup> greetings;
  while (true) {
    Result<Stream> stream = co_await attempt(listener_.accept());
    if (!stream) {
      spdlog::warn("cannot accept a connection: {}", stream.error().what());
      co_await sleep(kAcceptRetryDelay);
      continue;
    }
    // Connections that say nothing must not keep out those that will.
    if (greetings.size() == settings_.max_client_connections) greetings.pop_front();
    const auto place = greetings.emplace(greetings.end());
    place->spawn([this, &greetings, place, stream = stream.take()]() mutable -> Task<> {
      co_await attempt(with_timeout(kGreetingTimeout, greet(std::move(stream))));
      greetings.erase(place);
    });
    co_await yield();
  }
}

Task<> RealEnv::greet(Stream stream) {
  if (credentials_.tls()) co_await stream.accept_tls(*credentials_.tls());
  if ((co_await stream.peek()).front() == TcpNetwork::kFirstByte) {
    network_.adopt(std::move(stream));
  } else {
    co_await new_clients_.push(std::move(stream));
  }
}

}  // namespace chunkwise
