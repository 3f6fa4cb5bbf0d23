#include "server/audit/audit_line.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <simdjson.h>

#include "server/api/json.h"

namespace chunkwise {
namespace {

constexpr std::string_view kBeforeTime = R"({"time":")";
constexpr size_t kTimeBytes = std::string_view("2026-01-31T12:00:00.000000Z").size();
constexpr std::string_view kBeforeStep = R"(,"step":)";
constexpr size_t kMostBytesThroughStep = 100;
constexpr size_t kShortMemberBytes = 300;

AuditLine parse(std::string_view text) {
  const simdjson::padded_string padded(text);
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document = parser.iterate(padded);
  AuditLine line;
  for (simdjson::ondemand::field field : document.get_object()) {
    const std::string_view name = field.unescaped_key();
    simdjson::ondemand::value& value = field.value();
    if (name == "user") line.user = value.get_string().value();
    if (name == "action") line.action = value.get_string().value();
    if (name == "source") line.source = value.get_string().value();
    if (name == "status") line.status = value.get_uint64();
    if (name == "node") line.node = NodeId(value.get_uint64().value());
    if (name == "table" || name == "saved_to") line.tables.emplace(value.get_string().value());
    if (name == "of_others") {
      for (simdjson::ondemand::value table : value.get_array()) {
        line.of_others.emplace(table.get_string().value());
      }
    }
    if (name != "tables") continue;
    for (simdjson::ondemand::field table : value.get_object()) {
      line.tables.emplace(table.value().get_string().value());
    }
  }
  return line;
}

}  // namespace

std::optional<AuditLine> AuditLine::read(std::string_view text) {
  try {
    return parse(text);
  } catch (const simdjson::simdjson_error&) {
    return std::nullopt;
  }
}

std::string_view AuditLine::time_of(std::string_view text) {
  return text.starts_with(kBeforeTime) ? text.substr(kBeforeTime.size(), kTimeBytes) : "";
}

std::string_view AuditLine::event_of(std::string_view text) {
  return text.substr(0, text.substr(0, kMostBytesThroughStep).find(kBeforeStep));
}

bool AuditLine::is_arrival(std::string_view text) {
  return text.find(R"(,"status":202)") != text.npos;
}

std::string AuditLine::shortened(std::string_view text) {
  const Json event = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!event.contains("of_others")) return "";
  Json rest;
  for (const auto& [name, value] : event.items()) {
    if (name == "of_others" || to_text(value).size() <= kShortMemberBytes) {
      rest[name] = value;
    } else if (name == "tables") {
      for (size_t place = 0; const Json& table : value) {
        rest[name][std::to_string(++place)] = table;
      }
    } else if (value.is_string()) {
      rest[name] = value.get<std::string>().substr(0, kShortMemberBytes);
    }
  }
  rest["shortened"] = true;
  return to_text(rest);
}

bool AuditLine::matches(const Inquiry& inquiry) const {
  return (action == "source") != inquiry.source.empty() &&
         (inquiry.source.empty() || source == inquiry.source) &&
         (inquiry.user.empty() || user == inquiry.user) &&
         (inquiry.table.empty() || tables.contains(inquiry.table));
}

std::string AuditLine::kind() const {
  constexpr size_t kSubject = 3;  // As in "POST /v1/tables/NAME/purge".
  if (status / 100 == 4) return "refused";
  std::vector<std::string> parts = absl::StrSplit(action, '/');
  if (parts.size() > kSubject) parts[kSubject] = "*";
  return absl::StrJoin(parts, "/");
}

}  // namespace chunkwise
