#include "pass/asked_summaries.h"

#include <algorithm>

#include "base/size_cap.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {
namespace {

// A summary counts as up to four rows.
constexpr SizeCap kMostRowsOfSummaries{2048};

}  // namespace

void ask_for_summaries(const Program& program, std::span<SinkOptions> options) {
  const SummaryRequest* const request = running() != nullptr ? running()->summary_request : nullptr;
  for (SinkIndex sink = 0; request != nullptr && sink < options.size(); ++sink) {
    if (program.sinks[sink].fold != Fold::kSummary) continue;
    options[sink].summary = *request;
    // The pass for a single list has no other way, and would be withdrawn for ever.
    const bool is_limited = request->windows.empty() && program.sinks[sink].keys > 0;
    options[sink].most_rows = is_limited ? kMostRowsOfSummaries : UINT64_MAX;
  }
}

}  // namespace chunkwise
