// Hashing a record's fields, as jobs do to sample or to assign buckets.

// OpenSSL's newer interface reads its configuration, and a worker may open no file.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/strings/escaping.h>
#include <openssl/md5.h>
#include <openssl/sha.h>
#include <zlib.h>

#include <algorithm>
#include <bit>
#include <functional>

#include "codegen/machine/builtins.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

template <class Context, size_t kSize>
std::string run_hash(std::string_view data, int (*start)(Context*),
                     int (*add)(Context*, const void*, size_t),
                     int (*finish)(unsigned char*, Context*)) {
  Context context;
  std::string digest(kSize, '\0');
  start(&context);
  add(&context, data.data(), data.size());
  finish(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

// RFC 7693. OpenSSL 3.0 has only one size of digest for it.
class Blake2b {
 public:
  static std::string digest(std::string_view data, size_t size, std::string_view key,
                            std::string_view salt, std::string_view person) {
    std::array<uint64_t, 8> parameters{0x01010000 | key.size() << 8 | size};
    salt.copy(reinterpret_cast<char*>(&parameters[4]), salt.size());
    person.copy(reinterpret_cast<char*>(&parameters[6]), person.size());
    Blake2b hash;
    std::ranges::transform(kStart, parameters, hash.state_.begin(), std::bit_xor());
    if (!key.empty()) hash.compress(key, kBlock, data.empty());
    for (; data.size() > kBlock; data.remove_prefix(kBlock))
      hash.compress(data.substr(0, kBlock), kBlock, false);
    if (key.empty() || !data.empty()) hash.compress(data, data.size(), true);
    return {reinterpret_cast<const char*>(hash.state_.data()), size};
  }

 private:
  static constexpr size_t kBlock = 128;
  static constexpr std::array<uint64_t, 8> kStart = {
      0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
      0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179};
  // Each round's order of the block's words, a hex digit for each.
  static constexpr std::array<uint64_t, 10> kOrders = {
      0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
      0x905724afe1bc683d, 0x2c6a0b834d75fe19, 0xc51fed4a0763928b, 0xdb7ec13950f4862a,
      0x6fe9b308c2d714a5, 0xa2847615fb9e3cd0};

  void compress(std::string_view bytes, size_t counted, bool is_last) {
    std::array<uint64_t, 16> words{};
    bytes.copy(reinterpret_cast<char*>(words.data()), bytes.size());
    std::array<uint64_t, 16> v{};
    std::ranges::copy(kStart, std::ranges::copy(state_, v.begin()).out);
    v[12] ^= count_ += counted;
    if (is_last) v[14] = ~v[14];
#pragma clang loop unroll(full)
    for (int step = 0; step < 12 * 8; ++step) {
      const int column = step % 4;
      const int slant = step / 4 % 2;
      uint64_t& a = v[column];
      uint64_t& b = v[4 + (column + slant) % 4];
      uint64_t& c = v[8 + (column + 2 * slant) % 4];
      uint64_t& d = v[12 + (column + 3 * slant) % 4];
      const uint64_t order = kOrders[step / 8 % 10] >> (56 - 8 * (step % 8));
      d = std::rotr(d ^ (a += b + words[order >> 4 & 15]), 32);
      b = std::rotr(b ^ (c += d), 24);
      d = std::rotr(d ^ (a += b + words[order & 15]), 16);
      b = std::rotr(b ^ (c += d), 63);
    }
    for (size_t i = 0; i < state_.size(); ++i)
      state_[i] ^= v[i] ^ v[i + 8];
  }

  std::array<uint64_t, 8> state_{};
  uint64_t count_ = 0;
};

// Its number is its place among kHashers.
std::string digest_of(const Sequence& hasher) {
  const auto bytes = [&](size_t i) { return text_of(hasher.items[i]); };
  switch (hasher.number) {
    case 0:
      return run_hash<MD5_CTX, MD5_DIGEST_LENGTH>(bytes(0), MD5_Init, MD5_Update, MD5_Final);
    case 1:
      return run_hash<SHA_CTX, SHA_DIGEST_LENGTH>(bytes(0), SHA1_Init, SHA1_Update, SHA1_Final);
    case 2:
      return run_hash<SHA256_CTX, SHA256_DIGEST_LENGTH>(bytes(0), SHA256_Init, SHA256_Update,
                                                        SHA256_Final);
    case 3:
      return run_hash<SHA512_CTX, SHA512_DIGEST_LENGTH>(bytes(0), SHA512_Init, SHA512_Update,
                                                        SHA512_Final);
    default:
      return Blake2b::digest(bytes(0), hasher.items[1].word, bytes(2), bytes(3), bytes(4));
  }
}

Cell digest(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kHasher) return kDeclined;
  const std::string bytes = digest_of(sequence_of(call[0]));
  Heap& heap = call.machine.heap();
  return call.operation.name == Operation::kDigest ? heap.text(Tag::kBytes, bytes)
                                                   : heap.str(absl::BytesToHexString(bytes));
}

Cell cyclic_check(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kBytes) return kDeclined;
  const std::string_view bytes = atom_of(call[0]).text;
  return Cell::integer(
      static_cast<int64_t>(crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size())));
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "digest", digest},
    {Op::kCallMethod, "hexdigest", digest},
    {Op::kCallLibrary, "zlib.crc32", cyclic_check},
    {Op::kCallLibrary, "binascii.crc32", cyclic_check},
};

}  // namespace

std::span<const BuiltinEntry> digest_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
