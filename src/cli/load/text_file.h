// A file's text in UTF-8, whatever its compression and encoding. Failures throw kInvalidInput. For
// one thread.
#pragma once

#include <filesystem>
#include <functional>

#include "base/fields.h"

namespace chunkwise {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

class TextFile {
 public:
  // Gzip, zstd and UTF-16 are known by their first bytes. `encoding` is iconv's name for any other.
  TextFile(const std::filesystem::path& path, const std::string& encoding);

  // Appends the next part. False at the end.
  bool read(Bytes& out);

  // Gives the next bytes, and none at the end.
  using Source = std::function<Bytes()>;

 private:
  Source source_;
  bool begun_ = false;
};

}  // namespace chunkwise
