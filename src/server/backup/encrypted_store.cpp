#include "server/backup/encrypted_store.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "io/real/credentials.h"
#include "server/backup/layer.h"

namespace chunkwise {
namespace {

// A file is its salt, its ciphertext and its tag.
constexpr size_t kSaltBytes = 16;
constexpr size_t kTagBytes = 16;
constexpr size_t kMostAtOnce = 1 << 30;

const unsigned char* octets(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

Bytes derive(std::string_view key, std::string_view purpose) {
  Bytes derived(32, '\0');
  CW_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), octets(purpose.data()),
                purpose.size(), reinterpret_cast<unsigned char*>(derived.data()), nullptr));
  return derived;
}

// In place. Each file has a key of its own, so its nonce is zero. False if the tag is wrong.
bool run_cipher(const Bytes& key, bool encrypts, std::span<char> text, char* tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  std::array<unsigned char, 12> zeros{};
  CW_CHECK(EVP_CipherInit(cipher, EVP_aes_256_gcm(), octets(key.data()), zeros.data(), encrypts));
  for (int done = 0; !text.empty(); text = text.subspan(done)) {
    auto* const bytes = reinterpret_cast<unsigned char*>(text.data());
    const auto count = static_cast<int>(std::min(text.size(), kMostAtOnce));
    CW_CHECK(EVP_CipherUpdate(cipher, bytes, &done, bytes, count) && done == count);
  }
  if (!encrypts) CW_CHECK(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag));
  if (int none = 0; EVP_CipherFinal(cipher, zeros.data(), &none) != 1) return false;
  return !encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
}

class EncryptedStore final : public ObjectStore {
 public:
  EncryptedStore(std::shared_ptr<ObjectStore> plain, std::string key)
      : plain_(std::move(plain)), key_(std::move(key)) {}

  std::optional<Object> get(const std::string& name) override {
    std::optional<Object> found = plain_->get(name);
    if (!found || !is_backup_file(name)) return found;
    Bytes& file = found->bytes;
    const bool is_sound = file.size() >= kSaltBytes + kTagBytes && crypt(name, file, false);
    file.resize(is_sound ? file.size() - kTagBytes : 0);
    file.erase(0, kSaltBytes);
    return found;
  }

  void put(const std::string& name, std::string_view bytes) override {
    if (!is_backup_file(name)) return plain_->put(name, bytes);
    Bytes file = secure_random_bytes(kSaltBytes);
    file.reserve(kSaltBytes + bytes.size() + kTagBytes);
    file.append(bytes).append(kTagBytes, '\0');
    CW_CHECK(crypt(name, file, true));
    plain_->put(name, file);
  }

  Entries list(const std::string& prefix) override {
    Entries files = plain_->list(prefix);
    for (auto& [name, file] : files) {
      if (is_backup_file(name)) file.bytes -= std::min(file.bytes, kSaltBytes + kTagBytes);
    }
    return files;
  }

  bool put_if(const std::string& name, std::string_view bytes,
              const std::optional<std::string>& version,
              const std::function<void()>& check) override {
    CW_CHECK(!is_backup_file(name));
    return plain_->put_if(name, bytes, version, check);
  }
  void call_off_puts(const std::string& name) override { plain_->call_off_puts(name); }
  void remove(const std::string& name) override { plain_->remove(name); }
  bool is_in_archive_tier(const std::string& name) override {
    return plain_->is_in_archive_tier(name);
  }

 private:
  // The key depends on the name too, so that no file can stand in for another.
  bool crypt(const std::string& name, Bytes& file, bool encrypts) const {
    const auto text = std::span(file).subspan(kSaltBytes, file.size() - kSaltBytes - kTagBytes);
    return run_cipher(derive(key_, file.substr(0, kSaltBytes) + name), encrypts, text,
                      text.data() + text.size());
  }

  std::shared_ptr<ObjectStore> plain_;
  std::string key_;
};

}  // namespace

std::string derive_backup_key(std::string_view secret) {
  return absl::BytesToHexString(derive("chunkwise backup", secret));
}

std::string name_backup_key(const std::string& key) {
  return key.empty() ? "" : absl::BytesToHexString(derive(key, "name").substr(0, 8));
}

std::shared_ptr<ObjectStore> encrypt_store(std::shared_ptr<ObjectStore> plain, std::string key) {
  return std::make_shared<EncryptedStore>(std::move(plain), std::move(key));
}

}  // namespace chunkwise
