// Hashing a record's fields, as jobs do to sample or to assign buckets, and the steps around it.

// OpenSSL's newer interface reads its configuration, and a worker may open no file.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/strings/escaping.h>
#include <openssl/md5.h>
#include <openssl/sha.h>
#include <zlib.h>

#include <charconv>

#include "machine/builtins.h"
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

std::string digest_of(std::string_view algorithm, std::string_view data) {
  if (algorithm == "hashlib.md5")
    return run_hash<MD5_CTX, MD5_DIGEST_LENGTH>(data, MD5_Init, MD5_Update, MD5_Final);
  if (algorithm == "hashlib.sha1")
    return run_hash<SHA_CTX, SHA_DIGEST_LENGTH>(data, SHA1_Init, SHA1_Update, SHA1_Final);
  return run_hash<SHA256_CTX, SHA256_DIGEST_LENGTH>(data, SHA256_Init, SHA256_Update, SHA256_Final);
}

Cell digest(const Call& call) {
  if (!call.takes(1) || call[0].tag != Tag::kHasher) return kDeclined;
  const Sequence& hasher = sequence_of(call[0]);
  const std::string bytes = digest_of(kHashers.at(hasher.number), atom_of(hasher.items[0]).text);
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

Cell encode_text(const Call& call) {
  if (!call.takes(1, 2) || call[0].tag != Tag::kStr) return kDeclined;
  if (call.size() == 2 && (call[1].tag != Tag::kStr || atom_of(call[1]).text != "utf-8"))
    return kDeclined;
  // A lone surrogate would be an error, and starts with this byte.
  if (atom_of(call[0]).text.find('\xed') != std::string_view::npos) return kDeclined;
  return call.machine.heap().text(Tag::kBytes, atom_of(call[0]).text);
}

Cell join_bytes(const Call& call) {
  if (call[0].tag != Tag::kBytes || call[1].tag != Tag::kBytes) return kDeclined;
  return call.machine.heap().text(Tag::kBytes,
                                  std::string(atom_of(call[0]).text).append(atom_of(call[1]).text));
}

Cell subscript_bytes(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kBytes) return kDeclined;
  const std::string_view bytes = atom_of(call[0]).text;
  if (call[1].tag == Tag::kInt && static_cast<size_t>(call[1].word) < bytes.size()) {
    return Cell::integer(static_cast<uint8_t>(bytes[call[1].word]));
  }
  if (call[1].tag != Tag::kSlice) return kDeclined;
  const SliceRange range = resolve_slice(call[1], std::ssize(bytes));
  return range.step == 1
             ? call.machine.heap().text(Tag::kBytes, bytes.substr(range.start, range.count))
             : kDeclined;
}

Cell parse_hex(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kStr || call[1] != Cell::integer(16)) return kDeclined;
  const std::string_view text = atom_of(call[0]).text;
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, 16);
  return error == std::errc() && end == text.data() + text.size() ? Cell::integer(value)
                                                                  : kDeclined;
}

Cell big_remainder(const Call& call) {
  if (call[0].tag != Tag::kBigInt || call[1].tag != Tag::kInt || call[1].word <= 0)
    return kDeclined;
  const std::string_view digits = atom_of(call[0]).text;
  if (digits.starts_with('-') || call[1].word > INT64_MAX / 16) return kDeclined;
  int64_t remainder = 0;
  for (const char digit : digits)
    remainder = (remainder * 10 + (digit - '0')) % call[1].word;
  return Cell::integer(remainder);
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallMethod, "digest", digest},
    {Op::kCallMethod, "hexdigest", digest},
    {Op::kCallMethod, "encode", encode_text},
    {Op::kCallLibrary, "zlib.crc32", cyclic_check},
    {Op::kCallLibrary, "binascii.crc32", cyclic_check},
    {Op::kCallLibrary, "builtins.int", parse_hex},
    {Op::kBinary, "+", join_bytes},
    {Op::kBinary, "%", big_remainder},
    {Op::kGetItem, "", subscript_bytes},
};

}  // namespace

std::span<const BuiltinEntry> digest_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
