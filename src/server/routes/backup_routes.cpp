// Backup and restore. A backup is a description of the cluster at one snapshot, and each table's
// records as pages: packed, then compressed. A restore is a bulk load of those pages.

#include "base/compression.h"
#include "cluster/state/state.h"
#include "jobs/placeholder.h"
#include "server/api/backup_page.h"
#include "server/routes/client_numbers.h"
#include "server/routes/page_room.h"
#include "server/routes/range_room.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr size_t kExportBytes = size_t{24} << 20;
constexpr uint64_t kExportRecords = kMaxWriteRecords / 4;
constexpr size_t kMostOrderValues = 2'000'000;

// `read` takes the members of the body, and may throw the JSON library's errors.
template <class Read>
auto read_order(ApiCall& call, Read read) {
  return call.take_body([read](const Bytes& body) {
    try {
      return read(parse_json(body, {.values = kMostOrderValues}));
    } catch (const Json::exception& error) {
      throw Error(ErrorCode::kInvalidInput, "the body must be as the command sends it: {}",
                  error.what());
    }
  });
}

Json describe_for_backup(const Layout& layout, const TableInfo& table) {
  Json json = describe_table(layout, table);
  json["placeholder"] = is_placeholder(table);
  json["creator"] = table.creator;
  json["cuts"] = Json::array();
  for (const Range* range : layout.ranges_in(table.id)) {
    if (range->keys.end) json["cuts"].push_back(key_token(*range->keys.end));
  }
  return json;
}

Bytes as_one_page(const Schema& schema, std::vector<RecordBatch> pages) {
  for (const RecordBatch& page : std::span(pages).subspan(1)) {
    pages.front().append(page.view(schema), 0, page.size);
  }
  return encode_backup_page(schema, pages.front());
}

// With the versions of their columns.
std::map<TableId, uint64_t> published_tables(const Layout& layout) {
  std::map<TableId, uint64_t> tables;
  for (const auto& [id, table] : layout.tables()) {
    if (!table.draft) tables[id] = table.schema.version;
  }
  return tables;
}

// The tables and the streams' offsets are exactly those of the snapshot.
struct BackupPoint {
  Epoch snapshot;
  std::vector<TableId> tables;
  Streams streams;
  std::vector<std::string> left_out;  // The tables of that time that a tag does not keep.
};

// Only the log has the offsets, and this node's layout may be past the epoch of its answer.
Task<BackupPoint> choose_backup_point(const ApiCall& call) {
  StoreNode& store = call.context.store;
  const ClusterView& view = store.view();
  while (true) {
    const auto before = published_tables(view.layout());
    const LogReply reply =
        co_await store.log().query(encode(Question(AskStreamsAndEnds{})), call.deadline());
    co_await store.client().reach(reply.stamp.epoch, call.deadline());
    const auto after = published_tables(view.layout());
    const auto streams = decode<Streams>(reply.bytes);
    const Epoch snapshot =
        streams.all().empty() && streams.ended().empty() ? view.epoch() : reply.stamp.epoch;
    if (snapshot == view.epoch() || before == after)
      co_return BackupPoint{snapshot, keys_of(after), streams};
  }
}

// Nothing says where the streams were then.
Task<BackupPoint> point_of_tag(const ApiCall& call, std::string name) {
  StoreNode& store = call.context.store;
  BackupPoint point{co_await store.snapshots().find_tag(name, call.deadline())};
  const Layout& layout = store.view().layout();
  for (const auto& [id, table] : layout.tables()) {
    if (table.draft || table.created > point.snapshot) continue;
    if (layout.is_tagged(point.snapshot, id)) {
      point.tables.push_back(id);
    } else {
      point.left_out.push_back(table.name);
    }
  }
  co_return point;
}

}  // namespace

Task<HttpResponse> begin_backup(ApiCall& call) {
  StoreNode& store = call.context.store;
  const ClusterView& view = store.view();
  std::optional<std::string> tag;
  if (!call.request.body.empty()) {
    if (const JsonObject body = call.json_body({"to", "tag"});
        body.find("tag", Json::value_t::string))
      tag = body.text("tag");
  }
  const BackupPoint point = co_await (tag ? point_of_tag(call, *tag) : choose_backup_point(call));
  const std::string purges =
      fmt::format("{:016x}-{}", call.context.env.cluster_id(), view.layout().last_purge().value);
  Listing backup(call, {{"snapshot", point.snapshot.value},
                        {"purges", purges},
                        {"tag", tag.value_or("")},
                        {"left_out", point.left_out}});
  const LogReply reply =
      co_await store.log().query(encode(Question(AskLastChanges{})), call.deadline());
  const auto last_changes = decode<AskLastChanges::Answer>(reply.bytes);
  co_await backup.add("tables", point.tables, [&](TableId id) {
    const TableInfo* table = view.layout().table(id);
    if (table == nullptr || !last_changes.contains(id)) {
      throw Error(ErrorCode::kUnavailable, "a table was dropped as the backup began");
    }
    Json json = describe_for_backup(view.layout(), *table);
    json["last_change"] = last_changes.at(id).value;
    json["last_purge"] = table->last_purge.epoch.value;
    for (const StreamEnd& end : point.streams.ended()) {
      if (end.table == id) json["ended_streams"][end.topic] = end.offsets;
    }
    for (const auto& [unused, stream] : point.streams.all()) {
      if (stream.table != id) continue;
      const TableInfo* rejects = view.layout().table(stream.rejects);
      json["streams"][stream.source.topic] = stream.offsets;
      json["stream_options"][stream.source.topic] = {
          {"ignore", stream.ignored},
          {"rejects", rejects != nullptr ? Json(rejects->name) : Json()}};
    }
    return json;
  });
  co_await list_users_for_backup(call, backup);
  co_return backup.finish();
}

Task<HttpResponse> export_page(ApiCall& call) {
  const JsonObject body = call.json_body({"id", "columns", "from", "before"});
  const ReadPoint point = co_await call.open_table();
  const Schema& schema = point.table.schema;
  if (body.text("id") != fmt::format("{:016x}", point.table.id)) {
    throw Error(ErrorCode::kInvalidInput, "the table '{}' was dropped during the backup",
                point.table.name);
  }
  std::shared_ptr<void> kept = call.context.store.snapshots().keep_for_next_page(point.snapshot);
  // Any column that was added since the backup began is left out.
  std::vector<ColumnIndex> columns = schema.all_columns();
  columns.resize(std::clamp<uint64_t>(body.count("columns", columns.size()), 1, columns.size()));
  std::optional<Key> from = parse_key_token(body.text("from", ""));
  std::optional<Key> before;
  if (!body.text("before", "").empty()) before = parse_key_token(body.text("before"));

  std::vector<RecordBatch> pages;
  uint64_t records = 0;
  size_t bytes = 0;
  PageRoom room;
  bool is_full = false;
  while (from && !is_full && bytes < kExportBytes && records < kExportRecords) {
    PageRequest request{KeySet(KeyInterval{*from, before}), columns, kExportRecords};
    const uint64_t held = call.client.held();
    Page page = co_await call.read_page(point, request);
    request.max_records = room.take(page.records);
    if (request.max_records < page.records.size) {
      is_full = true;
      page = {};
      call.client.hold(held);
      if (request.max_records == 0) break;
      page = co_await call.read_page(point, request);
    }
    records += page.records.size;
    bytes += page.records.byte_size();
    pages.push_back(std::move(page.records));
    from = std::move(page.resume);
  }
  HttpResponse response = response_for(point, kBackupPageType);
  response.kept = std::move(kept);
  response.headers["chunkwise-records"] = fmt::to_string(records);
  if (from) response.headers["chunkwise-resume"] = key_token(*from);
  response.body = co_await call.compute(bytes, [schema, pages = std::move(pages)]() mutable {
    return as_one_page(schema, std::move(pages));
  });
  co_return response;
}

Task<HttpResponse> list_cuts(ApiCall& call) {
  constexpr uint64_t kMostParts = 10'000;
  const uint64_t wanted = call.required_number("parts", 1);
  const TableId table = (co_await call.find_table()).id;
  const std::vector<const Range*> ranges = call.context.store.view().layout().ranges_in(table);
  const uint64_t parts = std::min({wanted, kMostParts, ranges.size()});
  std::vector<Key> cuts;
  for (uint64_t part = 1; part < parts; ++part) {
    cuts.push_back(ranges[part * ranges.size() / parts]->keys.begin);
  }
  Listing listing(call);
  co_await listing.add("cuts", std::move(cuts),
                       [](const Key& cut) { return Json(key_token(cut)); });
  co_return listing.finish();
}

Task<HttpResponse> save_layer(ApiCall& call) {
  LayerOrder order =
      co_await read_order(call, [](const Json& body) { return body.get<LayerOrder>(); });
  const ReadPoint point = co_await call.open_table();
  const std::shared_ptr<void> kept =
      call.context.store.snapshots().keep_for_next_page(point.snapshot);
  co_return json_response(
      co_await call.context.transfers.save({point.table.id, point.snapshot.epoch, std::move(order)},
                                           call.deadline() - call.context.env.now()));
}

Task<HttpResponse> restore_page(ApiCall& call) {
  RestorePage request = co_await read_order(call, [](const Json& body) {
    return RestorePage{.place = body.at("place").get<BackupPlace>(),
                       .file = body.at("file").get<BackupFile>(),
                       .near = parse_key_token(body.at("near"))};
  });
  request.table = (co_await call.find_table()).id;
  request.load = load_id(call);
  request.page = call.required_number("page", 0);
  request.deletes = call.flag("deletes");
  co_await call.context.transfers.restore(std::move(request),
                                          call.deadline() - call.context.env.now());
  co_return json_response(Json::object());
}

Task<HttpResponse> cut_table(ApiCall& call) {
  std::vector<Key> cuts = co_await call.take_body([](const Bytes& body) {
    const auto tokens = parse_long_json(body, {"cuts"}).texts("cuts");
    std::vector<Key> keys;
    if (tokens) std::ranges::transform(*tokens, std::back_inserter(keys), parse_key_token);
    return keys;
  });
  co_await call.context.store.client().refresh(call.deadline());
  const TableId table = (co_await call.find_table()).id;
  co_await cut_within_room(call, table, std::move(cuts));
  co_return json_response(Json::object());
}

Task<HttpResponse> import_page(ApiCall& call) {
  const LoadId load = load_id(call);
  const uint64_t number = call.required_number("page", 0);
  StoreNode& store = call.context.store;
  co_await store.client().refresh(call.deadline());
  const TableInfo table = co_await call.find_table();
  auto size = capture([&] { return decompressed_size(call.request.body, kMostStoredPageBytes); });
  if (size && *size > std::max(2 * kMaxWriteBytes, call.context.env.memory().limit() / 4)) {
    throw Error(ErrorCode::kLimitExceeded,
                "a page of {} MiB needs four times that in node_memory_bytes; raise it",
                *size >> 20);
  }
  if (size) co_await call.reserve_for_records(*size);
  RecordBatch page = co_await call.context.env.offload(
      [schema = table.schema, body = std::move(call.request.body)] {
        return decode_backup_page(schema, body, kMostStoredPageBytes);
      });
  const uint64_t records = page.size;
  WriteKind kind = call.flag("update") ? WriteKind::kUpdate : WriteKind::kRestore;
  if (call.flag("deletes")) kind = WriteKind::kDelete;
  co_await stage_or_give_way(
      call, load,
      store.stage_load(load, table.id, number, std::move(page), call.deadline(), kind, call.user,
                       call.token_digest()));
  co_return json_response({{"records", records}});
}

}  // namespace chunkwise::routes
