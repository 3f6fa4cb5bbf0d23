// Changes to a table's description: new columns, and retention.

#include "server/routes/routes.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kMaxKeepSeconds = uint64_t{200} * 366 * 86'400;
constexpr uint64_t kSampledRecords = 4096;
// The years 1990 and 2100.
constexpr int64_t kFirstLikelySecond = 631'152'000;
constexpr int64_t kLastLikelySecond = 4'102'444'800;

struct Unit {
  std::string_view name;
  uint64_t per_second;
};
constexpr Unit kUnits[] = {{"s", 1}, {"ms", 1000}, {"us", 1'000'000}, {"ns", 1'000'000'000}};

// An int's unit is never guessed: too fine a one would delete every record.
uint64_t units_per_second(const Column& column, std::string name) {
  if (column.type != ColumnType::kInt && name.empty()) name = "us";
  const Unit* unit = std::ranges::find(kUnits, name, &Unit::name);
  if (unit != std::end(kUnits) && (column.type == ColumnType::kInt || name == "us")) {
    return unit->per_second;
  }
  throw Error(ErrorCode::kInvalidInput,
              "an int column needs the 'unit' in which it counts from 1970 (s, ms, us or ns), and "
              "a timestamp takes none; '{}' has the type {}",
              column.name, column.type_name());
}

// The greatest value of an int column among the table's first records, or 0.
Task<int64_t> sample_time(const ApiCall& call, ColumnIndex column) {
  const ReadPoint point = co_await call.open_table();
  PageRequest request{KeySet::all(), {column}, kSampledRecords};
  int64_t latest = 0;
  for (uint64_t records = 0; records < kSampledRecords;) {
    const Page page = co_await call.context.jobs.read_page(point, request);
    const ColumnBatch batch = page.records.view(point.table.schema);
    for (size_t row = 0; row < batch.size; ++row) {
      const Field field = batch.columns[column].field(ColumnType::kInt, row);
      if (const auto* time = std::get_if<int64_t>(&field)) latest = std::max(latest, *time);
    }
    if (!page.resume) break;
    records += batch.size;
    request.keys = KeySet(KeyInterval{*page.resume});
  }
  co_return latest;
}

// Seconds that are taken for milliseconds all lie in January 1970, and would be deleted at once.
void check_unit(const Column& column, uint64_t per_second, int64_t time) {
  for (const Unit& unit : kUnits) {
    const int64_t second = time / static_cast<int64_t>(unit.per_second);
    if (unit.per_second >= per_second) return;
    if (second < kFirstLikelySecond || second >= kLastLikelySecond) continue;
    throw Error(ErrorCode::kInvalidInput,
                "column '{}' has times such as {}, which lie in 1970 in that unit, so the rule "
                "would delete them all; they seem to be in '{}'",
                column.name, time, unit.name);
  }
}

Task<TableInfo> current_table(const ApiCall& call) {
  co_await call.context.store.client().refresh(call.deadline());
  co_return co_await call.find_table();
}

}  // namespace

Json describe_retention(const TableInfo& table) {
  if (!table.retention) return nullptr;
  const RetentionRule& rule = *table.retention;
  const Column& column = table.schema.columns[rule.column];
  Json json = {{"column", column.name}, {"keep_seconds", rule.keep_seconds}};
  if (column.type == ColumnType::kInt) {
    json["unit"] = std::ranges::find(kUnits, rule.units_per_second, &Unit::per_second)->name;
  }
  if (table.last_expiry() > table.retention_set) {
    json["last_expiry"] = {{"snapshot", table.last_expiry().value},
                           {"before_second", table.expiries.back().before /
                                                 static_cast<int64_t>(rule.units_per_second)}};
  }
  return json;
}

Task<HttpResponse> add_column(ApiCall& call) {
  const JsonObject body = call.json_body({"name", "type"});
  const Column column = Column::parse(body.text("name"), body.text("type"));
  const TableInfo table = co_await current_table(call);
  co_await call.context.store.client().add_column(table.id, column, call.deadline());
  co_return co_await show_table(call);
}

Task<HttpResponse> set_retention(ApiCall& call) {
  const JsonObject body = call.json_body({"column", "keep_seconds", "unit"});
  const uint64_t keep = body.count("keep_seconds", 0);
  if (keep == 0 || keep > kMaxKeepSeconds) {
    throw Error(ErrorCode::kInvalidInput, "give 'keep_seconds', from 1 to {}", kMaxKeepSeconds);
  }
  const TableInfo table = co_await current_table(call);
  const ColumnIndex column = table.schema.index_of(body.text("column"));
  const RetentionRule rule{column, keep,
                           units_per_second(table.schema.columns[column], body.text("unit", ""))};
  if (table.schema.columns[column].type == ColumnType::kInt && rule.units_per_second > 1) {
    check_unit(table.schema.columns[column], rule.units_per_second,
               co_await sample_time(call, column));
  }
  co_await call.context.store.client().set_retention(table.id, rule, call.deadline());
  co_return co_await show_table(call);
}

Task<HttpResponse> clear_retention(ApiCall& call) {
  const TableInfo table = co_await current_table(call);
  co_await call.context.store.client().set_retention(table.id, std::nullopt, call.deadline());
  co_return co_await show_table(call);
}

}  // namespace chunkwise::routes
