#include <absl/strings/escaping.h>

#include "server/api/json_records.h"
#include "server/api/packed.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kDefaultPageRecords = 65'536;
// JSON repeats the columns' names in each record, and they can far outweigh the values.
constexpr uint64_t kMostNameBytesInPage = 16 << 20;
constexpr uint64_t kMostTextBytesInPage = 16 << 20;

std::optional<Key> key_member(const ApiCall& call, const JsonObject& body, const Schema& schema,
                              const std::string& name) {
  if (body.find(name, Json::value_t::array) == nullptr) return std::nullopt;
  return key_from_json(schema, raw_json_member(call.request.body, name));
}

KeyInterval keys_to_scan(const ApiCall& call, const JsonObject& body, const Schema& schema) {
  KeyInterval keys{key_member(call, body, schema, "from").value_or(Key{}),
                   key_member(call, body, schema, "before")};
  if (const auto prefix = key_member(call, body, schema, "prefix")) {
    keys = keys.intersect(KeyInterval::with_prefix(*prefix));
  }
  Key resume;
  if (!absl::WebSafeBase64Unescape(body.text("resume", ""), &resume.bytes)) {
    throw Error(ErrorCode::kInvalidInput, "'resume' must be as the last page gave it");
  }
  return keys.intersect({resume});
}

std::vector<ColumnIndex> columns_to_scan(const JsonObject& body, const Schema& schema) {
  const auto names = body.texts("columns");
  if (!names) return schema.all_columns();
  std::vector<ColumnIndex> columns;
  if (names->size() > kMaxColumns) {
    throw Error(ErrorCode::kInvalidInput, "'columns' has over {} names", kMaxColumns);
  }
  for (const std::string& name : *names) {
    const ColumnIndex index = schema.index_of(name);
    if (std::ranges::count(columns, index) == 0) columns.push_back(index);
  }
  return columns;
}

uint64_t name_bytes(const Schema& schema, const std::vector<ColumnIndex>& columns) {
  uint64_t bytes = 1;
  for (const ColumnIndex column : columns) {
    bytes += schema.columns[column].name.size();
  }
  return bytes;
}

bool wants_packed(const ApiCall& call) {
  return call.request.header("accept") == kPackedType;
}

// A page holds a text once, however many records share it, but JSON has it in each.
struct JsonText {
  uint64_t records = 0;  // The first so many, which reach `kMostTextBytesInPage`, or else all.
  uint64_t bytes = 0;
  uint64_t escapes = 0;
};

// A bound that takes no pass over the records.
uint64_t most_json_bytes(const RecordBatch& records) {
  uint64_t text = 0;
  for (const ColumnData& column : records.columns) {
    text += column.text.size();
  }
  return records.byte_size() + std::min(text * records.size, kMostTextBytesInPage);
}

JsonText measure_text(const Schema& schema, const RecordBatch& records) {
  const ColumnBatch view = records.view(schema);
  JsonText text;
  for (; text.records < view.size && text.bytes < kMostTextBytesInPage; ++text.records) {
    for (const ColumnData& column : records.columns) {
      if (column.text.empty()) continue;
      const Field field = view.columns[column.index].field(column.type, text.records);
      const auto* value = std::get_if<std::string_view>(&field);
      if (value == nullptr) continue;
      text.bytes += value->size();
      if (column.type != ColumnType::kStr) continue;
      text.escapes += std::ranges::count_if(*value, [](unsigned char c) { return c < ' '; });
    }
  }
  return text;
}

// For JSON it ends early if its text is long, and memory is reserved for writing that.
Task<Page> read_for_response(const ApiCall& call, const ReadPoint& point, PageRequest request) {
  // A string is copied when it grows.
  constexpr uint64_t kBytesPerEscape = 10;
  constexpr uint64_t kBytesPerRepeat = 3;
  for (const uint64_t before = call.client.held(); true; call.client.hold(before)) {
    const auto page = std::make_shared<Page>(co_await call.read_page(point, request));
    if (wants_packed(call)) co_return std::move(*page);
    const uint64_t size = page->records.byte_size();
    const JsonText text = co_await call.compute(
        most_json_bytes(page->records),
        [page, schema = point.table.schema] { return measure_text(schema, page->records); });
    if (text.records < page->records.size) {
      request.max_records = text.records;  // Only a holder knows the key at which that ends.
      continue;
    }
    const uint64_t more = kBytesPerEscape * text.escapes +
                          kBytesPerRepeat * (text.bytes - std::min(text.bytes, size));
    if (more > size) co_await call.reserve_response(call.client.held() + more);
    co_return std::move(*page);
  }
}

Task<HttpResponse> respond_with(const ApiCall& call, const ReadPoint& point, Page page) {
  const bool packed = wants_packed(call);
  HttpResponse response = response_for(point, packed ? kPackedType : kJsonType);
  Json resume;
  if (page.resume) {
    resume = response.headers["chunkwise-resume"] = absl::WebSafeBase64Escape(page.resume->bytes);
    response.kept = call.context.store.snapshots().keep_for_next_page(point.snapshot);
  }
  const size_t size = packed ? page.records.byte_size() : most_json_bytes(page.records);
  const auto records = std::make_shared<const RecordBatch>(std::move(page.records));
  response.long_body = co_await call.compute(
      size,
      [packed, resume, records, schema = point.table.schema, snapshot = point.snapshot.epoch] {
        if (packed) return Rope(pack(schema, *records));
        Rope text(fmt::format("{{\"snapshot\":{},\"rows\":", snapshot));
        text.append(records_to_json(schema, *records));
        text.append(fmt::format(",\"resume\":{}}}\n", to_text(resume)));
        return text;
      });
  co_return response;
}

}  // namespace

Task<HttpResponse> latest_snapshot(ApiCall& call) {
  const Stamp stamp = co_await call.context.store.log().read_index(call.deadline());
  Json answer = {{"snapshot", stamp.epoch.value}};
  if (const std::string label = call.text("attempt"); !label.empty()) {
    call.require_joined();  // Or the client would wait here, while others could serve it.
    answer["has_attempt"] = call.context.attempts.contains(label);
  }
  co_return json_response(answer);
}

Task<HttpResponse> get(ApiCall& call) {
  const JsonObject body = call.json_body({"key"});
  const size_t values = body.require("key", Json::value_t::array).size();
  const ReadPoint point = co_await call.open_table();
  const Schema& schema = point.table.schema;
  if (values != schema.key.size()) {
    throw Error(ErrorCode::kInvalidInput, "the key of '{}' is {}, but {} values were given",
                point.table.name, to_text(to_json(schema)["key"]), values);
  }
  const Key key = *key_member(call, body, schema, "key");
  Page page = co_await read_for_response(
      call, point, {KeySet(KeyInterval{key, key.successor()}), schema.all_columns(), 1});
  co_return co_await respond_with(call, point, {std::move(page.records)});
}

// Pages of no columns are only counts.
Task<HttpResponse> count(ApiCall& call) {
  const JsonObject body = call.json_body({"prefix", "from", "before"});
  const ReadPoint point = co_await call.open_table();
  PageRequest request{
      KeySet(keys_to_scan(call, body, point.table.schema)), {}, INT64_MAX, /*scattered=*/true};
  uint64_t records = 0;
  while (!request.keys.empty()) {
    const Page page = co_await call.context.jobs.read_page(point, request);
    records += page.records.size;
    request.keys = request.keys.subtract({{}, page.resume});
  }
  HttpResponse response = response_for(point, kJsonType);
  response.body = to_text({{"snapshot", point.snapshot.epoch.value}, {"records", records}}) + '\n';
  co_return response;
}

Task<HttpResponse> scan(ApiCall& call) {
  const JsonObject body =
      call.json_body({"columns", "prefix", "from", "before", "limit", "resume"});
  const uint64_t limit = body.count("limit", kDefaultPageRecords);
  if (limit == 0) throw Error(ErrorCode::kInvalidInput, "'limit' must be at least 1");
  const ReadPoint point = co_await call.open_table();
  const Schema& schema = point.table.schema;
  PageRequest request{KeySet(keys_to_scan(call, body, schema)), columns_to_scan(body, schema),
                      std::min<uint64_t>(limit, kMaxWriteRecords)};
  if (!wants_packed(call)) {
    const uint64_t most = kMostNameBytesInPage / name_bytes(schema, request.columns);
    request.max_records = std::min(request.max_records, most);
  }
  co_return co_await respond_with(call, point,
                                  co_await read_for_response(call, point, std::move(request)));
}

}  // namespace chunkwise::routes
