#include "io/real/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <sys/random.h>

#include <regex>

#include "base/codec.h"
#include "io/posix.h"

namespace chunkwise {
namespace {

constexpr size_t kSecretBytes = 32;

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

Credentials::Credentials(const Path& folder) : secret_(read_secret_line(folder / "secret")) {
  if (exists(folder / "ca.pem")) tls_.emplace(folder / "ca.pem", folder / "node.pem");
}

ClusterId Credentials::cluster_id() const {
  static const std::regex replaced("[0-9a-f]{64} ([0-9a-f]{16})");
  std::smatch parts;
  const std::string digits =
      std::regex_match(secret_, parts, replaced) ? parts[1] : sign("cluster id", "").substr(0, 16);
  return {std::stoull(digits, nullptr, 16) | 1};
}

std::string Credentials::sign(std::string_view purpose, std::string_view message) const {
  const std::string text = fmt::format("{}\n{}", purpose, message);
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  CW_CHECK(HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
                reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest, &size));
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest), size});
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
