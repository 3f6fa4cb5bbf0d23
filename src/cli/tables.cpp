#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/printing.h"
#include "io/settings.h"

namespace chunkwise {
namespace {

std::string key_of(const Json& table) {
  return fmt::to_string(fmt::join(table["key"].get<std::vector<std::string>>(), ", "));
}

// Settings have no unit above the hour.
Duration parse_age(const std::string& text) {
  const bool in_days = text.ends_with('d');
  Duration age{};
  Settings parser;
  parser.add("--keep", age, "");
  parser.apply("--keep=" + (in_days ? text.substr(0, text.size() - 1) + "h" : text));
  if (!in_days) return age;
  if (age > Duration::max() / 24) {
    throw Error(ErrorCode::kInvalidInput, "--keep {} is too long; give --keep forever", text);
  }
  return 24 * age;
}

// However late the request arrives, it is for the table that has the name now.
Json change_table(const Target& target, std::string method, const std::string& name,
                  std::string_view action, const Json& body = nullptr) {
  const std::unique_ptr<ApiClient> client = target.connect();
  Result<Json> table = capture([&] { return client->get(table_path(name)); });
  // The change itself says which right it needs.
  const bool is_denied = !table && table.error().code() == ErrorCode::kDenied;
  return client->change(std::move(method),
                        is_denied ? table_path(name, action) : path_of(*table, action), body);
}

void print_lost(const Json& ranges) {
  for (const Json& range : ranges) {
    for (const Json& keys : range["keys"]) {
      fmt::print("No copy in reach of the keys {}, in range {}.\n", text_of(keys),
                 text_of(range["range"]));
    }
    for (const Json& note : range["notes"]) {
      fmt::print("  {}.\n", text_of(note));
    }
  }
}

}  // namespace

void list_tables(const Target& target, bool as_json) {
  Json tables = target.connect()->get("/v1/tables")["tables"];
  if (as_json) return fmt::print("{}\n", tables.dump(2));
  for (Json& table : tables) {
    table["key"] = key_of(table);
    table["columns"] = table["columns"].size();
  }
  print_rows(tables, {"name", "columns", "ranges", "key"});
}

void describe_table(const Target& target, const std::string& name, bool as_json) {
  const Json table = target.connect()->get(table_path(name));
  if (as_json) return fmt::print("{}\n", table.dump(2));
  fmt::print("table {}, key ({}), ranges: {}\n", name, key_of(table), text_of(table["ranges"]));
  if (const Json rule = table.value("retention", Json()); !rule.is_null()) {
    fmt::print("records go when {} is over {} s old\n", text_of(rule["column"]),
               text_of(rule["keep_seconds"]));
    const Json state = target.connect()->get(table_path(name, "retention"));
    if (state.contains("paused")) fmt::print("but none go now: {}\n", text_of(state["paused"]));
  }
  Json columns = Json::array();
  for (const auto& [column, type] : table["columns"].items()) {
    columns.push_back({{"column", column}, {"type", type}});
  }
  fmt::print("\n");
  print_rows(columns, {"column", "type"});
}

void drop_table(const Target& target, const std::string& name) {
  change_table(target, "DELETE", name, "");
  fmt::print("dropped {}\n", name);
}

void add_column(const Target& target, const TableOptions& options) {
  const std::string type = options.type.ends_with('?') ? options.type : options.type + '?';
  change_table(target, "POST", options.name, "columns", {{"name", options.column}, {"type", type}});
  fmt::print("added {}: {} to {}\n", options.column, type, options.name);
}

void set_retention(const Target& target, const TableOptions& options) {
  if (options.keep == "forever") {
    change_table(target, "DELETE", options.name, "retention");
    return fmt::print("{} keeps all its records\n", options.name);
  }
  if (options.column.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "name the column that holds a record's time with --column");
  }
  Json rule = {{"column", options.column}, {"keep_seconds", parse_age(options.keep) / 1s}};
  if (!options.unit.empty()) rule["unit"] = options.unit;
  if (options.oldest_year != 0) rule["oldest_year"] = options.oldest_year;
  change_table(target, "POST", options.name, "retention", rule);
  fmt::print("{} drops records when {} is over {} old\n", options.name, options.column,
             options.keep);
}

void give_up_ranges(const Target& target, const TableOptions& options) {
  const std::string& name = options.name;
  if (!options.accept_loss) {
    const Json lost = target.connect()->get(table_path(name, "lost-ranges"))["lost"];
    if (lost.empty()) return fmt::print("Every range of {} has a copy.\n", name);
    print_lost(lost);
    return fmt::print("Nothing was changed. --accept-loss empties them, for good.\n");
  }
  const Json answer = change_table(
      target, "POST", name, "give-up-ranges",
      {{"accept_loss", true}, {"gone", options.gone}, {"discard_older", options.discard_older}});
  for (const Json& keys : answer["emptied"]) {
    fmt::print("Emptied the keys of {} {}, at snapshot {}.\n", name, text_of(keys),
               text_of(answer["snapshot"]));
  }
  print_lost(answer["lost"]);
  if (!answer["lost"].empty()) {
    throw Error(ErrorCode::kUnavailable, "ranges of {} that were left as they are: {}", name,
                answer["lost"].size());
  }
  if (answer["emptied"].empty())
    fmt::print("Every range of {} has a copy. Nothing was changed.\n", name);
}

}  // namespace chunkwise
