#include "server/streams/rejected_bytes.h"

#include <algorithm>

#include "server/api/cells.h"
#include "server/api/json.h"

namespace chunkwise {
namespace {

constexpr size_t kMostRejectedBytes = 1 << 20;
constexpr std::string_view kSpace = " \t\r\n";

// These two are for valid JSON.
size_t end_of_string(std::string_view json, size_t at) {
  for (++at; json[at] != '"'; ++at) {
    if (json[at] == '\\') ++at;
  }
  return at + 1;
}

// The comma or brace that follows the member whose value begins here.
size_t end_of_member(std::string_view json, size_t at) {
  for (size_t depth = 0; depth > 0 || (json[at] != ',' && json[at] != '}');) {
    if (json[at] == '{' || json[at] == '[') ++depth;
    if (json[at] == '}' || json[at] == ']') --depth;
    at = json[at] == '"' ? end_of_string(json, at) : at + 1;
  }
  return at;
}

// It edits the text, so that numbers keep their digits, and a repeated member stays.
Bytes without_values_of(std::string_view json, std::span<const std::string> names) {
  Bytes kept;
  size_t copied = 0;
  for (size_t at = json.find('"'); at != std::string_view::npos; at = json.find('"', at)) {
    const size_t begin = std::exchange(at, end_of_string(json, at));
    const size_t next = json.find_first_not_of(kSpace, at);
    if (json[next] != ':') continue;
    const auto name = Json::parse(json.substr(begin, at - begin)).get<std::string>();
    if (std::ranges::count(names, name) == 0) continue;
    kept.append(json.substr(copied, next + 1 - copied)).append("null");
    copied = at = end_of_member(json, next + 1);
  }
  return kept.append(json.substr(copied));
}

}  // namespace

std::optional<Bytes> rejected_bytes(std::optional<std::string_view> bytes,
                                    std::span<const std::string> ignored) {
  if (!bytes) return std::nullopt;
  if (ignored.empty()) return Bytes(bytes->substr(0, kMostRejectedBytes));
  const std::string_view json = without_byte_order_mark(*bytes);
  const size_t first = json.find_first_not_of(kSpace);
  // The library takes a NUL for the end.
  if (first == std::string_view::npos || json[first] != '{' || std::ranges::count(json, '\0') > 0 ||
      !Json::accept(json))
    return std::nullopt;
  return without_values_of(json, ignored).substr(0, kMostRejectedBytes);
}

}  // namespace chunkwise
