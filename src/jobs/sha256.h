// SHA-256, for the audit record. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace chunkwise {

class Sha256 {
 public:
  Sha256();

  Sha256& add(std::string_view bytes);
  // These two begin anew.
  std::string finish();  // In hexadecimal.
  std::array<uint64_t, 4> finish_as_words();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace chunkwise
