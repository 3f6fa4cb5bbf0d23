// The rows of a file of CSV, TSV or JSON Lines.
#pragma once

#include <filesystem>

#include "server/api/cells.h"

namespace chunkwise {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// The name's ending says which format it is. A kInvalidInput, the sink's too, gets the file's name
// and the line put before its message.
void read_rows(const std::filesystem::path& file, const RowSink& sink);

}  // namespace chunkwise
