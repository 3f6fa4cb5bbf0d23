#include "ingest/store_node.h"

#include <spdlog/spdlog.h>

#include "cluster/log_announcer.h"
#include "cluster/members/overseer.h"
#include "cluster/members/seed_wait.h"
#include "cluster/replicas/replica_copier.h"
#include "ingest/bulk_loader.h"
#include "ingest/copy_counter.h"
#include "ingest/disk_share.h"
#include "ingest/disk_watch.h"
#include "ingest/loss_finder.h"
#include "ingest/purger.h"
#include "ingest/salvage.h"
#include "ingest/subscriber.h"
#include "ingest/trimmer.h"

namespace chunkwise {

void StoreSettings::declare(Settings& settings) {
  log.declare(settings);
  storage.declare(settings);
  cluster.declare(settings);
  ingest.declare(settings);
}

// Each part may use those above it.
struct StoreNode::Parts {
  // The parts that need the disk read and the node joined.
  struct Joined {
    explicit Joined(Parts& node)
        : host(node.env, node.view, *node.store, node.settings.cluster),
          disk(
              node.env, [this, &node] { return host.cannot_sync() || node.files->failing(); },
              node.settings.ingest.chunk_bytes, 2 * node.settings.cluster.heartbeat_interval),
          holder(node.env, node.view, node.log, *node.files, *node.store, node.offers, disk,
                 host.damage_found(), node.settings.ingest),
          copier(node.env, node.view, node.log, *node.store, host, node.settings.cluster),
          heartbeats(node.env, node.view, node.members, node.health, node.settings.cluster,
                     [this, &node]() -> Task<NodeReport> {
                       NodeReport report = co_await host.report();
                       report.disk_failing = disk.failing();
                       report.chunks = holder.vouched();
                       report.may_leave = node.view.is_drained() && !node.has_jobs();
                       report.awaits_trim =
                           node.view.awaits_trim() || (node.joined && purger.awaits_trim());
                       co_return report;
                     }),
          relay(node.env, node.view, node.fetcher, node.offers, heartbeats, node.settings.ingest),
          subscriber(node.env,
                     {node.view, node.log, node.membership, heartbeats, node.health, node.fetcher,
                      holder, *node.store, host},
                     node.settings.storage, node.settings.ingest),
          trimmer(node.env,
                  {node.member, node.state, node.overseer.census(), node.client, node.fetcher,
                   node.intake},
                  node.settings.cluster),
          purger(node.env, {node.view, node.log, node.member, node.state, *node.store, host,
                            *node.files, holder}),
          shares(node.env, node.view, node.log, node.health, *node.store, holder),
          state(node.state) {
      state.on_stray_chunk([this](Epoch expiry) { holder.note_if_late(expiry); });
    }
    ~Joined() { state.on_stray_chunk({}); }

    ReplicaHost host;
    DiskWatch disk;
    ChunkHolder holder;
    ReplicaCopier copier;
    Heartbeats heartbeats;
    Relay relay;
    Subscriber subscriber;
    Trimmer trimmer;
    Purger purger;
    DiskShares shares;
    ClusterState& state;
  };

  Parts(Env& env, const std::vector<Address>& seeds, StoreSettings given)
      : env(env),
        settings(std::move(given)),
        log(env, seeds, settings.log),
        member(env, state, seeds, settings.log),
        announcer(env, member, log, state, overseer.census(), seeds, settings.cluster),
        admission(env, member, state.layout(), overseer.census(), settings.cluster,
                  [seeds] { return seeds; }) {}

  Task<> start(bool found);
  Task<> open_disk();
  Task<> keep_from_leading();
  Task<> scrub_forever();
  std::string trouble() const {
    if (!disk_trouble.empty()) return disk_trouble;
    if (!membership.refusal().empty()) return "was turned away: " + membership.refusal();
    return "waits for the commit log: " + log.trouble();
  }
  Task<> wait_until_joined(Time deadline);
  Task<Epoch> on_two_logs(Task<Epoch> commit, Time deadline);

  Env& env;
  const StoreSettings settings;
  std::function<void()> founded;
  ClusterState state;
  LogClient log;
  LogMember member;
  ClusterView view{env, settings.cluster};
  MemberLink members{env, log};
  PeerHealth health{env, view};
  LogRoute route{env, view, log, member, members, health, settings.cluster};
  ClusterClient client{env, log, view};
  Snapshots snapshots{env, log, member, client, view, settings.cluster};
  Membership membership{env, {log, member, members, route, health, client, view}, settings.cluster};
  Overseer overseer{env, member, state, client, settings.cluster};
  LogAnnouncer announcer;
  Admission admission;
  SeedWait seed_wait{env, view, admission, settings.cluster};
  ChunkKeeper keeper{env, member, state, overseer.census(), client, settings.cluster};
  CopyCounter counter{env, member, state, overseer.census(), keeper};
  LossFinder losses{env, member, state, view, overseer, settings.cluster};
  Fetcher fetcher{env, view, log, members, route, health, settings.ingest};
  Offers offers{env, view, settings.ingest};
  ReplicaCheck replicas{env, view, health, settings.cluster};
  Intake intake{
      env, {view, log, client, members, health, replicas}, settings.cluster, settings.ingest};
  BulkLoader loader{env, view, log, members, client, intake, health, replicas, settings.storage};
  Salvage salvage{env, {view, log, client, fetcher, intake}, settings.ingest};
  std::optional<ReplicaStore> store{std::in_place, env, settings.storage};
  std::optional<ChunkFiles> files;
  std::function<bool()> has_jobs = [] { return false; };
  std::optional<Joined> joined;
  std::string disk_trouble;
  Promise<> ready;
  TaskGroup tasks;
};

Task<> StoreNode::Parts::start(bool found) {
  if (found && settings.listen_before_founding > 0s)
    co_await env.sleep(settings.listen_before_founding);
  while (found) {
    Result<bool> created = co_await attempt(member.bootstrap({}));
    if (created && !*created) {
      spdlog::warn("--found is ignored: this node, its marks or a seed knows of the cluster");
    }
    if (created && founded) founded();
    if (created) break;
    co_await env.sleep(1s);
  }
  std::optional<TaskGroup> while_opening(std::in_place);
  while_opening->spawn(keep_from_leading());
  for (Result<> opened; !(opened = co_await attempt(open_disk()));) {
    const ErrorCode code = opened.error().code();
    if (code != ErrorCode::kDiskFailure && code != ErrorCode::kOverloaded)
      env.halt(opened.error().what());
    disk_trouble = fmt::format("cannot open its data: {}", opened.error().what());
    spdlog::warn("{} {}", env.address(), disk_trouble);
    co_await env.sleep(1s);
  }
  while_opening.reset();
  disk_trouble.clear();
  Epoch held{files->has_files() ? 1U : 0U};
  for (const ReplicaPtr& replica : store->replicas()) {
    held = std::max(held, replica->complete());
  }
  member.note_data_held(held);
  co_await membership.join(store->histories());
  admission.require_seeds(view.layout());
  store->take_history_from([this] { return log.seen(); });
  store->check_history_with([this](Stamp history) { return log.follow(history); });
  joined.emplace(*this);
  fetcher.use_own_holder(joined->holder);
  replicas.use_own_host(joined->host);
  salvage.offer_remains_in(*store);
  ready.set();
  co_await membership.stay_joined();
}

Task<> StoreNode::Parts::open_disk() {
  co_await files.emplace(env, settings.ingest.chunk_file_bytes).open();
  co_await store.emplace(env, settings.storage).open();
  // Their files may have been away during a purge.
  store->undo_purge(ChunkHolder::sent_at(files->first_expiry(), settings.ingest));
}

// Only a leader that has joined trims. The heir is drawn, as it may have the same trouble.
Task<> StoreNode::Parts::keep_from_leading() {
  const Time hangs_at = env.now() + settings.cluster.disk_timeout;
  while (true) {
    co_await env.sleep(1s);
    if (!member.is_leader() || (disk_trouble.empty() && env.now() < hangs_at)) continue;
    const std::vector<Address> voters = member.voters();
    co_await member.hand_over(env.random().pick(voters));
  }
}

// ReplicaHost scrubs the replicas.
Task<> StoreNode::Parts::scrub_forever() {
  const Duration interval = settings.cluster.scrub_interval;
  for (Time scrubbed = env.now(); true;) {
    co_await env.sleep(settings.cluster.file_check_interval());
    const bool all = env.now() - scrubbed >= interval;
    if (all) {
      scrubbed = env.now();
      member.rewrite_files();
    }
    if (joined) co_await attempt(files->scrub(all));
  }
}

Task<> StoreNode::Parts::wait_until_joined(Time deadline) {
  if (joined || co_await until(deadline, ready.future())) co_return;
  throw Error(ErrorCode::kUnavailable, "{} has not yet joined the cluster, and {}", env.address(),
              trouble());
}

// In a cluster of two, a change would otherwise be lost with the voter's disk.
Task<Epoch> StoreNode::Parts::on_two_logs(Task<Epoch> commit, Time deadline) {
  const Epoch epoch = co_await commit;
  // A commit may end just after its deadline.
  deadline = std::max(deadline, env.now() + 500ms);
  if (co_await until(deadline, member.wait_for_copy(epoch))) co_return epoch;
  throw Error(ErrorCode::kOutcomeUnknown,
              "the change is in the commit log of {} alone, as no other node has saved its copy in "
              "time; see `chunkwise status`",
              log.members().front());
}

Task<> StoreNode::wait_for_second_log(Epoch epoch, Time deadline) {
  co_await parts_->on_two_logs(as_task([epoch]() -> Task<Epoch> { co_return epoch; }), deadline);
}

StoreNode::StoreNode(Env& env, std::vector<Address> seeds, StoreSettings settings, bool found)
    : parts_(std::make_unique<Parts>(env, seeds, std::move(settings))) {
  parts_->member.refer_to(parts_->log);
  parts_->tasks.spawn(parts_->start(found));
  parts_->tasks.spawn(parts_->scrub_forever());
}

StoreNode::~StoreNode() = default;

void StoreNode::once_founded(std::function<void()> action) {
  parts_->founded = std::move(action);
}

void StoreNode::expect_seeds(std::function<std::vector<Address>()> seeds) {
  parts_->admission.take_seeds_from(std::move(seeds));
}

Task<> StoreNode::wait_for_seeds(Time deadline) {
  return parts_->seed_wait.wait(deadline);
}

Task<> StoreNode::ready() {
  return as_task(parts_->ready.future());
}

std::string StoreNode::trouble() const {
  return parts_->trouble();
}

Task<Epoch> StoreNode::write(WriteRequest request, Time deadline) {
  if (!request.id.writer || request.id.sequence == 0) {
    throw Error(ErrorCode::kInvalidInput, "a batch needs a writer id and a sequence, both above 0");
  }
  co_await parts_->wait_until_joined(deadline);
  if (request.batch.empty()) co_return (co_await parts_->log.read_index(deadline)).epoch;
  co_await parts_->joined->shares.require(request.table, request.batch, request.user);
  auto batch = std::make_shared<const WriteBatch>(std::move(request.batch));
  BatchInfo info{request.table,
                 request.id,
                 std::move(request.user),
                 std::move(request.token),
                 std::move(request.advance),
                 batch->has_deletes()};
  co_return co_await parts_->on_two_logs(
      parts_->intake.write(std::move(info), {request.table, std::move(batch)}, deadline,
                           request.has_more_time, request.offsets_read_at),
      deadline);
}

Task<> StoreNode::stage_load(LoadId load, TableId table, uint64_t page, RecordBatch records,
                             Time deadline, WriteKind kind, std::string user, std::string token,
                             LoadOrigin origin) {
  co_await parts_->wait_until_joined(deadline);
  co_await parts_->loader.stage(load, table, page, std::move(records), deadline, kind,
                                std::move(user), std::move(token), parts_->joined->shares,
                                std::move(origin));
}

Task<Epoch> StoreNode::commit_load(LoadId load, uint64_t pages, Time deadline, ClientChange change,
                                   LoadFence fence, std::optional<PublishDraft> publish,
                                   std::optional<CheckedEpochs> checked,
                                   std::vector<TableId> sources) {
  return parts_->on_two_logs(parts_->loader.commit(load, pages, deadline, std::move(change), fence,
                                                   publish, checked, std::move(sources)),
                             deadline);
}

Salvage& StoreNode::salvage() {
  return parts_->salvage;
}

Task<LocalRead> StoreNode::read(TableId table, KeyInterval keys, Epoch snapshot, Time deadline,
                                ReadPurpose purpose) {
  if (!parts_->joined) {
    throw Error(ErrorCode::kStale, "{} is still starting", parts_->env.address());
  }
  co_return co_await parts_->joined->subscriber.read(table, std::move(keys), snapshot, deadline,
                                                     std::move(purpose));
}

void StoreNode::report_corrupt(TableId table, const KeyInterval& keys) {
  if (parts_->joined) parts_->joined->host.suspect_damage(table, keys);
}

void StoreNode::note_read(TableId table, const KeyInterval& keys, Duration time) {
  if (parts_->joined) parts_->joined->host.note_read(table, keys, time);
}

std::string StoreNode::purge_awaits(Epoch epoch, TableId table) {
  view().want(epoch);
  if (!parts_->joined || view().epoch() < epoch) return "news from the commit log";
  parts_->joined->host.sync_soon();
  return parts_->joined->purger.awaited(epoch, table);
}

void StoreNode::stay_for(std::function<bool()> has_jobs) {
  parts_->has_jobs = std::move(has_jobs);
}

ClusterView& StoreNode::view() {
  return parts_->view;
}

PeerHealth& StoreNode::health() {
  return parts_->health;
}

ClusterClient& StoreNode::client() {
  return parts_->client;
}

Snapshots& StoreNode::snapshots() {
  return parts_->snapshots;
}

LogClient& StoreNode::log() {
  return parts_->log;
}

LogMember& StoreNode::member() {
  return parts_->member;
}

const ReplicaStore& StoreNode::replicas() const {
  return *parts_->store;
}

const Layout& StoreNode::leader_layout() const {
  return parts_->state.layout();
}

void StoreNode::on_leader_layout_change(std::function<void(const LayoutChange&)> listener) {
  parts_->state.on_change(std::move(listener));
}

const Census& StoreNode::census() const {
  return parts_->overseer.census();
}

const Streams& StoreNode::leader_streams() const {
  return parts_->state.streams();
}

bool StoreNode::holds_chunks(NodeId node) const {
  return parts_->state.holds_chunks(node);
}

bool StoreNode::chunks_whole_through(Epoch epoch) const {
  return parts_->keeper.whole_through(epoch);
}

}  // namespace chunkwise
