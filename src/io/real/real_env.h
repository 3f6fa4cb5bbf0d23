// The Env of a real node. For the thread that calls `run`.
#pragma once

#include "io/env.h"
#include "io/real/real_disk.h"
#include "io/real/tcp_network.h"
#include "io/settings.h"

namespace chunkwise {

struct IoSettings {
  uint32_t cpu_threads = 0;
  uint32_t disk_threads = 8;
  uint32_t max_client_connections = 4096;
  Duration peer_idle_time = 3min;

  void declare(Settings& settings);
};

// How many cores this process may use.
uint32_t usable_cores();

class RealEnv final : public Env {
 public:
  // Other nodes reach `socket` at `address`. Without certificates it must be on loopback.
  RealEnv(Address address, Descriptor socket, const posix::Path& folder, Credentials credentials,
          const IoSettings& settings = {});

  // Serves peers and runs tasks until `main` ends. Throws what escapes from any task.
  void run(Task<> main);

  // Runs `handler` on each connection that is not from a node, until this task is cancelled.
  Task<> serve_clients(std::function<Task<>(Stream)> handler);

  Reactor& reactor() { return reactor_; }
  const Credentials& credentials() const { return credentials_; }
  // Throws kInvalidInput, and then keeps those that it had.
  void reload_secrets() {
    if (credentials_.reload_secrets()) network_.renew_connections();
  }
  void end_older_secret() {
    credentials_.end_older_secret();
    network_.renew_connections();
  }
  // See TcpNetwork.
  void on_ended_secret(std::function<void()> listener) {
    network_.on_ended_secret(std::move(listener));
  }
  size_t peer_connections() const { return network_.connections(); }

  Time now() const override { return std::chrono::steady_clock::now(); }
  Random& random() override { return random_; }
  Disk& disk() override { return disk_; }
  Marks& marks() override { return marks_; }
  Rpc& rpc() override { return rpc_; }
  const Address& address() const override { return network_.address(); }
  ClusterId cluster_id() const override { return cluster_id_; }
  Task<> readable(int descriptor) override;
  Task<> writable(int descriptor) override;
  [[noreturn]] void halt(const std::string& reason) override;

 private:
  void on_new_work() override {}  // The reactor looks after every event.
  Future<> run_in_pool(Haste haste, std::function<void()> work) override;
  Task<> accept_forever();
  Task<> greet(Stream stream);

  IoSettings settings_;
  Credentials credentials_;
  ClusterId cluster_id_;
  Random random_;
  Reactor reactor_;
  Listener listener_;
  RealDisk disk_;
  RealMarks marks_;
  std::array<ThreadPool, 4> cpu_pools_;  // By Haste.
  TcpNetwork network_;
  Rpc rpc_;
  Channel<Stream> new_clients_;
};

}  // namespace chunkwise
