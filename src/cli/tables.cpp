#include <fmt/ranges.h>

#include <thread>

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
std::string pinned_path(ApiClient& client, const std::string& name, std::string_view action) {
  Result<Json> table = capture([&] { return client.get(table_path(name)); });
  // The change itself says which right it needs.
  const bool is_denied = !table && table.error().code() == ErrorCode::kDenied;
  return is_denied ? table_path(name, action) : path_of(*table, action);
}

Json change_table(const Target& target, std::string method, const std::string& name,
                  std::string_view action, const Json& body = nullptr) {
  const std::unique_ptr<ApiClient> client = target.connect();
  return client->change(std::move(method), pinned_path(*client, name, action), body);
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

void print_kept(const Json& kept) {
  if (kept.is_null()) return;
  if (kept.empty()) return fmt::print("Kept the last writes to them that could be read.\n");
  fmt::print("Kept {} records, from the last writes to them that could be read.\n",
             text_of(kept["records"]));
  if (kept["left_out"] == 0) return;
  fmt::print(
      "Left out {} records or deletes: a later write that is lost may have changed them, or they "
      "are updates of "
      "lost records.\n",
      text_of(kept["left_out"]));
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
  rule["client_time"] = std::time(nullptr);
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
  print_kept(answer.value("kept", Json()));
  print_lost(answer["lost"]);
  if (!answer["lost"].empty()) {
    throw Error(ErrorCode::kUnavailable, "ranges of {} that were left as they are: {}", name,
                answer["lost"].size());
  }
  if (answer["emptied"].empty())
    fmt::print("Every range of {} has a copy. Nothing was changed.\n", name);
}

void refill(const Target& target, const TableOptions& options) {
  const std::unique_ptr<ApiClient> client = target.connect();
  const std::string action = fmt::format("refill?timeout={}", options.timeout_seconds);
  const HttpResponse response = client->send_change(
      "POST", pinned_path(*client, options.name, action), to_text(Json{{"from", options.source}}),
      kJsonType, from_seconds(options.timeout_seconds) + 5s);
  const Json ack = parse_json(response.body);
  fmt::print("put {} records of {} back into {} at snapshot {}\n", text_of(ack["records"]),
             options.source, options.name, text_of(ack["snapshot"]));
  if (ack["passed_over"].empty()) return;
  throw Error(
      ErrorCode::kInvalidInput,
      "the keys {} were given up too, and it is no longer known which were deleted since, so "
      "they were passed over. Unless you have refilled them before, keep {}: stop the "
      "writers, and append the records that are missing",
      fmt::join(ack["passed_over"].get<std::vector<std::string>>(), " and "), options.source);
}

std::string ReadChoice::parameters() const {
  std::string text = snapshot.empty() ? "" : fmt::format("snapshot={}&", percent_encode(snapshot));
  return sample ? fmt::format("{}sample={}&seed={}&", text, *sample, seed) : text;
}

void count_records(const Target& target, const std::string& name, const ReadChoice& read) {
  const Json answer =
      target.connect()->post(table_path(name, "count?" + read.parameters()), Json::object());
  fmt::print("{}\n", text_of(answer["records"]));
}

void print_head(const Target& target, const std::string& name, const ReadChoice& read,
                uint64_t records) {
  const std::unique_ptr<ApiClient> client = target.connect();
  ReadChoice next = read;
  for (Json request; records > 0;) {
    request["limit"] = records;
    const Json page = client->post(table_path(name, "scan?" + next.parameters()), request);
    for (const Json& row : page["rows"]) {
      fmt::print("{}\n", text_of(row));
    }
    records = page["resume"].is_null() ? 0 : records - page["rows"].size();
    request["resume"] = page["resume"];
    next.snapshot = text_of(page["snapshot"]);
  }
}

void delete_prefix(const Target& target, const TableOptions& options) {
  const std::unique_ptr<ApiClient> client = target.connect();
  const Json table = client->get(table_path(options.name));
  const Schema schema = schema_from_json(table["columns"], table["key"]);
  // Numbers go as they were typed, so that they keep their digits. The node refuses what misfits.
  std::vector<std::string> values;
  for (const std::string& word : options.prefix) {
    const size_t place = std::min(values.size(), schema.key.size() - 1);
    const Json parsed = Json::parse(word, nullptr, /*allow_exceptions=*/false);
    const bool is_bare = !is_text(schema.columns[schema.key[place]].type) &&
                         (parsed.is_number() || parsed.is_boolean());
    values.push_back(is_bare ? word : to_text(Json(word)));
  }
  const Json ack = parse_json(
      client
          ->send_change("POST", path_of(table, "delete-prefix"),
                        fmt::format("{{\"prefix\":[{}]}}", fmt::join(values, ",")), kJsonType)
          .body);
  fmt::print("deleted {} records of {} at snapshot {}\n", text_of(ack["records"]), options.name,
             text_of(ack["snapshot"]));
}

namespace {

void print_remains(const Json& remains) {
  if (remains.is_null()) return;
  for (const Json& table : remains.at("rejects")) {
    fmt::print(stderr,
               "note: {} has rejected messages of its streams; delete and purge there too\n",
               table.is_null() ? "a table that you may not read" : text_of(table));
  }
  for (const Json& key : remains.at("bounds")) {
    fmt::print(stderr, "note: a range begins or began at {}, which may be an erased key\n",
               text_of(key));
  }
  if (const Json& more = remains.at("more_bounds"); more != 0)
    fmt::print(stderr, "note: {} more ranges may begin at an erased key\n", text_of(more));
  for (const Json& part : remains.value("audit", Json::array())) {
    fmt::print(stderr,
               "note: the audit record has {} of earlier jobs, which may name erased keys\n",
               text_of(part));
  }
}

}  // namespace

void purge_table(const Target& target, const TableOptions& options) {
  const auto end = std::chrono::steady_clock::now() + from_seconds(options.timeout_seconds);
  const std::unique_ptr<ApiClient> client = target.connect();
  std::string path = pinned_path(*client, options.name, "purge");
  const char separator = path.find('?') == std::string::npos ? '?' : '&';
  Json state = client->change("POST", path + separator + "wait=false", nullptr);
  if (state.contains("epoch")) {
    path += fmt::format("{}epoch={}&snapshot={}", separator, text_of(state["epoch"]),
                        text_of(state["snapshot"]));
  }
  while (state["done"] == false) {
    if (std::chrono::steady_clock::now() >= end) {
      throw Error(ErrorCode::kOutcomeUnknown, "the purge has not finished in time, and goes on: {}",
                  text_of(state["waiting"].front()));
    }
    std::this_thread::sleep_for(250ms);
    Result<Json> next = capture([&] { return client->get(path); });
    if (!next) {
      throw Error(ErrorCode::kOutcomeUnknown, "the purge goes on, but cannot be watched: {}",
                  next.error().what());
    }
    state = next.take();
  }
  fmt::print("purged {} of what was deleted or replaced by snapshot {}\n", options.name,
             text_of(state["snapshot"]));
  for (const Json& node : state["away"]) {
    fmt::print("{} is down, and does so when it returns\n", text_of(node));
  }
  print_remains(state.value("remains", Json()));
}

void add_tag(const Target& target, const std::string& name, const std::string& keep) {
  Json wanted = {{"name", name}};
  if (!keep.empty() && keep != "forever") wanted["keep_seconds"] = parse_age(keep) / 1s;
  const Json tag = target.connect()->change("POST", "/v1/tags", wanted);
  fmt::print("tagged snapshot {} as {}\n", text_of(tag["snapshot"]), name);
}

void list_tags(const Target& target, bool as_json) {
  const Json tags = target.connect()->get("/v1/tags")["tags"];
  if (as_json) return fmt::print("{}\n", tags.dump(2));
  print_rows(tags, {"name", "snapshot", "owner", "made", "expires", "bytes"});
}

void remove_tag(const Target& target, const std::string& name) {
  target.connect()->change("DELETE", "/v1/tags/" + percent_encode(name));
  fmt::print("removed the tag {}\n", name);
}

}  // namespace chunkwise
