#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <unistd.h>

#include <mutex>

#include "cli/commands.h"
#include "cli/node_process.h"
#include "io/random.h"

namespace chunkwise {
namespace {

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::string checked(std::string token) {
  if (std::ranges::all_of(token, absl::ascii_isgraph)) return token;
  throw Error(ErrorCode::kDenied, "a token is one word, and this one is not");
}

// The Python client answers each message on this socket with the token that its function gives.
std::string ask_for_token(int socket) {
  constexpr size_t kMostTokenBytes = 64 << 10;
  static std::mutex turn;
  const std::scoped_lock lock(turn);
  std::string token(kMostTokenBytes, '\0');
  ssize_t size = TEMP_FAILURE_RETRY(send(socket, "?", 1, MSG_NOSIGNAL));
  if (size > 0) size = TEMP_FAILURE_RETRY(read(socket, token.data(), token.size()));
  if (size <= 0) throw Error(ErrorCode::kDenied, "the function for tokens gave none");
  token.resize(static_cast<size_t>(size));
  return checked(std::move(token));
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
  checked(credentials.token);
  if (int socket = 0; absl::SimpleAtoi(from_environment("CHUNKWISE_TOKEN_SOCKET"), &socket))
    credentials.renew = [socket] { return ask_for_token(socket); };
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
  cluster->learn(from_environment("CHUNKWISE_CLUSTER"));
  auto client = std::make_unique<ApiClient>(std::move(nodes), credentials_of(*this));
  client->share_cluster(cluster);
  return client;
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
