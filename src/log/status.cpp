#include "log/status.h"

namespace chunkwise {

std::string_view name_of(Standing standing) {
  switch (standing) {
    case Standing::kBlank:
      return "blank";
    case Standing::kDoubtful:
      return "doubtful";
    case Standing::kTrusted:
      return "trusted";
    case Standing::kSound:
      return "sound";
  }
  return "unknown";
}

}  // namespace chunkwise
