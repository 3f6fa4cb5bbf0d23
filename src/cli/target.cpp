#include "cli/commands.h"
#include "cli/node_process.h"
#include "io/random.h"

namespace chunkwise {
namespace {

ClientCredentials credentials_of(const Target& target) {
  if (!target.credentials.empty()) return ClientCredentials::read(target.credentials);
  if (!target.folder.empty()) return ClientCredentials::read(target.folder);
  if (target.token.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "--address needs --credentials FOLDER, or CHUNKWISE_TOKEN in the environment");
  }
  ClientCredentials credentials{target.token};
  if (!target.authority.empty()) credentials.tls.emplace(target.authority);
  return credentials;
}

}  // namespace

std::unique_ptr<ApiClient> Target::connect() const {
  if (folder.empty() && addresses.empty()) {
    throw Error(ErrorCode::kInvalidInput, "name the cluster with --dir or --address");
  }
  std::vector<Address> nodes =
      addresses.empty() ? ClusterFile::require(folder).addresses() : addresses;
  Random(secure_random_number()).shuffle(nodes);
  return std::make_unique<ApiClient>(std::move(nodes), credentials_of(*this));
}

std::string table_path(const std::string& table, std::string_view action) {
  validate_table_name(table);
  return fmt::format("/v1/tables/{}{}{}", table, action.empty() ? "" : "/", action);
}

}  // namespace chunkwise
