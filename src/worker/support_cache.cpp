#include "worker/support_cache.h"

#include "base/probe.h"

namespace chunkwise::worker {
namespace {

constexpr size_t kMostEntries = 8;
constexpr size_t kMostBytes = 256 << 10;

}  // namespace

Task<Bytes> SupportCache::code_for(Nursery::Child& driver, const std::string& text) {
  if (text.empty() || text.size() > kMostBytes) co_return Bytes();
  if (const auto found = std::ranges::find(entries_, text, &Entry::text); found != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, found);
    co_return found->code;
  }
  if (!driver.is_pristine()) co_return Bytes();
  CW_PROBE("worker.support_compiled");
  co_await driver.send(encode(ToIdleDriver(CompileSupport{text})));
  Bytes code = co_await driver.receive();
  if (code.size() > kMostBytes) code.clear();
  if (std::ranges::count(entries_, text, &Entry::text) == 0) {
    entries_.push_front({text, std::move(code)});
  }
  if (entries_.size() > kMostEntries) entries_.pop_back();
  co_return Bytes();
}

}  // namespace chunkwise::worker
