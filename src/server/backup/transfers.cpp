#include "server/backup/transfers.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/compression.h"
#include "base/probe.h"
#include "io/backoff.h"
#include "server/backup/layer_writer.h"
#include "storage/scanner.h"

namespace chunkwise {
namespace {

constexpr Duration kStepTimeout = 30s;
constexpr Duration kLongestLag = 2s;
constexpr Duration kLongestTransfer = 24h;
constexpr uint64_t kRecordsInRead = 250'000;
constexpr int kNiceness = 19;
// More than the slots, since a cancelled transfer's last call to the place runs on.
constexpr size_t kThreads = 8;

// Low priority alone still let a backup raise the jobs' p99 too much; see
// journal/backups-by-the-nodes.md.
constexpr int kRestAmongJobs = 10;  // So a tenth of each core.
constexpr Duration kJobsLinger = 2s;
constexpr int kStagingPerDecoding = 4;

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec);
}

Error not_shared_error(const Address& node, const BackupPlace& place) {
  return {ErrorCode::kRefused, "{} does not share {}", node, place.url};
}

// Another machine may have a folder of its own by that name. And files are for their owner alone,
// so the command could not read those of another user.
bool may_write(const LayerOrder& order) {
  const std::string catalog = order.place.path_of(kCatalogFile);
  struct stat status{};
  if (stat(catalog.c_str(), &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_uid != geteuid() || access(order.place.url.c_str(), W_OK) != 0) {
    return false;
  }
  const std::string mark = fmt::format(R"("writer":{})", to_text(order.writer));
  return posix::read_file(catalog).value_or("").find(mark) != std::string::npos;
}

bool is_worth_another_try(ErrorCode code) {
  return !is_for_clients(code) || code == ErrorCode::kUnavailable;
}

}  // namespace

Transfers::Transfers(RealEnv& env, StoreNode& store, JobService& jobs,
                     const ServerSettings& settings)
    : env_(env),
      store_(store),
      jobs_(jobs),
      bytes_per_second_(settings.backup_bytes_per_second),
      page_bytes_(std::min(PageRoom::kMostBytes, env.memory().limit() / 128)),
      cores_(settings.worker.workers > 0 ? settings.worker.workers : usable_cores()),
      slots_(2),
      threads_(env.reactor(), kThreads, kNiceness),
      service_(env.rpc()) {
  service_.serve<SaveLayer>([this](SaveLayer request) { return save_here(std::move(request)); });
  service_.serve<RestorePage>(
      [this](RestorePage request) { return restore_here(std::move(request)); });
}

Task<SavedLayer> Transfers::save(SaveLayer request, Duration patience) {
  Key key = request.order.keys.begin;
  return on_a_holder(std::move(request), std::move(key), patience);
}

Task<> Transfers::restore(RestorePage request, Duration patience) {
  Key key = request.near;
  co_await on_a_holder(std::move(request), std::move(key), patience);
}

template <class Request>
Task<typename Request::Reply> Transfers::on_a_holder(Request request, Key key, Duration patience) {
  ClusterView& view = store_.view();
  std::optional<Time> deadline;
  std::set<NodeId> failed;
  for (Backoff backoff(5ms, 200ms); true; co_await env_.sleep(backoff.next(env_.random()))) {
    co_await view.require_available(request.table, {key, key.successor()},
                                    deadline.value_or(env_.now() + patience));
    if (view.layout().table(request.table) == nullptr) throw table_dropped_error();
    std::vector<NodeId> holders = view.layout().range_at(request.table, key).nodes();
    std::erase_if(holders, [&](NodeId node) { return view.is_suspect(node); });
    const auto has_failed = [&](NodeId node) { return failed.contains(node); };
    if (!std::ranges::all_of(holders, has_failed)) std::erase_if(holders, has_failed);
    env_.random().shuffle(holders);
    size_t refusals = 0;
    for (const NodeId node : holders) {
      auto reply = co_await attempt(call_while_alive(node, request));
      if (reply) co_return reply.take();
      const ErrorCode code = reply.error().code();
      if (code == ErrorCode::kOverloaded) continue;
      if (code == ErrorCode::kRefused && ++refusals < holders.size()) continue;
      if (!deadline) deadline = env_.now() + patience;
      if (!is_worth_another_try(code) || env_.now() >= *deadline) reply.take();
      CW_PROBE("backup.holder_failed");
      failed.insert(node);
    }
  }
}

template <class Request>
Task<typename Request::Reply> Transfers::call_while_alive(NodeId node, const Request& request) {
  constexpr int kChecksWithoutLeader = 20;
  const ClusterView& view = store_.view();
  const Address address = view.address_of(node);
  const Incarnation incarnation = view.layout().node(node)->incarnation;
  Completions<typename Request::Reply> call;
  call.add(env_.rpc().call(address, request, kLongestTransfer));
  for (int blind_checks = 0; true;) {
    if (auto done = co_await call.next_within(500ms)) co_return done->result.take();
    blind_checks = view.knows_health() ? 0 : blind_checks + 1;
    const NodeInfo* info = view.layout().node(node);
    if (info == nullptr || info->incarnation != incarnation || view.is_suspect(node) ||
        blind_checks > kChecksWithoutLeader) {
      throw Error(ErrorCode::kUnreachable, "{} does not answer", address);
    }
  }
}

Semaphore::Permit Transfers::take_slot() {
  if (std::optional<Semaphore::Permit> slot = slots_.try_acquire()) return std::move(*slot);
  throw Error(ErrorCode::kOverloaded, "{} is busy with other transfers", env_.address());
}

Task<MemoryBudget::Reservation> Transfers::reserve(uint64_t bytes) {
  MemoryBudget& budget = env_.memory();
  auto memory =
      co_await within(kStepTimeout, budget.reserve(std::min(bytes, budget.reservable() / 2)));
  if (!memory) throw Error(ErrorCode::kUnavailable, "{} is short of memory", env_.address());
  memory->resize(bytes);
  co_return std::move(*memory);
}

template <class Function>
Task<std::invoke_result_t<Function&>> Transfers::compute(Function function, int weight) {
  auto [value, spent] = co_await threads_.run([function = std::move(function)]() mutable {
    const Duration before = thread_time();
    auto made = function();
    return std::pair(std::move(made), thread_time() - before);
  });
  unpaced_work_ += weight * spent;
  co_return std::move(value);
}

Task<> Transfers::pace(uint64_t bytes) {
  const uint64_t shares = jobs_.traces().shares_begun();
  if (std::exchange(job_shares_, shares) != shares) has_jobs_until_ = env_.now() + kJobsLinger;
  const Duration rest = std::exchange(unpaced_work_, {}) * kRestAmongJobs / cores_;
  const Duration by_bytes =
      from_seconds(static_cast<double>(bytes) / static_cast<double>(bytes_per_second_));
  const Time turn = std::max(paced_until_, env_.now());
  paced_until_ = turn + (env_.now() < has_jobs_until_ ? std::max(rest, by_bytes) : by_bytes);
  co_await env_.sleep_until(turn);
}

Task<SavedLayer> Transfers::save_here(SaveLayer request) {
  const Semaphore::Permit slot = take_slot();
  LayerOrder& order = request.order;
  if (order.place.is_folder() && !co_await compute([order] { return may_write(order); })) {
    throw not_shared_error(env_.address(), order.place);
  }
  co_await store_.client().reach(request.snapshot, env_.now() + kStepTimeout);
  TableInfo table = co_await store_.client().find_table(request.table, env_.now() + kStepTimeout);
  if (order.columns > table.schema.columns.size() ||
      order.columns <= std::ranges::max(table.schema.key)) {
    throw Error(ErrorCode::kInvalidInput, "'{}' never had {} columns", table.name, order.columns);
  }
  table.schema.columns.resize(order.columns);
  // What was read, the page, that packed, and that compressed.
  const MemoryBudget::Reservation memory = co_await reserve(4 * page_bytes_);
  if (const auto layer = co_await find_damaged_pages(order)) co_return SavedLayer{.damaged = layer};
  const KeyInterval keys = order.keys;
  auto writer = std::make_shared<LayerWriter>(std::move(order), table.schema, page_bytes_);
  co_await read_into(writer, std::move(table), request.snapshot, keys);
  SavedLayer saved = co_await compute(
      [writer = std::move(writer)]() mutable { return std::exchange(writer, {})->finish(); });
  CW_PROBE("backup.layer_saved");
  co_return saved;
}

Task<std::optional<uint64_t>> Transfers::find_damaged_pages(const LayerOrder& order) {
  const std::shared_ptr<ObjectStore> store = open_store(order.place);
  for (uint64_t layer = 0; layer < order.below.size(); ++layer) {
    for (const BackupFile& page : order.below[layer].pages) {
      co_await pace(page.bytes);
      const auto check = [store, place = order.place, page] {
        return is_sound(*store, place, page);
      };
      if (!co_await compute(check)) co_return layer;
    }
  }
  co_return std::nullopt;
}

// From this node's replica while it has one. The keys may have been split or moved meanwhile.
Task<> Transfers::read_into(std::shared_ptr<LayerWriter> writer, TableInfo table, Epoch snapshot,
                            KeyInterval keys) {
  std::shared_ptr<const View> own;
  std::optional<ReadPoint> elsewhere;
  for (bool tries_own = true; !keys.empty();) {
    if (own && !own->keys.contains(keys.begin)) own.reset();
    if (store_.view().layout().table(table.id) == nullptr && !own) throw table_dropped_error();
    if (!own && tries_own) {
      const KeyInterval part =
          store_.view().layout().range_at(table.id, keys.begin).keys.intersect(keys);
      auto read = co_await attempt(store_.read(table.id, part, snapshot, env_.now() + kLongestLag));
      if (read) own = std::make_shared<const View>(std::move(read->view));
      tries_own = read.ok();
    }
    const KeyInterval part = own ? own->keys.intersect(keys) : keys;
    const PageRequest request{KeySet(part), table.schema.all_columns(), kRecordsInRead};
    Result<Page> page;
    if (own) {
      page = co_await attempt(compute([own, request, most = std::min(kPageBytes, page_bytes_)] {
        return read_page(*own, request, most);
      }));
    } else {
      CW_PROBE("backup.read_elsewhere");
      if (!elsewhere)
        elsewhere =
            co_await jobs_.open(table.name, {.snapshot = snapshot, .timeout = kStepTimeout});
      if (elsewhere->table.id != table.id) throw table_dropped_error();
      elsewhere->deadline = env_.now() + kStepTimeout;
      *page = co_await jobs_.read_page(*elsewhere, request);
    }
    if (!page) {
      store_.report_corrupt(table.id, part);
      own.reset();
      tries_own = false;
      continue;
    }
    co_await pace(page->records.byte_size());
    const std::optional<Key> next = page->resume ? page->resume : part.end;
    const bool goes_on = co_await compute([writer, records = std::move(page->records)]() mutable {
      return writer->add(std::exchange(records, {}));
    });
    if (!goes_on || !next) break;
    keys.begin = *next;
  }
}

Task<Empty> Transfers::restore_here(RestorePage request) {
  const Semaphore::Permit slot = take_slot();
  const TableInfo table =
      co_await store_.client().find_table(request.table, env_.now() + kStepTimeout);
  Result<Bytes> bytes = co_await attempt(compute([place = request.place, file = request.file] {
    return read_file(*open_store(place), place, file);
  }));
  if (!bytes && request.place.is_folder()) throw not_shared_error(env_.address(), request.place);
  Result<size_t> size = capture([&] { return decompressed_size(*bytes, kMostStoredPageBytes); });
  if (!size && size.error().code() == ErrorCode::kCorrupt) {
    throw Error(ErrorCode::kInvalidInput, "{}, so nothing was restored", size.error().what());
  }
  co_await pace(*size);
  // As it came, as columns, sorted, and as segments.
  const MemoryBudget::Reservation memory = co_await reserve(4 * *size);
  RecordBatch records = co_await compute(
      [schema = table.schema, page = bytes.take()] {
        return decode_backup_page(schema, page, kMostStoredPageBytes);
      },
      kStagingPerDecoding);
  co_await store_.stage_load(request.load, table.id, request.page, std::move(records),
                             env_.now() + kStepTimeout,
                             request.deletes ? WriteKind::kDelete : WriteKind::kRestore);
  CW_PROBE("backup.page_restored");
  co_return Empty{};
}

}  // namespace chunkwise
