#include "server/node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "balance/balancer.h"
#include "base/checksum.h"
#include "cluster/expirer.h"
#include "io/host.h"
#include "io/real/machine_id.h"
#include "server/credentials_watch.h"
#include "server/founding_record.h"
#include "server/http/api_server.h"
#include "server/logging.h"
#include "server/settings.h"
#include "server/time_units.h"
#include "worker/build_stamp.h"
#include "worker/process_executor.h"

namespace chunkwise {
namespace {

constexpr Duration kHandOverTimeout = 200ms;
constexpr Duration kLeavingTimeout = 3s;
constexpr Duration kAuditTimeout = 2s;
constexpr Duration kFoundingTimeout = 5s;

Descriptor open_socket(const NodeOptions& options, const Credentials& credentials) {
  HostAndPort::parse(options.address);
  if (options.socket >= 0) return Descriptor(options.socket);
  return listen_on(options.listen.empty() ? options.address : options.listen,
                   credentials.tls() ? Reach::kAnywhere : Reach::kLoopback);
}

[[noreturn]] void exit_at_once() {
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_SUCCESS);
}

// Keeps a node from reading another cluster's files as its own. A label that is damaged, or cannot
// be read or written, says nothing: a node must start on a bad disk too. Then it returns false.
Task<bool> claim_folder(Env& env, std::filesystem::path folder) {
  const std::string name = "cluster-id";
  const auto label_for = [](std::string_view id) {
    return fmt::format("{} {:x}\n", id, checksum(id));
  };
  const std::string ours = label_for(fmt::format("{:016x}", env.cluster_id()));

  Result<std::optional<Bytes>> read = co_await attempt(env.disk().read(name));
  if (!read) co_return false;
  const Bytes found = read->value_or("");
  if (found == ours) co_return true;
  if (found == label_for(found.substr(0, found.find(' ')))) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{} holds the data of another cluster; use that cluster's credentials, or an empty folder",
        folder.string());
  }
  co_return (co_await attempt(env.disk().replace(name, ours))).ok();
}

// Where the founding cannot be recorded, a command line with --found never serves, and so cannot
// be a service's.
Task<> found_and_stop(Env& env, StoreNode& store, Duration listen) {
  co_await env.sleep(listen);
  const bool founded = co_await store.member().bootstrap({});
  spdlog::info("{}. Now start this node without --found",
               founded ? "the cluster is created" : "the cluster exists already");
}

// The nodes of a machine without seeds must find each other.
const std::vector<Address>& contacts_of(const NodeOptions& options) {
  return options.seeds.empty() ? options.run_together : options.seeds;
}

// That the machine as a whole has had seeds, or its cluster other machines.
FoundingRecord record_of_machine(const NodeOptions& options) {
  return FoundingRecord::of_seeds(options.credentials, Address(host_of(options.address)));
}

class Node {
 public:
  Node(RealEnv& env, const NodeOptions& options, const ServerSettings& settings, bool found)
      : env_(env),
        store_(env, contacts_of(options), settings.store, found),
        balancer_(env, store_, settings.balance, [] { return std::time(nullptr); }),
        expirer_(
            env, store_.member(), store_.view(), store_.client(), settings.store.cluster,
            [] { return std::time(nullptr); }, std::bind_front(&Node::check_retention, this),
            boot_id().value_or(std::string(kUnknownMachine)), seconds_since_boot),
        executor_(make_process_executor(
            env, settings.worker, std::bind_front(&ApiServer::may_read, &api_), options.folder,
            std::bind_front(&Node::starts_in_maintenance, this))),
        jobs_(env, store_, *executor_, settings.jobs),
        api_(env, store_, jobs_, settings, options.folder) {
    // On the event loop, so that the new log answers nobody meanwhile.
    store_.once_founded([&env, record = FoundingRecord(options.credentials)] {
      const Result<> ended = capture([&] { record.end_founding(env.address()); });
      if (!ended) env.halt(ended.error().what());
    });
    if (options.later_seeds) store_.expect_seeds(options.later_seeds);
    const auto seeded = FoundingRecord::of_seeds(options.credentials, options.address);
    if (seeded.exists()) store_.member().note_earlier_seeds();
    tasks_.spawn(keep_records_once_joined(options));
  }

  Task<> run_until_stopped(Task<> stop_signal, bool found) {
    co_await std::move(stop_signal);
    spdlog::info("stopping on a signal");
    // The next start may lack --found.
    if (found) co_await within(kFoundingTimeout, store_.ready());
    co_await within(kLeavingTimeout, jobs_.leave());
    co_await attempt(with_timeout(kHandOverTimeout, store_.member().hand_over(heir())));
    co_await api_.hand_over_jobs();
    co_await within(kAuditTimeout, api_.flush_audit());
  }

 private:
  Task<bool> starts_in_maintenance() {
    co_await store_.ready();
    co_return store_.view().layout().in_maintenance().contains(store_.view().self());
  }

  // Those in maintenance may be stopping along with this node. Otherwise the log chooses.
  std::optional<Address> heir() {
    const Layout& layout = store_.view().layout();
    if (layout.in_maintenance().empty()) return std::nullopt;
    std::vector<LogSeatStatus> seats = store_.member().status().seats;
    std::erase_if(seats, [&](const LogSeatStatus& seat) {
      const NodeInfo* node = layout.node_at(seat.address);
      return node == nullptr || node->maintenance || seat.address == env_.address() ||
             !seat.voter || !seat.in_touch || seat.standing != Standing::kSound;
    });
    if (seats.empty()) return std::nullopt;
    return std::ranges::max(seats, {}, &LogSeatStatus::synced).address;
  }

  // So that --found is spent on every machine that can keep the record, not only the founder's.
  // One that has joined without seeds is known to be alone.
  Task<> keep_records_once_joined(NodeOptions options) {
    co_await store_.ready();
    co_await attempt(env_.offload(
        [options] {
          if (contacts_of(options).empty())
            FoundingRecord::of_seeds(options.credentials, options.address).remove();
          return FoundingRecord(options.credentials).claim();
        },
        Haste::kUpkeep));
    if (options.seeds.empty() && !options.run_together.empty())
      co_await record_other_machines(record_of_machine(options));
  }

  Task<> record_other_machines(FoundingRecord record) {
    Signal changed;
    const auto listening = store_.view().listen([&](const LayoutChange*) { changed.notify(); });
    for (std::optional<bool> recorded; true; co_await changed.wait()) {
      const bool has_others = std::ranges::any_of(store_.view().layout().nodes(), [&](auto& node) {
        return host_of(node.second.address) != host_of(env_.address());
      });
      if (std::exchange(recorded, has_others) == has_others) continue;
      co_await attempt(env_.offload(
          [record, has_others] {
            if (!has_others) record.remove();
            return has_others && record.claim();
          },
          Haste::kWrite));
    }
  }

  Task<Epoch> check_retention(TableInfo table, int64_t now) {
    const ReadPoint point = co_await jobs_.open(table.name, {});
    if (point.table.id != table.id) throw table_dropped_error();
    co_await check_no_time_is_too_early(jobs_, point, *table.retention, now);
    co_return point.snapshot.epoch;
  }

  RealEnv& env_;
  StoreNode store_;
  Balancer balancer_;
  Expirer expirer_;
  std::unique_ptr<Executor> executor_;
  JobService jobs_;
  ApiServer api_;
  TaskGroup tasks_;
};

}  // namespace

// Nothing is torn down: a node must survive a crash anyway, so every stop takes that one path.
void run_node(const NodeOptions& options) {
  std::signal(SIGHUP, SIG_IGN);  // Until the watch takes it.
  ServerSettings settings = ServerSettings::from(options.settings);
  ClusterSettings& cluster = settings.store.cluster;
  if (cluster.machine.empty()) cluster.machine = machine_id(options.address);
  cluster.run_together = options.run_together;
  settings.store.log.machine = cluster.machine;
  settings.jobs.build = worker::kBuildStamp;
  set_up_logging(settings.log_format, settings.log_level, options.address);
  const Credentials credentials(options.credentials);
  RealEnv env(options.address, open_socket(options, credentials), options.folder, credentials,
              settings.io);
  env.memory().set_limit(settings.node_memory_bytes);
  bool is_labelled = false;
  env.run(as_task([&]() -> Task<> { is_labelled = co_await claim_folder(env, options.folder); }));

  spdlog::info("starting at {} in {}, with {} MiB of memory", options.address,
               options.folder.string(), settings.node_memory_bytes >> 20);
  const Scheduler::Scope scope(env);
  const CredentialsWatch watch(env);
  if (options.seeds == std::vector{options.address}) {
    spdlog::warn(
        "this node's only seed is itself, so after a reboot it may wait for an operator. Give it "
        "other nodes as seeds, or none if it is to stay alone");
  }
  std::ignore = capture([&] {
    if (!contacts_of(options).empty())
      FoundingRecord::of_seeds(options.credentials, options.address).claim();
    if (!options.seeds.empty() && !options.run_together.empty()) record_of_machine(options).claim();
  });
  if (!options.seeds.empty() || record_of_machine(options).exists())
    settings.store.log.no_witnesses = options.run_together;
  const FoundingRecord record(options.credentials);
  if (options.found && !is_labelled && !record.exists()) {
    throw Error(ErrorCode::kDiskFailure, "cannot create a cluster, as {} cannot be written to",
                options.folder.string());
  }
  // Its log may have been created, and is about to serve.
  if (!options.found) std::ignore = capture([&] { record.end_founding(env.address()); });
  // Before the founding begins, so that a stop lets it end.
  std::optional stop_signal = env.reactor().wait_for_stop_signal();
  Result<bool> found =
      capture([&] { return options.found && record.begin_founding(env.address()); });
  // A living cluster's leader calls out to its seeds, and to the nodes that it misses.
  const Duration listen = 4 * settings.store.cluster.heartbeat_interval;
  if (!found) {
    stop_signal.reset();  // Nothing is spent, so a signal may end the process.
    spdlog::info("this node will create the cluster and stop: {}", found.error().what());
    StoreNode store(env, contacts_of(options), settings.store);
    env.run(found_and_stop(env, store, listen));
    exit_at_once();
  }
  if (options.found && !*found) {
    spdlog::warn(
        "--found is ignored: {} says that this cluster was created already, so the node looks for "
        "it. For a new cluster, make new credentials with `chunkwise init` in an empty folder",
        record.path().string());
  }
  const auto is_elsewhere = [&](const Address& seed) {
    return host_of(seed) != host_of(options.address);
  };
  if (std::ranges::any_of(options.seeds, is_elsewhere) ||
      (options.run_together.empty() && options.seeds == std::vector{options.address}))
    settings.store.listen_before_founding = listen;
  Node node(env, options, settings, *found);
  try {
    env.run(node.run_until_stopped(std::move(*stop_signal), *found));
  } catch (const std::exception& error) {
    env.halt(error.what());
  }
  exit_at_once();
}

}  // namespace chunkwise
