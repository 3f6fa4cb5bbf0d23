#include "cli/load/text_file.h"

#include <iconv.h>
#include <zlib.h>
#include <zstd.h>

#include <fstream>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/text.h"

namespace chunkwise {
namespace {

using namespace std::string_view_literals;
using Source = TextFile::Source;

constexpr size_t kPartBytes = 1 << 20;
constexpr int kLargestZstdWindowLog = 31;
// Some encodings keep a letter until they see whether an accent follows.
constexpr size_t kHeldBackBytes = 64;
constexpr int kGzipOnly = 16;  // Added to zlib's window bits.

Source open_file(const std::filesystem::path& path) {
  auto file = std::make_shared<std::ifstream>();
  if (is_regular_file(path)) file->open(path, std::ios::binary);
  if (!file->is_open()) throw Error(ErrorCode::kInvalidInput, "it is not a file that can be read");
  return [file] {
    Bytes part(kPartBytes, '\0');
    file->read(part.data(), kPartBytes);
    if (file->bad()) throw Error(ErrorCode::kInvalidInput, "reading it failed");
    part.resize(file->gcount());
    return part;
  };
}

// zlib's gzread would end in silence at anything after a member that does not begin another.
Source decompress_gzip(Source source) {
  const std::shared_ptr<z_stream> stream(new z_stream(), [](z_stream* ended) {
    inflateEnd(ended);
    delete ended;
  });
  if (inflateInit2(stream.get(), MAX_WBITS + kGzipOnly) != Z_OK) throw std::bad_alloc();
  return [source = std::move(source), stream, input = Bytes(), used = size_t{0},
          in_member = false]() mutable {
    Bytes part(kPartBytes, '\0');
    stream->next_out = reinterpret_cast<Bytef*>(part.data());
    stream->avail_out = kPartBytes;
    while (stream->avail_out == kPartBytes) {
      if (used == input.size()) std::tie(input, used) = std::pair(source(), 0);
      if (!in_member) {
        if (input.empty()) break;
        used = std::min(input.size(), input.find_first_not_of('\0', used));  // Padding.
        if (used == input.size()) continue;
      }
      stream->next_in = reinterpret_cast<Bytef*>(input.data() + used);
      stream->avail_in = static_cast<uInt>(input.size() - used);
      const int status = inflate(stream.get(), Z_NO_FLUSH);
      if (status != Z_OK && status != Z_STREAM_END) {
        throw Error(ErrorCode::kInvalidInput, "it is damaged or cut short ({})",
                    stream->msg != nullptr ? stream->msg : "unexpected end of file");
      }
      used = input.size() - stream->avail_in;
      in_member = status != Z_STREAM_END;
      if (!in_member) inflateReset(stream.get());
    }
    part.resize(kPartBytes - stream->avail_out);
    return part;
  };
}

// It may begin with a frame to skip, as pzstd writes.
bool is_zstd(std::string_view first) {
  return first.starts_with("\x28\xB5\x2F\xFD") ||
         (first.size() > 4 && (first[0] & 0xF0) == 0x50 && first.substr(1, 3) == "\x2A\x4D\x18");
}

Source decompress_zstd(Source source) {
  const std::shared_ptr<ZSTD_DCtx> stream(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_setParameter(stream.get(), ZSTD_d_windowLogMax, kLargestZstdWindowLog);
  return [source = std::move(source), stream, input = Bytes(), used = size_t{0},
          in_frame = false]() mutable {
    Bytes part(kPartBytes, '\0');
    ZSTD_outBuffer out{part.data(), part.size(), 0};
    while (out.pos == 0) {
      if (used == input.size()) std::tie(input, used) = std::pair(source(), 0);
      if (input.empty() && !in_frame) break;
      ZSTD_inBuffer in{input.data(), input.size(), used};
      const size_t wanted = ZSTD_decompressStream(stream.get(), &out, &in);
      if (ZSTD_isError(wanted) != 0 || (input.empty() && out.pos == 0 && wanted != 0)) {
        throw Error(ErrorCode::kInvalidInput, "it is damaged or cut short");
      }
      used = in.pos;
      in_frame = wanted != 0;
    }
    part.resize(out.pos);
    return part;
  };
}

Source transcode(Source source, const std::string& encoding) {
  iconv_t opened = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(opened) == -1) {
    throw Error(ErrorCode::kInvalidInput, "the encoding '{}' is unknown; see `iconv -l`", encoding);
  }
  return [source = std::move(source), encoding, left = Bytes(),
          converter = std::shared_ptr<void>(opened, iconv_close)]() mutable {
    Bytes part;
    for (bool ended = false; part.empty() && !ended;) {
      const Bytes fresh = source();
      ended = fresh.empty();
      left += fresh;
      part.resize(4 * left.size() + kHeldBackBytes);
      char* from = left.data();
      char* to = part.data();
      size_t unread = left.size();
      size_t room = part.size();
      const bool failed = iconv(converter.get(), &from, &unread, &to, &room) == SIZE_MAX;
      if (failed && (errno != EINVAL || ended)) {
        throw Error(ErrorCode::kInvalidInput, "it is not in the encoding {}", encoding);
      }
      if (ended) iconv(converter.get(), nullptr, nullptr, &to, &room);
      left.erase(0, left.size() - unread);
      part.resize(part.size() - room);
    }
    return part;
  };
}

// The first bytes, which `source` then gives again.
Bytes peek(Source& source) {
  Bytes first;
  for (Bytes part; first.size() < kPartBytes && !(part = source()).empty();) {
    first += part;
  }
  source = [rest = std::move(source), held = std::optional(first)]() mutable {
    return held ? *std::exchange(held, std::nullopt) : rest();
  };
  return first;
}

void refuse_other_formats(std::string_view first, const std::filesystem::path& path) {
  constexpr size_t kTarMagicAt = 257;
  const auto has_at = [&](size_t place, std::string_view magic) {
    return first.size() > place && first.substr(place).starts_with(magic);
  };
  if (first.starts_with("PK\x03\x04") || first.starts_with("\xD0\xCF\x11\xE0")) {
    throw Error(ErrorCode::kInvalidInput,
                "it is a workbook or a zip archive; save or unpack it as CSV");
  }
  if (first.starts_with("PAR1") && (path.extension() == ".parquet" || has_at(4, "\x15"))) {
    throw Error(ErrorCode::kInvalidInput, "it is Parquet, which the Python client's `load` takes");
  }
  const char* packing = has_at(0, "BZh") && has_at(4, "1AY&SY") ? "bzip2"
                        : has_at(0,
                                 "\xFD"
                                 "7zXZ")
                            ? "xz"
                        : has_at(0, "\x04\x22\x4D\x18")        ? "lz4"
                        : has_at(0, "7z\xBC\xAF")              ? "7-Zip"
                        : has_at(kTarMagicAt - 1, "\0ustar"sv) ? "tar"
                                                               : nullptr;
  if (packing == nullptr) return;
  throw Error(ErrorCode::kInvalidInput, "it is packed with {}; unpack it, or use gzip or zstd",
              packing);
}

}  // namespace

TextFile::TextFile(const std::filesystem::path& path, const std::string& encoding)
    : source_(open_file(path)) {
  if (peek(source_).starts_with("\x1F\x8B")) source_ = decompress_gzip(std::move(source_));
  if (is_zstd(peek(source_))) source_ = decompress_zstd(std::move(source_));
  const std::string first = peek(source_);
  refuse_other_formats(first, path);
  if (among(first.substr(0, 4), {"\xFF\xFE\0\0"sv, "\0\0\xFE\xFF"sv})) {
    source_ = transcode(std::move(source_), "UTF-32");
  } else if (among(first.substr(0, 2), {"\xFF\xFE", "\xFE\xFF"})) {
    source_ = transcode(std::move(source_), "UTF-16");
  } else if (!encoding.empty() && !first.starts_with(kByteOrderMark)) {
    source_ = transcode(std::move(source_), encoding);
  }
}

bool TextFile::read(Bytes& out) {
  const size_t before = out.size();
  for (Bytes part; out.size() - before < kPartBytes && !(part = source_()).empty();) {
    has_mark_ |= !begun_ && part.starts_with(kByteOrderMark);
    out += std::exchange(begun_, true) ? part : without_byte_order_mark(part);
  }
  return out.size() > before;
}

}  // namespace chunkwise
