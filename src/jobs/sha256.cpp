#include "jobs/sha256.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "base/error.h"

namespace chunkwise {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  CW_CHECK(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

Sha256& Sha256::add(std::string_view bytes) {
  CW_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  return *this;
}

std::string Sha256::finish() {
  const auto words = finish_as_words();
  return absl::BytesToHexString({reinterpret_cast<const char*>(words.data()), sizeof words});
}

std::array<uint64_t, 4> Sha256::finish_as_words() {
  std::array<uint64_t, 4> words{};
  CW_CHECK(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(words.data()),
                              nullptr) == 1);
  CW_CHECK(EVP_DigestInit_ex(context_.get(), nullptr, nullptr) == 1);
  return words;
}

}  // namespace chunkwise
