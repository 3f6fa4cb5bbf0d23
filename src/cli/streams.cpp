#include "cli/streams.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <fstream>

#include "cli/printing.h"
#include "server/api/cells.h"

namespace chunkwise {
namespace {

// The node ends it once the brokers are silent, and the client once the node is.
constexpr Duration kLongestCheckOfRejects = 24h;

// No error quotes a line, which may have a password.
Json read_properties(const std::string& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path))
    throw Error(ErrorCode::kInvalidInput, "cannot read {}", path);
  const auto trim = [](std::string text) {
    absl::StripAsciiWhitespace(&text);
    return text;
  };
  Json properties = Json::object();
  int number = 1;
  for (std::string line; std::getline(file, line); ++number) {
    line = trim(std::string(without_byte_order_mark(line)));
    if (line.empty() || line.starts_with('#')) continue;
    const size_t equals = line.find('=');
    const std::string name = trim(line.substr(0, equals));
    if (equals == std::string::npos || percent_encode(name) != name) {
      throw Error(ErrorCode::kInvalidInput, "line {} of {} is not NAME=VALUE", number, path);
    }
    properties[name] = trim(line.substr(equals + 1));
  }
  return properties;
}

}  // namespace

void change_stream(const Target& target, const std::string& action, const StreamOptions& options) {
  Json body = Json::object();
  const auto set = [&](const char* name, const auto& value) {
    if (value) body[name] = *value;
  };
  set("topic", options.topic);
  set("brokers", options.brokers);
  set("rejects", options.rejects);
  set("from", options.from);
  set("partition", options.partition);
  set("offset", options.offset);
  if (!options.ignored.empty()) body["ignore"] = options.ignored;
  if (options.properties_file) body["properties"] = read_properties(*options.properties_file);
  target.connect()->send_change(
      "POST", table_path(options.table, "stream/" + action), to_text(body), kJsonType,
      options.rejects ? std::optional(kLongestCheckOfRejects) : std::nullopt);
}

void print_stream(const Json& stream) {
  fmt::print("stream from {} into {}: {} partitions, lag {}\n", text_of(stream.at("topic")),
             text_of(stream.at("table")), stream.at("partitions").size(),
             stream.at("lag").is_null() ? "unknown" : text_of(stream.at("lag")));
  std::map<std::string, std::vector<int>> stopped;
  for (const Json& each : stream.at("partitions")) {
    if (!each.at("stopped").is_null())
      stopped[text_of(each.at("stopped"))].push_back(each.at("partition"));
  }
  for (const auto& [reason, partitions] : stopped) {
    fmt::print("  stopped in partition {}: {}\n", fmt::join(partitions, ", "), reason);
  }
}

void list_streams(const Target& target, bool as_json) {
  const Json streams = target.connect()->get("/v1/streams").at("streams");
  if (as_json) return fmt::print("{}\n", streams.dump(2));
  for (const Json& stream : streams) {
    print_stream(stream);
    if (!stream.value("has_topic_id", true))
      fmt::print("  no broker has told the topic's id, so it is known only by its records\n");
    print_rows(stream.at("partitions"), {"partition", "offset", "lag", "node"});
  }
}

}  // namespace chunkwise
