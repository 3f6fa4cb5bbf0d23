#include "cli/load/text_file.h"

#include <iconv.h>
#include <zlib.h>
#include <zstd.h>

#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"

namespace chunkwise {
namespace {

using Source = TextFile::Source;

constexpr size_t kPartBytes = 1 << 20;
constexpr std::string_view kZstdMagic = "\x28\xB5\x2F\xFD";

// zlib passes a file that is not gzip through as it is.
Source open_file(const std::filesystem::path& path) {
  gzFile opened = is_regular_file(path) ? gzopen(path.c_str(), "rbe") : nullptr;
  if (opened == nullptr) throw Error(ErrorCode::kInvalidInput, "it is not a file that can be read");
  return [file = std::shared_ptr<gzFile_s>(opened, gzclose)] {
    Bytes part(kPartBytes, '\0');
    const int size = gzread(file.get(), part.data(), kPartBytes);
    int code = Z_OK;
    const char* cause = gzerror(file.get(), &code);
    if (code != Z_OK)
      throw Error(ErrorCode::kInvalidInput, "it is damaged or cut short ({})", cause);
    part.resize(size);
    return part;
  };
}

Source decompress_zstd(Source source) {
  return [source = std::move(source), input = Bytes(), used = size_t{0}, in_frame = false,
          stream = std::shared_ptr<ZSTD_DCtx>(ZSTD_createDCtx(), ZSTD_freeDCtx)]() mutable {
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
    const Bytes fresh = source();
    left += fresh;
    Bytes part(4 * left.size(), '\0');
    char* from = left.data();
    char* to = part.data();
    size_t unread = left.size();
    size_t room = part.size();
    const bool failed = iconv(converter.get(), &from, &unread, &to, &room) == SIZE_MAX;
    if (failed && (errno != EINVAL || fresh.empty())) {
      throw Error(ErrorCode::kInvalidInput, "it is not in the encoding {}", encoding);
    }
    left.erase(0, left.size() - unread);
    part.resize(part.size() - room);
    return part;
  };
}

// The first bytes, which `source` then gives again.
Bytes peek(Source& source) {
  Bytes first = source();
  source = [rest = std::move(source), held = std::optional(first)]() mutable {
    return held ? *std::exchange(held, std::nullopt) : rest();
  };
  return first;
}

}  // namespace

TextFile::TextFile(const std::filesystem::path& path, const std::string& encoding)
    : source_(open_file(path)) {
  if (peek(source_).starts_with(kZstdMagic)) source_ = decompress_zstd(std::move(source_));
  const Bytes first = peek(source_);
  if (first.starts_with("PK\x03\x04") || first.starts_with("\xD0\xCF\x11\xE0")) {
    throw Error(ErrorCode::kInvalidInput,
                "it is a workbook or a zip archive; save or unpack it as CSV");
  }
  if (first.starts_with("PAR1") && path.extension() == ".parquet") {
    throw Error(ErrorCode::kInvalidInput, "it is Parquet, which the Python client's `load` takes");
  }
  if (first.starts_with("\xFF\xFE") || first.starts_with("\xFE\xFF")) {
    source_ = transcode(std::move(source_), "UTF-16");
  } else if (!encoding.empty() && !first.starts_with(kByteOrderMark)) {
    source_ = transcode(std::move(source_), encoding);
  }
}

bool TextFile::read(Bytes& out) {
  const Bytes part = source_();
  const bool marked = !std::exchange(begun_, true) && part.starts_with(kByteOrderMark);
  out.append(part, marked ? kByteOrderMark.size() : 0);
  return !part.empty();
}

}  // namespace chunkwise
