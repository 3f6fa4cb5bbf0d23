#include <absl/strings/escaping.h>

#include "server/api/json_records.h"
#include "server/api/packed.h"
#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kDefaultPageRecords = 65'536;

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
  for (const std::string& name : *names) {
    const ColumnIndex index = schema.index_of(name);
    if (std::ranges::count(columns, index) == 0) columns.push_back(index);
  }
  return columns;
}

Task<HttpResponse> respond_with(const ApiCall& call, const ReadPoint& point, Page page) {
  const bool packed = call.request.header("accept") == kPackedType;
  HttpResponse response = response_for(point, packed ? kPackedType : kJsonType);
  Json resume;
  if (page.resume) {
    resume = response.headers["chunkwise-resume"] = absl::WebSafeBase64Escape(page.resume->bytes);
  }
  const size_t size = page.records.byte_size();
  response.body =
      co_await call.compute(size, [packed, resume, records = std::move(page.records),
                                   schema = point.table.schema, snapshot = point.snapshot.epoch] {
        if (packed) return pack(schema, records);
        return fmt::format("{{\"snapshot\":{},\"rows\":{},\"resume\":{}}}\n", snapshot,
                           records_to_json(schema, records), to_text(resume));
      });
  co_return response;
}

}  // namespace

Task<HttpResponse> get(ApiCall& call) {
  const JsonObject body = call.json_body({"key"});
  const size_t values = body.require("key", Json::value_t::array).size();
  const ReadPoint point = co_await call.open_table();
  const Schema& schema = point.table.schema;
  if (values != schema.key.size()) {
    throw Error(ErrorCode::kInvalidInput, "the key of '{}' is {}, but {} values were given",
                point.table.name, to_text(to_json(schema)["key"]), values);
  }
  RecordBatch record =
      co_await call.context.jobs.get(point, *key_member(call, body, schema, "key"));
  co_return co_await respond_with(call, point, {std::move(record)});
}

Task<HttpResponse> scan(ApiCall& call) {
  const JsonObject body =
      call.json_body({"columns", "prefix", "from", "before", "limit", "resume"});
  const uint64_t limit = body.count("limit", kDefaultPageRecords);
  if (limit == 0) throw Error(ErrorCode::kInvalidInput, "'limit' must be at least 1");
  const ReadPoint point = co_await call.open_table();
  const Schema& schema = point.table.schema;
  const PageRequest request{KeySet(keys_to_scan(call, body, schema)), columns_to_scan(body, schema),
                            std::min<uint64_t>(limit, kMaxWriteRecords)};
  co_return co_await respond_with(call, point,
                                  co_await call.context.jobs.read_page(point, request));
}

}  // namespace chunkwise::routes
