#include "base/probe.h"
#include "cluster/state/state.h"
#include "server/api/json_records.h"
#include "server/api/packed.h"
#include "server/routes/client_numbers.h"
#include "server/routes/page_room.h"
#include "server/routes/range_room.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kMaxPresplitRanges = 100'000;
constexpr size_t kHarmlessGrowth = 128;

// A request's records, which other threads may read.
class Body {
 public:
  explicit Body(ApiCall& call)
      : call_(call), bytes_(std::make_shared<const Bytes>(std::move(call.request.body))) {}

  // Columns that are left out take memory all the same.
  Task<> reserve_memory(const Schema& schema) const {
    constexpr uint64_t kMostFieldBytes = 9;
    uint64_t records = packed_records(*bytes_);
    if (!is_packed()) {
      records = co_await call_.compute(
          bytes_->size(),
          [bytes = bytes_] {
            return static_cast<uint64_t>(
                std::ranges::count_if(*bytes, [](char c) { return c == '{' || c == '['; }));
          },
          Haste::kWrite);
    }
    const uint64_t fields =
        std::min<uint64_t>(records, most_records(schema)) * schema.columns.size();
    co_await call_.reserve_for_records(
        std::max<uint64_t>(bytes_->size(), fields * kMostFieldBytes));
  }

  // Hands the operations to `finish`, on another thread if they are many.
  template <class Finish>
  auto read(const Schema& schema, WriteKind kind, Finish finish, Haste haste = Haste::kJob) const {
    const bool packed = is_packed();
    // Columns that are left out, and texts that records share, make a short body a lot of work.
    const size_t growth = packed ? packed_records(*bytes_) : 0;
    return call_.compute(
        bytes_->size() * (1 + (growth + schema.columns.size()) / kHarmlessGrowth),
        [=, bytes = bytes_] {
          if (packed) return finish(schema, unpack(schema, *bytes));
          if (kind == WriteKind::kUpdate)
            return finish(schema, Operations{updates_from_json(schema, *bytes)});
          const auto columns = kind == WriteKind::kDelete ? schema.key : schema.all_columns();
          return finish(schema, Operations{records_from_json(schema, columns, *bytes)});
        },
        haste);
  }

 private:
  bool is_packed() const { return call_.request.header("content-type") == kPackedType; }

  const ApiCall& call_;
  std::shared_ptr<const Bytes> bytes_;
};

using TableAction = Task<HttpResponse> (*)(const ApiCall&, const Body&, const TableInfo&);

// To save a round trip the table comes from this node's view, which may not have heard yet that it
// was given a column, or dropped and made again. Then the action is refused, having done nothing,
// and gets another go.
Task<HttpResponse> on_table(ApiCall& call, TableAction action) {
  const Body body(call);
  // The request may have lain in a socket while its records were written and erased.
  co_await call.context.missed_purges.hear_of_all(call.deadline());
  const TableInfo table = co_await call.find_table();
  co_await body.reserve_memory(table.schema);
  Result<HttpResponse> response = co_await attempt(action(call, body, table));
  if (response || response.error().code() != ErrorCode::kInvalidInput) co_return response.take();

  co_await call.context.store.client().refresh(call.deadline());
  const TableInfo current = co_await call.find_table();
  if (current.id == table.id && current.schema == table.schema) co_return response.take();
  CW_PROBE("server.table_was_replaced");
  co_return co_await action(call, body, current);
}

WriteBatch as_batch(const Schema& schema, Operations operations, WriteKind kind) {
  if (kind == WriteKind::kPut) {
    return WriteBatch::make(schema, std::move(operations.records), operations.deletes);
  }
  if (kind == WriteKind::kUpdate && !operations.deletes.empty()) {
    throw Error(ErrorCode::kInvalidInput, "an update cannot delete");
  }
  return WriteBatch::make(schema, std::move(operations.records), kind);
}

BatchId borrow_writer(ApiContext& context) {
  const Epoch now = context.store.client().new_attempt().first_tried_after;
  if (context.idle_writers.empty()) return {{context.env.random().nonzero()}, 1, now};
  const BatchId last = context.idle_writers.back();
  context.idle_writers.pop_back();
  return {last.writer, last.sequence + 1, now};
}

// Clients see the codes that stay between nodes as Unavailable, which would promise too much here.
Task<Epoch> doubt_failure(Task<Epoch> write) {
  try {
    co_return co_await write;
  } catch (const Error& error) {
    if (is_for_clients(error.code())) throw;
    throw Error(ErrorCode::kOutcomeUnknown, "{}", error.what());
  }
}

// A node that takes a batch in, holds it and merges it has about twelve copies at the worst moment.
// The smallest nodes also need a good part of their memory just to run.
void refuse_if_too_large(const WriteBatch& batch, const MemoryBudget& memory) {
  const uint64_t most = std::min(memory.limit() / 15, memory.limit() / 10 - (18 << 20));
  if (batch.byte_size() <= most) return;
  throw Error(ErrorCode::kLimitExceeded,
              "the batch takes {} MiB, and node_memory_bytes ({} MiB) allows {}; write less at a "
              "time, use load, or raise it",
              batch.byte_size() >> 20, memory.limit() >> 20, most >> 20);
}

// This node's own limits are no reason to refuse a retry of a batch that has committed.
Task<Epoch> write_or_recall(const ApiCall& call, const TableInfo& table, WriteRequest request,
                            bool may_be_retry) {
  StoreNode& store = call.context.store;
  const BatchId id = request.id;
  if (const auto old = may_be_retry ? id_before_upgrade(call, id) : std::nullopt) {
    const std::optional<Epoch> epoch = co_await store.client().recall(*old, call.deadline());
    if (epoch && epoch > old->first_tried_after && !id_if_reused(call, id, table, *epoch)) {
      co_await store.wait_for_second_log(*epoch, call.deadline());
      co_return *epoch;
    }
  }
  Result<Epoch> written = co_await attempt([&]() -> Task<Epoch> {
    refuse_if_too_large(request.batch, call.context.env.memory());
    co_return co_await doubt_failure(store.write(std::move(request), call.deadline()));
  });
  const bool met_limit = !written && (written.error().code() == ErrorCode::kLimitExceeded ||
                                      written.error().code() == ErrorCode::kUnavailable);
  if (!met_limit || !may_be_retry || call.context.env.now() >= call.deadline())
    co_return written.take();
  auto first = co_await attempt(store.client().recall(id, call.deadline()));
  const std::optional<Epoch> epoch = first ? *first : std::nullopt;
  if (!epoch) co_return written.take();
  co_await store.wait_for_second_log(*epoch, call.deadline());
  co_return *epoch;
}

template <WriteKind kKind>
Task<HttpResponse> write_batch(const ApiCall& call, const Body& body, const TableInfo& table) {
  const std::optional<BatchId> clients_id = clients_batch_id(call);
  const auto read = [&] {
    return body.read(
        table.schema, kKind,
        [=](const Schema& schema, Operations operations) {
          const uint64_t count = operations.records.size;
          return std::pair(count, as_batch(schema, std::move(operations), kKind));
        },
        Haste::kWrite);
  };
  auto [records, batch] = co_await read();
  const BatchId id = clients_id ? *clients_id : borrow_writer(call.context);
  const auto write_as = [&](BatchId own, WriteBatch sent) {
    return write_or_recall(call, table,
                           {table.id,
                            own,
                            std::move(sent),
                            call.user,
                            call.token_digest(),
                            {},
                            call.request.header("chunkwise-more-time") == "true"},
                           clients_id.has_value());
  };
  const auto write_once = [&]() -> Task<Epoch> {
    const Epoch epoch = co_await write_as(id, std::move(batch));
    const auto anew = clients_id ? id_if_reused(call, id, table, epoch) : std::nullopt;
    if (!anew) co_return epoch;
    auto again = co_await read();
    co_return co_await write_as(*anew, std::move(again.second));
  };
  HttpResponse response = co_await call.acknowledge(write_once(), {{"records", records}});
  call.context.metrics.count_written(call.user, records);
  if (!clients_id) call.context.idle_writers.push_back(id);
  co_return response;
}

uint64_t ranges_wanted(const ApiCall& call, TableId table) {
  if (const auto ranges = call.number("ranges")) return *ranges;
  const std::optional<uint64_t> bytes = call.number("bytes");
  if (!bytes) throw Error(ErrorCode::kInvalidInput, "give the parameter bytes or ranges");
  // Half full, so that they do not split at once; and for a load worth spreading, a whole number
  // for each node.
  const BalanceSettings& sizes = call.context.settings.balance;
  const uint64_t nodes = std::max<size_t>(1, call.context.store.view().layout().nodes().size());
  const uint64_t by_size = *bytes / std::max<uint64_t>(1, sizes.range_bytes / 2) + 1;
  const uint64_t even = (by_size + nodes - 1) / nodes * nodes;
  const uint64_t spread = std::min(even, *bytes / std::max<uint64_t>(1, sizes.spread_bytes));
  return std::min(std::max(by_size, spread), room_for_ranges(call.context, table));
}

// A cut moves back to where its leading key begins, unless that key fills much of the range before.
// Per-key state then starts afresh at it.
std::vector<Key> even_cuts(const Schema& schema, const WriteBatch& sample, uint64_t ranges) {
  ranges = std::min({ranges, sample.size(), kMaxPresplitRanges});
  std::vector<Key> cuts;
  for (uint64_t i = 1; i < ranges; ++i) {
    const std::string_view key = sample.key(i * sample.size() / ranges);
    const std::string_view prefix = leading_prefix(schema, key);
    const bool begins_late = sample.key((4 * i - 1) * sample.size() / (4 * ranges)) < prefix;
    cuts.push_back({Bytes(begins_late ? prefix : key)});
  }
  return cuts;
}

Task<HttpResponse> presplit_table(const ApiCall& call, const Body& body, const TableInfo& table) {
  const uint64_t ranges = ranges_wanted(call, table.id);
  std::vector<Key> cuts = co_await body.read(
      table.schema, WriteKind::kDelete, [=](const Schema& schema, Operations keys) {
        return even_cuts(schema,
                         WriteBatch::make_page(schema, std::move(keys.records), WriteKind::kDelete),
                         ranges);
      });
  // A size only suggests how many.
  if (call.number("ranges") && !table.first_write) {
    co_await cut_exactly(call, table, std::move(cuts));
  } else {
    co_await cut_within_room(call, table.id, std::move(cuts));
  }
  StoreNode& store = call.context.store;
  co_return json_response({{"ranges", store.view().layout().count_in(table.id)}});
}

RecordBatch as_page(const Schema& /*schema*/, Operations operations) {
  if (!operations.deletes.empty()) throw Error(ErrorCode::kInvalidInput, "a load cannot delete");
  return std::move(operations.records);
}

Task<HttpResponse> stage_page(const ApiCall& call, const Body& body, const TableInfo& table) {
  const LoadId load = co_await find_load(call, table.id);
  const uint64_t number = call.required_number("page", 0);
  const WriteKind kind = call.flag("update") ? WriteKind::kUpdate : WriteKind::kPut;
  RecordBatch page = co_await body.read(table.schema, kind, as_page);
  const uint64_t records = page.size;
  co_await stage_or_give_way(
      call, load,
      call.context.store.stage_load(load, table.id, number, std::move(page), call.deadline(), kind,
                                    call.user, call.token_digest()));
  call.context.metrics.count_written(call.user, records);
  co_return json_response({{"records", records}});
}

// Clients try again after Unavailable, which is in vain once the load has been abandoned.
Task<HttpResponse> on_load(ApiCall& call, Task<HttpResponse> step) {
  Result<HttpResponse> response = co_await attempt(std::move(step));
  if (!response && response.error().code() == ErrorCode::kUnavailable &&
      call.context.env.now() < call.deadline()) {
    Result<bool> is_abandoned =
        co_await attempt(call.context.store.client().is_abandoned(load_id(call), call.deadline()));
    if (is_abandoned && *is_abandoned) call.is_settled = call.is_final = true;
  }
  co_return response.take();
}

}  // namespace

Task<HttpResponse> write(ApiCall& call) {
  return on_table(call, write_batch<WriteKind::kPut>);
}

Task<HttpResponse> update(ApiCall& call) {
  return on_table(call, write_batch<WriteKind::kUpdate>);
}

Task<HttpResponse> delete_keys(ApiCall& call) {
  return on_table(call, write_batch<WriteKind::kDelete>);
}

Task<HttpResponse> presplit(ApiCall& call) {
  return on_table(call, presplit_table);
}

Task<HttpResponse> stage(ApiCall& call) {
  return on_load(call, on_table(call, stage_page));
}

Task<HttpResponse> show_load(ApiCall& call) {
  const TableId table = (co_await call.find_table()).id;
  const AskLoadProgress ask{co_await find_load(call, table), table};
  const LogReply reply =
      co_await call.context.store.log().query(encode(Question(ask)), call.deadline());
  const auto load = decode<AskLoadProgress::Answer>(reply.bytes);
  Json json = {{"state", load.pages.empty() ? "new" : "open"}, {"pages", load.pages}};
  if (load.closed) json["state"] = load.committed ? "committed" : "abandoned";
  if (load.committed) json["snapshot"] = load.committed.value;
  co_return json_response(json);
}

Task<HttpResponse> commit(ApiCall& call) {
  const uint64_t pages = call.required_number("pages", 1);
  LoadFence fence;
  if (const auto snapshot = call.number("first_after")) fence.loads = Epoch{*snapshot};
  const auto act = [&](ClientChange change) -> Task<ChangeOutcome> {
    const TableId table = (co_await call.table_for(change)).id;
    const LoadId load = co_await find_load(call, table);
    co_return ChangeOutcome{
        co_await call.context.store.commit_load(load, pages, call.deadline(), change, fence)};
  };
  co_return co_await on_load(call, call.acknowledge(doubt_failure(as_task([&]() -> Task<Epoch> {
    co_return (co_await call.change_once(act)).epoch;
  }))));
}

Task<HttpResponse> abandon(ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  const TableInfo table = co_await call.find_table();
  const AbandonLoad abandon{load_id(call), table.id, call.user};
  co_await call.context.store.client().submit(if_allowed(call.permit(table.id), abandon),
                                              call.deadline());
  co_return json_response(Json::object());
}

}  // namespace chunkwise::routes
