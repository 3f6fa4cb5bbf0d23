#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "cli/commands.h"
#include "cli/node_process.h"
#include "io/random.h"

namespace chunkwise {
namespace {

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

ClientCredentials credentials_of(const Target& target) {
  const std::filesystem::path& folder =
      target.credentials.empty() ? target.folder : target.credentials;
  if (!folder.empty() && target.token.empty()) {
    ClientCredentials stored = ClientCredentials::read(folder);
    if (!stored.tls && !target.authority.empty() && !target.addresses.empty()) {
      stored.tls.emplace(target.authority);
    }
    return stored;
  }
  ClientCredentials credentials{target.token.empty() ? from_environment("CHUNKWISE_TOKEN")
                                                     : target.token};
  absl::StripAsciiWhitespace(&credentials.token);
  if (credentials.token.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "--address needs --credentials FOLDER, or CHUNKWISE_TOKEN in the environment");
  }
  if (!std::ranges::all_of(credentials.token, absl::ascii_isgraph)) {
    throw Error(ErrorCode::kDenied, "a token is one word, and this one is not");
  }
  if (!folder.empty() && exists(folder / "ca.pem")) {
    credentials.tls.emplace(folder / "ca.pem");
  } else if (!target.authority.empty() && (folder.empty() || !target.addresses.empty())) {
    credentials.tls.emplace(target.authority);
  }
  return credentials;
}

}  // namespace

std::unique_ptr<ApiClient> Target::connect() const {
  std::vector<Address> nodes = addresses;
  if (nodes.empty() && !folder.empty()) nodes = ClusterFile::require(folder).addresses();
  if (nodes.empty())
    nodes = absl::StrSplit(from_environment("CHUNKWISE_ADDRESS"), ',', absl::SkipEmpty());
  if (nodes.empty())
    throw Error(ErrorCode::kInvalidInput, "name the cluster with --dir or --address");
  Random(secure_random_number()).shuffle(nodes);
  return std::make_unique<ApiClient>(std::move(nodes), credentials_of(*this));
}

std::string table_path(const std::string& table, std::string_view action) {
  validate_table_name(table);
  return fmt::format("/v1/tables/{}{}{}", percent_encode(table), action.empty() ? "" : "/", action);
}

std::string path_of(const Json& table, std::string_view action) {
  return fmt::format("{}{}id={}", table_path(table.at("name"), action),
                     action.find('?') == std::string_view::npos ? '?' : '&',
                     table.at("id").get<std::string>());
}

}  // namespace chunkwise
