// The commit log alone, on real sockets and disks: each member and the client has a thread.
// Usage: log_bench FOLDER [MEMBERS]
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "io/real/real_env.h"
#include "log/client.h"
#include "log/member.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCommandBytes = 200;
constexpr Duration kPhase = 2s;

class Sink : public StateMachine {
 public:
  std::vector<Bytes> apply(Stamp /*stamp*/, std::span<const Bytes> commands) override {
    return std::vector<Bytes>(commands.size());
  }
  Bytes query(std::string_view /*question*/) const override { return {}; }
  Bytes save() const override { return {}; }
  void restore(Stamp /*stamp*/, std::string_view /*saved*/) override {}
};

std::unique_ptr<RealEnv> make_env(const fs::path& root, const std::string& name) {
  Descriptor socket = listen_on("127.0.0.1:0");
  Reactor reactor;
  const Address address = Listener(reactor, socket.duplicate()).address();
  return std::make_unique<RealEnv>(address, std::move(socket), root / name, Credentials(root));
}

// Once stopped it is silent, like a paused process.
class MemberThread {
 public:
  explicit MemberThread(std::unique_ptr<RealEnv> env) : env_(std::move(env)) {}
  ~MemberThread() { stop(); }

  const Address& address() const { return env_->address(); }

  void start(const std::vector<Address>& members) {
    thread_ = std::jthread([this, members] { env_->run(serve(members)); });
  }
  void stop() {
    if (!thread_.joinable()) return;
    env_->reactor().post([this] { stop_.notify(); });
    thread_.join();
  }

 private:
  Task<> serve(std::vector<Address> members) {
    Sink sink;
    LogMember member(*env_, sink, members);
    if (address() == members.front() && co_await member.bootstrap({})) {
      co_await member.set_voters(members, env_->now() + 30s);
    }
    co_await stop_.wait();
  }

  std::unique_ptr<RealEnv> env_;
  Signal stop_;
  std::jthread thread_;
};

Task<> call_repeatedly(Env& env, LogClient& client, bool write, Time end,
                       std::vector<double>& waits) {
  for (Time began = env.now(); began < end; began = env.now()) {
    if (write) {
      co_await client.propose(Bytes(kCommandBytes, 'x'), began + 30s);
    } else {
      co_await client.read_index(began + 30s);
    }
    waits.push_back(to_seconds(env.now() - began) * 1e3);
  }
}

Task<> measure(Env& env, LogClient& client, bool write, int callers) {
  const Epoch first = (co_await client.read_index(env.now() + 30s)).epoch;
  std::vector<double> waits;
  TaskGroup tasks;
  for (int i = 0; i < callers; ++i) {
    tasks.spawn(call_repeatedly(env, client, write, env.now() + kPhase, waits));
  }
  co_await tasks.join();
  const Epoch last = (co_await client.read_index(env.now() + 30s)).epoch;
  std::ranges::sort(waits);
  fmt::print("{:<6} {:>4} callers: {:>8.0f}/s, p50 {:.2f} ms, p99 {:.2f} ms, {:.0f} epochs/s\n",
             write ? "commit" : "read", callers,
             static_cast<double>(waits.size()) / to_seconds(kPhase), waits[waits.size() / 2],
             waits[waits.size() * 99 / 100],
             static_cast<double>(last.value - first.value) / to_seconds(kPhase));
}

Task<> run_client(Env& env, std::vector<Address> addresses, std::deque<MemberThread>& members) {
  LogClient client(env, addresses);
  do {
    co_await client.read_index(env.now() + 30s);
  } while (client.members().size() < addresses.size());
  for (const bool write : {true, false}) {
    for (const int callers : {1, 32, 512}) {
      co_await measure(env, client, write, callers);
    }
  }
  for (size_t lost = 0; lost < addresses.size() / 2; ++lost) {
    std::ranges::find(members, client.leader(), &MemberThread::address)->stop();
    const Time began = env.now();
    co_await client.propose({}, began + 30s);
    fmt::print("commit after the leader fell silent: {:.2f} s\n", to_seconds(env.now() - began));
  }
}

void run(const fs::path& folder, size_t count) {
  const fs::path root = folder / fmt::format("log-bench-{}", secure_random_number());
  Credentials::create(root);
  {
    std::deque<MemberThread> members;
    std::vector<Address> addresses;
    for (size_t i = 0; i < count; ++i) {
      addresses.push_back(members.emplace_back(make_env(root, std::to_string(i))).address());
    }
    for (MemberThread& member : members) {
      member.start(addresses);
    }
    const std::unique_ptr<RealEnv> env = make_env(root, "client");
    env->run(run_client(*env, addresses, members));
  }
  fs::remove_all(RealMarks::folder_of(Credentials(root).cluster_id()));
  fs::remove_all(root);
}

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  const size_t members = argc > 2 ? std::strtoul(argv[2], nullptr, 10) : 5;
  if (argc < 2 || members == 0) {
    fmt::print(stderr, "Usage: log_bench FOLDER [MEMBERS]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  chunkwise::run(argv[1], members);
}
