#include "server/node.h"

#include <spdlog/spdlog.h>

#include "balance/balancer.h"
#include "base/checksum.h"
#include "cluster/expirer.h"
#include "server/api_server.h"
#include "server/logging.h"
#include "server/settings.h"
#include "server/time_units.h"
#include "worker/process_executor.h"

namespace chunkwise {
namespace {

constexpr Duration kHandOverTimeout = 200ms;

Descriptor open_socket(const NodeOptions& options, const Credentials& credentials) {
  HostAndPort::parse(options.address);
  if (options.socket >= 0) return Descriptor(options.socket);
  return listen_on(options.listen.empty() ? options.address : options.listen,
                   credentials.tls() ? Reach::kAnywhere : Reach::kLoopback);
}

// Keeps a node from reading another cluster's files as its own. A label that is damaged, or cannot
// be written, says nothing: a node must start on a bad disk too.
Task<> claim_folder(Env& env, std::filesystem::path folder) {
  const std::string name = "cluster-id";
  const auto label_for = [](std::string_view id) {
    return fmt::format("{} {:x}\n", id, checksum(id));
  };
  const std::string ours = label_for(fmt::format("{:016x}", env.cluster_id()));

  Result<std::optional<Bytes>> read = co_await attempt(env.disk().read(name));
  const Bytes found = read ? read->value_or("") : "";
  if (found == ours) co_return;
  if (found == label_for(found.substr(0, found.find(' ')))) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{} holds the data of another cluster; use that cluster's credentials, or an empty folder",
        folder.string());
  }
  co_await attempt(env.disk().replace(name, ours));
}

class Node {
 public:
  Node(RealEnv& env, const NodeOptions& options, const ServerSettings& settings)
      : env_(env),
        store_(env, options.seeds, settings.store, options.found),
        balancer_(env, store_, settings.balance),
        expirer_(
            env, store_.member(), store_.view(), store_.client(), settings.store.cluster,
            [] { return std::time(nullptr); }, std::bind_front(&Node::check_retention, this)),
        executor_(make_process_executor(env, settings.worker, options.folder)),
        jobs_(env, store_, *executor_, settings.jobs),
        api_(env, store_, jobs_, settings, options.folder) {}

  Task<> run_until_stopped() {
    co_await env_.reactor().wait_for_stop_signal();
    spdlog::info("stopping on a signal");
    co_await attempt(with_timeout(kHandOverTimeout, store_.member().hand_over()));
    co_await within(kHandOverTimeout, api_.flush_audit());
  }

 private:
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
};

}  // namespace

// Nothing is torn down: a node must survive a crash anyway, so every stop takes that one path.
void run_node(const NodeOptions& options) {
  const ServerSettings settings = ServerSettings::from(options.settings);
  set_up_logging(settings.log_format, settings.log_level, options.address);
  const Credentials credentials(options.credentials);
  RealEnv env(options.address, open_socket(options, credentials), options.folder, credentials,
              settings.io);
  env.memory().set_limit(settings.node_memory_bytes);
  env.run(claim_folder(env, options.folder));

  spdlog::info("starting at {} in {}, with {} MiB of memory", options.address,
               options.folder.string(), settings.node_memory_bytes >> 20);
  const Scheduler::Scope scope(env);
  Node node(env, options, settings);
  try {
    env.run(node.run_until_stopped());
  } catch (const std::exception& error) {
    env.halt(error.what());
  }
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace chunkwise
