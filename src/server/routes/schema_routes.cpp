// Changes to a table's description: new columns, and retention.

#include "cluster/expirer.h"
#include "server/routes/routes.h"
#include "server/time_units.h"

namespace chunkwise::routes {
namespace {

constexpr uint64_t kMaxKeepSeconds = uint64_t{200} * 366 * 86'400;

// An int's unit is never guessed: too fine a one would delete every record.
uint64_t units_per_second(const Column& column, std::string name) {
  if (column.type != ColumnType::kInt && name.empty()) name = "us";
  const TimeUnit* unit = std::ranges::find(kTimeUnits, name, &TimeUnit::name);
  if (unit != std::end(kTimeUnits) && (column.type == ColumnType::kInt || name == "us")) {
    return unit->per_second;
  }
  throw Error(ErrorCode::kInvalidInput,
              "an int column needs the 'unit' in which it counts from 1970 (s, ms, us or ns), and "
              "a timestamp takes none; '{}' has the type {}",
              column.name, column.type_name());
}

Task<AgreedTime> time_of_day(const ApiCall& call, Asked asked = Asked::kVoters) {
  StoreNode& store = call.context.store;
  return agreed_time(call.context.env, store.view().layout(), store.log().members(), asked);
}

// On one machine a rule goes on from the time at which it is set, so that time must be right.
int64_t checked_time(const AgreedTime& agreed, uint64_t client_time) {
  constexpr int64_t kMostLateSeconds = 3600;
  if (agreed.is_of_two_machines) return agreed.time;
  const int64_t ahead =
      agreed.time - static_cast<int64_t>(std::min<uint64_t>(client_time, agreed.time));
  if (ahead > kMostLateSeconds) {
    throw Error(ErrorCode::kInvalidInput,
                "a rule deletes by the time of day, and the cluster's clock is {} s ahead of this "
                "client's; correct the one that is wrong, and set the rule again",
                ahead);
  }
  if (agreed.jump > kMostLateSeconds) {
    throw Error(ErrorCode::kInvalidInput,
                "a rule deletes by the time of day, and the cluster's clock has jumped {} s ahead "
                "since its nodes were started; correct it or, if it is right, restart them, and "
                "set the rule again",
                agreed.jump);
  }
  return agreed.time - std::max(ahead, agreed.jump);
}

Task<int64_t> time_for_a_rule(const ApiCall& call, uint64_t client_time) {
  AgreedTime agreed = co_await time_of_day(call);
  // One machine may have all the votes, as when the others have been down for a while.
  if (!agreed.is_of_two_machines) agreed = co_await time_of_day(call, Asked::kEveryHost);
  if (!agreed.unheard) co_return checked_time(agreed, client_time);
  throw Error(ErrorCode::kUnavailable,
              "a rule deletes by the time of day, which only one machine is known to have told; "
              "set it once {} "
              "answers or has been drained",
              *agreed.unheard);
}

// Commits the command that `plan` makes for the table, and describes that table if it is still
// there.
Task<HttpResponse> alter(ApiCall& call, std::function<Task<Command>(const TableInfo&)> plan) {
  const ChangeOutcome outcome =
      co_await call.change_once([&](ClientChange change) -> Task<ChangeOutcome> {
        const TableInfo table = co_await call.table_for(change);
        change.note = table.id.value;
        Command command = co_await plan(table);
        if (std::holds_alternative<SetRetention>(command)) {
          call.note_setting(change, "retention of " + table.name);
        }
        co_return co_await call.make_change(change, std::move(command));
      });
  const Layout& layout = call.context.store.view().layout();
  const TableInfo* table = layout.table(TableId{outcome.note});
  co_return json_response(table != nullptr ? describe_table(layout, *table) : Json::object());
}

}  // namespace

Json describe_retention(const TableInfo& table) {
  if (!table.retention) return nullptr;
  const RetentionRule& rule = *table.retention;
  const Column& column = table.schema.columns[rule.column];
  Json json = {{"column", column.name}, {"keep_seconds", rule.keep_seconds}};
  if (column.type == ColumnType::kInt) {
    json["unit"] =
        std::ranges::find(kTimeUnits, rule.units_per_second, &TimeUnit::per_second)->name;
  }
  if (rule.oldest_year != 0) json["oldest_year"] = rule.oldest_year;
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
  co_return co_await alter(call, [&](const TableInfo& table) -> Task<Command> {
    co_return AddColumn{table.id, column};
  });
}

Task<HttpResponse> set_retention(ApiCall& call) {
  const JsonObject body =
      call.json_body({"column", "keep_seconds", "unit", "oldest_year", "client_time"});
  const uint64_t keep = body.count("keep_seconds", 0);
  if (keep == 0 || keep > kMaxKeepSeconds) {
    throw Error(ErrorCode::kInvalidInput, "give 'keep_seconds', from 1 to {}", kMaxKeepSeconds);
  }
  const uint64_t year = body.count("oldest_year", 0);
  if (year > 2100) {
    throw Error(ErrorCode::kInvalidInput, "'oldest_year' must be from 1 to 2100");
  }
  co_return co_await alter(call, [&](const TableInfo& table) -> Task<Command> {
    const ColumnIndex column = table.schema.index_of(body.text("column"));
    const RetentionRule rule{column, keep,
                             units_per_second(table.schema.columns[column], body.text("unit", "")),
                             static_cast<uint32_t>(year)};
    const int64_t now = co_await time_for_a_rule(call, body.count("client_time", UINT64_MAX));
    const ColumnType type = table.schema.columns[column].type;
    if (type == ColumnType::kInt) check_rule_can_delete(rule);
    // A table that was never written needs no snapshot, which may have to wait for a second log.
    co_await call.context.store.client().refresh(call.deadline());
    if ((type == ColumnType::kInt || type == ColumnType::kTimestamp) &&
        (co_await call.find_table()).first_write) {
      const ReadPoint point = co_await call.open_table();
      if (point.table.id != table.id) throw table_dropped_error();
      co_await check_no_time_is_too_early(call.context.jobs, point, rule, now);
      co_await check_some_time_is_likely(call.context.jobs, point, rule);
    }
    co_return SetRetention{table.id, rule, table.retention_set, now};
  });
}

Task<HttpResponse> show_retention(ApiCall& call) {
  const ReadPoint point = co_await call.open_table();
  Json json = describe_retention(point.table);
  if (const std::optional<RetentionRule>& rule = point.table.retention) {
    const Result<> checked = co_await attempt([&]() -> Task<> {
      const int64_t now = (co_await time_of_day(call)).time;
      co_await check_no_time_is_too_early(call.context.jobs, point, *rule, now);
    });
    if (!checked) json["paused"] = checked.error().what();
  }
  co_return json_response(json);
}

Task<HttpResponse> clear_retention(ApiCall& call) {
  return alter(call, [](const TableInfo& table) -> Task<Command> {
    co_return SetRetention{table.id, std::nullopt, table.retention_set};
  });
}

}  // namespace chunkwise::routes
