#include "cli/backup/turns.h"

#include <regex>

#include "base/error.h"
#include "io/real/credentials.h"

namespace chunkwise {
namespace {

constexpr const char* kProbeFile = "catalog.json.probe";
constexpr std::string_view kTurnPrefix = "catalog.json.turn-";
constexpr int kMostListings = 20;

}  // namespace

bool honours_conditions(ObjectStore& store) {
  store.put(kProbeFile, "");
  const auto refuses = [&](const std::optional<std::string>& version) {
    Result<bool> put = capture([&] { return store.put_if(kProbeFile, "", version, [] {}); });
    return put.ok() && !*put;
  };
  return refuses(std::nullopt) && refuses(fmt::format("\"{:032}\"", 0));
}

// Their names sort by turn, and then by step.
ObjectStore::Entries CatalogTurns::files() const {
  static const std::regex pattern(R"(\d{12}-[0-9a-f]{16}-\d{4})");
  ObjectStore::Entries found = store_.list(std::string(kTurnPrefix));
  std::erase_if(found, [](const auto& file) {
    return !std::regex_match(file.first.substr(kTurnPrefix.size()), pattern);
  });
  return found;
}

std::string CatalogTurns::own_file() const {
  return fmt::format("{}-{:04}", prefix_, step_);
}

uint64_t CatalogTurns::last() const {
  const ObjectStore::Entries found = files();
  return found.empty() ? 0 : std::stoull(found.rbegin()->first.substr(kTurnPrefix.size()));
}

std::optional<CatalogTurns::Copy> CatalogTurns::newest_copy() const {
  for (int listings = 0; listings < kMostListings; ++listings) {
    ObjectStore::Entries found = files();
    std::erase_if(found, [](const auto& file) { return file.second.bytes == 0; });
    if (found.empty()) return std::nullopt;
    const std::string& name = found.rbegin()->first;
    if (auto copy = store_.get(name)) return Copy{name, std::move(copy->bytes)};
  }
  throw Error(ErrorCode::kUnavailable, "the server lists a file {}* that it does not have",
              kTurnPrefix);
}

void CatalogTurns::claim(uint64_t turn) {
  prefix_ = fmt::format("{}{:012}-{:016x}", kTurnPrefix, turn, secure_random_number());
  store_.put(own_file(), "");
  start_file();
}

bool CatalogTurns::record(std::string_view catalog) {
  store_.put(own_file(), catalog);
  const ObjectStore::Entries found = files();
  return found.upper_bound(own_file()) == found.end();
}

void CatalogTurns::remove_earlier_files() {
  for (const auto& [name, file] : files()) {
    if (name < own_file()) store_.remove(name);
  }
}

}  // namespace chunkwise
