#include "io/real/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <sys/random.h>

#include <regex>

#include "base/codec.h"
#include "io/posix.h"

namespace chunkwise {
namespace {

constexpr size_t kSecretBytes = 32;
constexpr char kInForce[] = "\nin force ";

std::string read_secret_line(const posix::Path& path) {
  std::optional<Bytes> line = posix::read_file(path);
  if (line) absl::StripAsciiWhitespace(&*line);
  if (!line || line->size() < kSecretBytes) {
    throw Error(ErrorCode::kInvalidInput,
                "{} is missing or too short; copy it from the folder that `chunkwise init` or "
                "`chunkwise up` made",
                path.string());
  }
  return *line;
}

std::string new_secret() {
  return absl::BytesToHexString(secure_random_bytes(kSecretBytes));
}

std::string hmac(std::string_view key, std::string_view purpose, std::string_view message) {
  const std::string text = fmt::format("{}\n{}", purpose, message);
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  CW_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest, &size));
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest), size});
}

}  // namespace

bool Credentials::create(const Path& folder) {
  posix::make_folder(folder);
  const bool is_new = !exists(folder / "secret");
  if (is_new) posix::replace_file(folder / "secret", new_secret() + '\n');
  if (!exists(folder / "token")) {
    posix::replace_file(folder / "token", Credentials(folder).token() + '\n');
  }
  return is_new;
}

void Credentials::replace_secret(const Path& folder) {
  const ClusterId cluster = Credentials(folder).cluster_id();
  posix::replace_file(folder / "secret", fmt::format("{} {:016x}\n", new_secret(), cluster));
  posix::replace_file(folder / "token", Credentials(folder).token() + '\n');
}

bool Credentials::rotate_secret(const Path& folder) {
  auto [first, in_force] = read_secrets(folder);
  const bool begins = in_force.size() == 1;
  in_force = begins ? std::vector{in_force.back(), new_secret()} : std::vector{in_force.back()};
  // Every node accepts that token at either step.
  posix::replace_file(folder / "token", hmac(in_force.front(), "token", "") + '\n');
  posix::replace_file(folder / "secret",
                      fmt::format("{}{}{}\n", first, kInForce, fmt::join(in_force, kInForce)));
  return begins;
}

Credentials::Credentials(const Path& folder) : folder_(folder), secrets_(read_secrets(folder)) {
  if (exists(folder / "ca.pem")) tls_.emplace(folder / "ca.pem", folder / "node.pem");
}

ClusterId Credentials::cluster_id() const {
  static const std::regex replaced("[0-9a-f]{64} ([0-9a-f]{16})");
  std::smatch parts;
  const std::string digits = std::regex_match(secrets_.first, parts, replaced)
                                 ? parts[1]
                                 : sign("cluster id", "").substr(0, 16);
  return {std::stoull(digits, nullptr, 16) | 1};
}

std::string Credentials::sign(std::string_view purpose, std::string_view message) const {
  return hmac(secrets_.first, purpose, message);
}

std::vector<std::string> Credentials::proofs(std::string_view purpose,
                                             std::string_view message) const {
  std::vector<std::string> all;
  for (const std::string& secret : secrets_.in_force) {
    all.push_back(hmac(secret, purpose, message));
  }
  return all;
}

bool Credentials::is_proof(std::string_view proof, std::string_view purpose,
                           std::string_view message) const {
  return std::ranges::any_of(proofs(purpose, message),
                             [&](const std::string& ours) { return secrets_match(ours, proof); });
}

std::string Credentials::name_of_secrets() const {
  return fmt::format("{:.8}", fmt::join(proofs("name", ""), " and "));
}

bool Credentials::reload_secrets() {
  Secrets read = read_secrets(folder_);
  const auto is_in_force = [&](const std::string& secret) {
    return std::ranges::count(secrets_.in_force, secret) > 0;
  };
  if (read.first != secrets_.first || std::ranges::none_of(read.in_force, is_in_force)) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has none of its secrets, so it would be cut off. Give it the file from each "
                "step of `chunkwise rotate-secret` in turn, or restart it",
                (folder_ / "secret").string());
  }
  return std::exchange(secrets_, read).in_force != read.in_force;
}

Credentials::Secrets Credentials::read_secrets(const Path& folder) {
  const std::vector<std::string> lines =
      absl::StrSplit(read_secret_line(folder / "secret"), kInForce);
  const auto is_short = [](const std::string& line) { return line.size() < kSecretBytes; };
  if (std::ranges::any_of(lines, is_short)) {
    throw Error(ErrorCode::kInvalidInput, "{} is cut short; copy it again",
                (folder / "secret").string());
  }
  return {lines.front(), {lines.begin() + (lines.size() > 1 ? 1 : 0), lines.end()}};
}

ClientCredentials ClientCredentials::read(const std::filesystem::path& folder) {
  ClientCredentials credentials{read_secret_line(folder / "token")};
  if (exists(folder / "ca.pem")) credentials.tls.emplace(folder / "ca.pem");
  return credentials;
}

bool secrets_match(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

Bytes secure_random_bytes(size_t size) {
  Bytes bytes(size, '\0');
  CW_CHECK(getrandom(bytes.data(), size, 0) == static_cast<ssize_t>(size));
  return bytes;
}

uint64_t secure_random_number() {
  return decode<uint64_t>(secure_random_bytes(sizeof(uint64_t)));
}

}  // namespace chunkwise
