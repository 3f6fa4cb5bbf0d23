#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <set>
#include <thread>

#include "base/protocol.h"
#include "cli/commands.h"
#include "cli/node_process.h"
#include "server/founding_record.h"
#include "server/settings.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kDefaultNodes = 3;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kPortReleaseTimeout = 5s;
constexpr Duration kExtraTimePerNode = 200ms;
// Below the ports that Linux gives to outgoing connections, so a stopped node's port stays free.
constexpr uint16_t kFirstPort = 10'240;
constexpr uint16_t kPorts = 22'000;

// Held while a command changes the cluster.
Descriptor lock_folder(const fs::path& folder) {
  Descriptor lock = posix::open(folder, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX) != 0) posix::fail("lock", folder);
  return lock;
}

// Marks must outlive `down`, so those of a cluster go only after its folder has.
void tend_marks(const fs::path& folder) {
  std::error_code raced_with_another_up;
  for (const auto& entry : fs::directory_iterator(RealMarks::root())) {
    const fs::path link = entry.path() / "cluster";
    if (is_symlink(link, raced_with_another_up) &&
        status(link, raced_with_another_up).type() == fs::file_type::not_found) {
      remove_all(entry.path(), raced_with_another_up);
    }
  }
  const fs::path marks = RealMarks::folder_of(Credentials(folder).cluster_id());
  create_directories(marks);
  fs::remove(marks / "cluster");
  create_directory_symlink(folder, marks / "cluster");
}

void merge_settings(std::vector<std::string>& saved, const std::vector<std::string>& given) {
  for (const std::string& assignment : given) {
    const std::string name = assignment.substr(0, assignment.find('=') + 1);
    std::erase_if(saved, [&](const std::string& old) { return old.starts_with(name); });
    saved.push_back(assignment);
  }
}

// Those of this user's clusters. A stopped node needs its own again, and its clients still try it.
std::set<Address> addresses_in_use() {
  std::set<Address> addresses;
  for (const auto& entry : fs::directory_iterator(RealMarks::root())) {
    auto file = capture([&] { return ClusterFile::read(entry.path() / "cluster"); });
    if (!file || !*file) continue;
    for (const LocalNode& node : (*file)->nodes) {
      addresses.insert(node.address);
    }
  }
  return addresses;
}

std::pair<Address, Descriptor> listen_on_free_port(const std::set<Address>& in_use) {
  for (int attempts_left = 1000;; --attempts_left) {
    const Address address =
        fmt::format("127.0.0.1:{}", kFirstPort + secure_random_number() % kPorts);
    if (in_use.contains(address) && attempts_left > 0) continue;
    Result<Descriptor> socket = capture([&] { return listen_on(address); });
    if (socket || attempts_left == 0) return {address, socket.take()};
  }
}

// A process that was just killed takes a moment to let go of its port.
Descriptor listen_again(const Address& address) {
  const Time deadline = Clock::now() + kPortReleaseTimeout;
  while (true) {
    Result<Descriptor> socket = capture([&] { return listen_on(address); });
    if (socket || Clock::now() > deadline) return socket.take();
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string last_words_of(const LocalNode& node) {
  constexpr uint64_t kTailBytes = 1000;
  const uint64_t size = file_size(log_of(node));
  return posix::read_file(log_of(node), size - std::min(size, kTailBytes)).value_or("");
}

class Launch {
 public:
  Launch(ClusterFile file, const UpOptions& options)
      : file_(std::move(file)),
        credentials_(ClientCredentials::read(file_.folder)),
        wanted_nodes_(options.nodes != 0    ? options.nodes
                      : file_.nodes.empty() ? kDefaultNodes
                                            : file_.nodes.size()),
        growing_(!file_.founded || wanted_nodes_ > file_.nodes.size()),
        deadline_(Clock::now() + from_seconds(options.timeout_seconds) +
                  kExtraTimePerNode * wanted_nodes_) {
    if (wanted_nodes_ < file_.nodes.size()) {
      throw Error(ErrorCode::kInvalidInput,
                  "the cluster in {} has {} nodes, and `up` cannot remove any; drain one, and then "
                  "use `down --node`",
                  file_.folder.string(), file_.nodes.size());
    }
    merge_settings(file_.settings, options.settings);
  }

  void run() {
    if (std::ranges::count(file_.nodes, Liveness::kMoved, liveness_of) > 0) {
      throw Error(ErrorCode::kInvalidInput,
                  "{0} was moved while its nodes ran; run `chunkwise down --dir {0}` first",
                  file_.folder.string());
    }
    require_same_protocol();
    // Here it is cluster.json that says whether the cluster has been created.
    if (!file_.founded) fs::remove(FoundingRecord(file_.folder).path());
    try {
      // After a reboot, new and empty seeds could not vouch for the disk of a node that was alone.
      if (file_.nodes.size() == 1 && file_.founded && growing_) start_nodes(1);
      start_nodes(wanted_nodes_);
      wait_until_serving();
    } catch (...) {
      if (!file_.founded) stop_nodes(started_);
      throw;
    }
    fmt::print("{} nodes are up in {} ({} started now)\n", file_.nodes.size(),
               file_.folder.string(), started_.size());
  }

 private:
  // Otherwise the nodes that start now could never join those that are running.
  void require_same_protocol() const {
    const auto running = std::ranges::find(file_.nodes, Liveness::kRunning, liveness_of);
    if (running == file_.nodes.end()) return;
    auto node =
        capture([&] { return ApiClient({running->address}, credentials_, 1s).get("/v1/node"); });
    if (!node || node->value("protocol", 1U) >= kOldestProtocol) return;
    throw Error(
        ErrorCode::kInvalidInput,
        "{0} runs an earlier release, which cannot share a cluster with this one. Nothing was "
        "changed. To upgrade, run `chunkwise down --dir {1}` and then `chunkwise up --dir {1}`",
        running->address, file_.folder.string());
  }

  // All ports are taken before any node starts, so that no node finds a seed's port closed.
  void start_nodes(size_t count) {
    std::map<size_t, Descriptor> sockets;
    for (size_t i = 0; i < file_.nodes.size(); ++i) {
      if (liveness_of(file_.nodes[i]) != Liveness::kRunning)
        sockets[i] = listen_again(file_.nodes[i].address);
    }
    const auto in_use = file_.nodes.size() < count ? addresses_in_use() : std::set<Address>();
    while (file_.nodes.size() < count) {
      auto [address, socket] = listen_on_free_port(in_use);
      if (std::ranges::count(file_.nodes, address, &LocalNode::address) > 0) continue;
      sockets[file_.nodes.size()] = std::move(socket);
      file_.add_node(address);
    }
    file_.write();
    spawn_nodes(sockets);
    sockets.clear();
    const auto purge_deadline = Clock::now() + (deadline_ - Clock::now()) / 2;
    for (const LocalNode& node : started_) {
      wait_until_joined(node, purge_deadline);
    }
  }

  void spawn_nodes(const std::map<size_t, Descriptor>& sockets) {
    const absl::Cleanup record_pids = [this] { capture([this] { file_.write(); }); };
    for (const auto& [index, socket] : sockets) {
      LocalNode& node = file_.nodes[index];
      node.pid = spawn_node(node, arguments_for(index), socket);
      started_.push_back(node);
    }
  }

  std::vector<std::string> arguments_for(size_t index) const {
    std::vector<std::string> arguments = {"--address=" + file_.nodes[index].address,
                                          "--credentials=" + file_.folder.string(),
                                          fmt::format("--socket={}", kInheritedSocket)};
    for (const std::string& assignment : share_of_machine(wanted_nodes_)) {
      arguments.push_back("--set=" + assignment);
    }
    for (const Address& seed : file_.seeds()) {
      arguments.push_back("--seed=" + seed);
    }
    for (const std::string& assignment : file_.settings) {
      arguments.push_back("--set=" + assignment);
    }
    if (index == 0 && !file_.founded) arguments.emplace_back("--found");
    return arguments;
  }

  void wait_until_joined(const LocalNode& node, Clock::time_point purge_deadline) {
    ApiClient client({node.address}, credentials_);
    while (!client.health()) {
      pause(fmt::format("{} has not joined", node.address));
    }
    const auto is_purging = [&] { return client.health().value_or(Json()).contains("purging"); };
    while (is_purging()) {
      if (Clock::now() > purge_deadline) {
        fmt::print(stderr, "note: {} is still carrying out a purge\n", node.address);
        return;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  void wait_until_serving() {
    ApiClient client({started_.empty() ? file_.addresses() : std::vector{started_.front().address}},
                     credentials_);
    while (true) {
      const Json status = client.get("/v1/status");
      const bool complete = status["log"]["voters"].size() >= status.value("wanted_voters", 0U);
      if (status["serving"] == true && !std::exchange(file_.founded, true)) file_.write();
      if (status["serving"] == true && (complete || !growing_)) return;
      pause(status["serving"] == true ? "the commit log lacks members"
                                      : "the commit log has no leader");
    }
  }

  // Between two looks at the cluster. Throws if there is no point in another.
  void pause(const std::string& what_is_missing) {
    const pid_t ended = waitpid(-1, nullptr, WNOHANG);
    for (const LocalNode& node : started_) {
      if (node.pid != ended) continue;
      throw Error(ErrorCode::kUnavailable, "the node in {} stopped. Its log ends:\n{}",
                  node.dir.string(), last_words_of(node));
    }
    if (Clock::now() > deadline_) {
      Json status = ApiClient(file_.addresses(), credentials_).get("/v1/status");
      throw Error(ErrorCode::kUnavailable,
                  "the cluster does not serve: {}. {} The nodes' logs are in {}", what_is_missing,
                  status["log"]["waiting"].get<std::string>(), file_.folder.string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }

  ClusterFile file_;
  ClientCredentials credentials_;
  size_t wanted_nodes_;
  bool growing_;
  Time deadline_;
  std::vector<LocalNode> started_;
};

bool has_left(const fs::path& folder, const Address& address) {
  const Json status = Target{folder}.connect()->get("/v1/status");
  const Json& nodes = status["nodes"];
  return status["serving"] == true &&
         std::none_of(nodes.begin(), nodes.end(),
                      [&](const Json& node) { return node["address"] == address; });
}

}  // namespace

void start_local_cluster(const UpOptions& options) {
  ServerSettings::from(options.settings);
  posix::make_folder(options.folder);
  const fs::path folder = canonical(options.folder);
  const Descriptor lock = lock_folder(folder);
  const std::optional<ClusterFile> file = ClusterFile::read(folder);
  if (!file && exists(folder / "node1")) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has nodes' folders but no cluster.json; restore it, or use another folder",
                folder.string());
  }
  if (options.tls && !exists(folder / "ca.pem")) {
    if (file)
      throw Error(ErrorCode::kInvalidInput, "--tls is for a new cluster, and {} has one",
                  folder.string());
    Credentials::certify(folder, {});
  }
  if (!file) Credentials::create(folder);
  tend_marks(folder);
  Launch(file.value_or(ClusterFile{folder}), options).run();
}

void restart_local_cluster(const UpOptions& options) {
  ClusterFile::require(options.folder);
  start_local_cluster(options);
  const std::vector<LocalNode> nodes = ClusterFile::require(options.folder).nodes;
  for (const LocalNode& node : nodes) {
    if (has_left(options.folder, node.address)) {
      fmt::print("{0} has left the cluster; `chunkwise down --node {0}` stops it\n", node.address);
      continue;
    }
    // Fewer nodes have no majority without each other, however long one waits.
    if (nodes.size() >= kDefaultNodes) {
      wait_until_stoppable({options.folder}, node.address, "",
                           from_seconds(options.timeout_seconds));
    }
    fmt::print("restarting {}\n", node.address);
    stop_nodes({node});
    start_local_cluster(options);
  }
}

void stop_local_cluster(const fs::path& folder) {
  ClusterFile::require(folder);
  const Descriptor lock = lock_folder(folder);
  stop_nodes(ClusterFile::require(folder).nodes);
}

void retire_local_node(const fs::path& folder, const Address& address) {
  ClusterFile::require(folder);
  const Descriptor lock = lock_folder(folder);
  ClusterFile file = ClusterFile::require(folder);
  const auto found = std::ranges::find(file.nodes, address, &LocalNode::address);
  if (found == file.nodes.end()) {
    throw Error(ErrorCode::kInvalidInput, "{} has no node at {}", folder.string(), address);
  }
  if (!has_left(folder, address)) {
    throw Error(ErrorCode::kInvalidInput,
                "{0} has not left the cluster; run `chunkwise drain {0}`, and wait until "
                "`chunkwise status` no longer lists it",
                address);
  }
  stop_nodes({*found});
  const std::string dir = found->dir.string();
  file.nodes.erase(found);
  file.write();
  fmt::print("{} has stopped for good, and {} may be deleted\n", address, dir);
}

}  // namespace chunkwise
