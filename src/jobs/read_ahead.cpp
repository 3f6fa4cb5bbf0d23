#include "jobs/read_ahead.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

// A loop that asks for less may be about to stop.
constexpr uint64_t kLeastPage = 4096;

}  // namespace

bool ReadAhead::is_expected(const PageRequest& request) const {
  return ahead_ && request.max_records >= expected_.max_records &&
         request.columns == expected_.columns && request.keys == expected_.keys &&
         request.source == expected_.source;
}

Task<Page> ReadAhead::read_page(PageRequest request) {
  Page page;
  if (is_expected(request)) {
    CW_PROBE("jobs.page_read_ahead");
    auto read = co_await ahead_->next();
    ahead_.reset();
    page = read.result.take();
  } else {
    page = co_await link_.read_page(request);
  }
  if (page.resume && !request.scattered && request.max_records >= kLeastPage) {
    expected_ = std::move(request);
    expected_.keys = expected_.keys.intersect(KeyInterval{*page.resume});
    ahead_.emplace().add(link_.read_page(expected_));
  }
  co_return page;
}

}  // namespace chunkwise::jobs
