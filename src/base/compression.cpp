#include "base/compression.h"

#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace chunkwise {

Bytes compress(std::string_view plain, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  const size_t room = ZSTD_compressBound(plain.size());
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): most of it is never touched, so it is not zeroed.
  const auto out = std::make_unique_for_overwrite<char[]>(room);
  const size_t size = ZSTD_compress2(context.get(), out.get(), room, plain.data(), plain.size());
  CW_CHECK(ZSTD_isError(size) == 0);
  return {out.get(), size};
}

size_t decompressed_size(std::string_view frame, size_t most) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > most) throw Error(ErrorCode::kCorrupt, "compressed bytes have a bad header");
  return size;
}

Bytes decompress(std::string_view frame, size_t most) {
  Bytes plain(decompressed_size(frame, most), '\0');
  decompress_into(frame, plain);
  return plain;
}

void decompress_into(std::string_view frame, std::span<char> plain) {
  thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                                ZSTD_freeDCtx);
  const size_t size =
      ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), frame.data(), frame.size());
  if (size != plain.size()) throw Error(ErrorCode::kCorrupt, "compressed bytes are damaged");
}

}  // namespace chunkwise
