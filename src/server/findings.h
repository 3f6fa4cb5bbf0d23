// This node's own answers to inquiries (inquiry.h). For the node's thread only.
#pragma once

#include "server/inquiry.h"
#include "server/metrics.h"

namespace chunkwise {

struct ApiContext;

Task<std::vector<Finding>> find_locally(ApiContext& context, Inquiry inquiry);

// For /metrics and the web page.
Task<std::vector<Vital>> read_vitals(ApiContext& context);

// It asks the holders.
Task<Json> measure_progress(ApiContext& context, JobProgress progress);
// {"state", "fraction", "text"}. The fraction is null if `total` is 0.
Json describe_progress(std::string_view state, double done, double total, std::string text);

}  // namespace chunkwise
