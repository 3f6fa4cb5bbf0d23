#include "pass/warnings.h"

#include "cpython/convert.h"
#include "frontend/client.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {

void give_warnings(std::span<const Link> links, uint32_t line) {
  for (const Link& link : links) {
    for (const std::string& warning : link.warnings) {
      if (PySys_GetObject("stderr") != printed_output)
        note_rare_feature("a warning under a redirected stderr", line, false);
      library_object("_packages.warn_again")(warning);
    }
    if (link.end == LinkEnd::kStop) return;
  }
}

}  // namespace chunkwise
