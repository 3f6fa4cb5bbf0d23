#include "server/audit/audit_purge.h"

#include "base/protocol.h"
#include "server/api/json.h"

namespace chunkwise {

AuditPurge::AuditPurge(const Layout& layout) {
  if (layout.protocol() < kProtocolOf07) return;
  epoch_ = layout.last_purge();
  for (const auto& [id, table] : layout.tables()) {
    if (table.last_purge.epoch && !table.draft)
      tables_[table.name] = {table.created, table.last_purge.epoch};
  }
}

std::optional<std::string> AuditPurge::apply(std::string_view line, Remains* remains) const {
  const size_t start = tables_.empty() ? line.npos : line.find(R"(,"parameters":")");
  if (start == line.npos) return std::nullopt;
  Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  // A crash has torn it, and no search shows it.
  if (!event.is_object()) return std::string(line.substr(0, start));
  if (!event.contains("parameters") || !event.contains("snapshot")) return std::nullopt;

  const Epoch ran{event.value("epoch", event.at("snapshot").get<uint64_t>())};
  std::set<std::string> read{event.value("table", "")};
  for (const Json& table : event.value("tables", Json())) {
    read.insert(table.get<std::string>());
  }
  const auto is_purged = [&](const std::string& table) {
    return tables_.contains(table) && ran < tables_.at(table).purged;
  };
  // Anybody can make a table under the name of one that was dropped.
  const auto is_covered = [&](const std::string& table) {
    return is_purged(table) && ran >= tables_.at(table).created;
  };
  const bool has_parameters = event["parameters"] != "" && event["parameters"] != "{}";
  const bool loses_them = has_parameters && std::ranges::all_of(read, is_covered);
  for (const std::string& table : read) {
    if (remains == nullptr || !is_purged(table)) continue;
    (*remains)[table].insert("sources");
    if (has_parameters && !loses_them) (*remains)[table].insert("parameters");
  }
  if (!loses_them) return std::nullopt;
  event["parameters"] = "";
  event.erase("parameters_sha256");
  event["purged"] = true;
  return to_text(event);
}

}  // namespace chunkwise
