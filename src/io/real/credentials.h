// What a cluster's members and clients prove themselves with. It is kept in one folder:
//
//   secret    for nodes. The token comes from it, and so does the cluster's id, unless it has
//             been replaced: then the id follows it, after a space. If it has been rotated, further
//             lines have the secrets in force, and the first is only the key of digests.
//   token     for clients.
//   ca.pem    for both, if the cluster uses TLS.
//   node.pem  for nodes, if it does: a certificate and its key.
//   ca.key    only for making another node.pem.
//
// A plain value. Failures throw kInvalidInput or kDiskFailure.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/ids.h"
#include "io/real/stream.h"

namespace chunkwise {

class Credentials {
 public:
  using Path = std::filesystem::path;

  // Makes the secret and the token, unless the folder has them. False if it had the secret.
  static bool create(const Path& folder);
  // Makes a new secret and token for the same cluster. Users' tokens end with the old secret.
  static void replace_secret(const Path& folder);
  // Puts a new secret in force beside the present one, or else ends the older of the two. True for
  // the first of those steps.
  static bool rotate_secret(const Path& folder);
  // Makes a node.pem that is good for `hosts`, and first an authority if there is none.
  static void certify(const Path& folder, const std::vector<std::string>& hosts);

  explicit Credentials(const Path& folder);

  ClusterId cluster_id() const;
  std::string token() const { return proofs("token", "").front(); }
  const std::optional<Tls>& tls() const { return tls_; }

  // An HMAC in hexadecimal, which no rotation changes. Each use has its own `purpose`.
  std::string sign(std::string_view purpose, std::string_view message) const;
  // The same under each secret in force, the older first.
  std::vector<std::string> proofs(std::string_view purpose, std::string_view message) const;
  bool is_proof(std::string_view proof, std::string_view purpose, std::string_view message) const;

  // Whether two secrets are in force.
  bool is_rotating() const { return secrets_.in_force.size() > 1; }
  // As the second step of a rotation does, but not in the folder.
  void end_older_secret() { secrets_.in_force = {secrets_.in_force.back()}; }

  // For an operator to compare nodes by. It tells nothing of them.
  std::string name_of_secrets() const;
  // Reads the secrets in force anew. False if they are the same.
  bool reload_secrets();

 private:
  struct Secrets {
    std::string first;
    std::vector<std::string> in_force;
  };
  static Secrets read_secrets(const Path& folder);

  Path folder_;
  Secrets secrets_;
  std::optional<Tls> tls_;
};

struct ClientCredentials {
  // Reads `token`, and `ca.pem` if it is there.
  static ClientCredentials read(const std::filesystem::path& folder);

  std::string token;
  std::optional<Tls> tls;
  std::function<std::string()> renew;  // If set, it gives the token for each request. Thread-safe.
};

// Takes the same time wherever the two differ.
bool secrets_match(std::string_view a, std::string_view b);

Bytes secure_random_bytes(size_t size);
uint64_t secure_random_number();

}  // namespace chunkwise
