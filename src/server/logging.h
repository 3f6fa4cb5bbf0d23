// The form of a node's log on standard output.
#pragma once

#include <string>

namespace chunkwise {

// `format` is "json" or "text". Throws kInvalidInput, also for an unknown level.
void check_logging(const std::string& format, const std::string& level);
void set_up_logging(const std::string& format, const std::string& level, const std::string& node);

}  // namespace chunkwise
