// A file's text in UTF-8, whatever its compression and encoding. Failures throw kInvalidInput. For
// one thread.
#pragma once

#include <filesystem>
#include <functional>

#include "server/api/cells.h"

namespace chunkwise {

class TextFile {
 public:
  // Gzip, zstd, UTF-16 and UTF-32 are known by their first bytes. `encoding` is iconv's name for
  // any other.
  TextFile(const std::filesystem::path& path, const std::string& encoding);

  // Appends the next megabyte or more, or all that is left. False at the end.
  bool read(Bytes& out);
  // Whether what was read began with a byte-order mark, which is left out.
  bool has_mark() const { return has_mark_; }

  // Gives the next bytes, and none at the end.
  using Source = std::function<Bytes()>;

 private:
  Source source_;
  bool begun_ = false;
  bool has_mark_ = false;
};

}  // namespace chunkwise
