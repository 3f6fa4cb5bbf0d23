#include "ingest/disk_watch.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "io/scratch_folder.h"

namespace chunkwise {

DiskWatch::DiskWatch(Env& env, std::function<bool()> is_in_trouble, uint64_t trial_bytes,
                     Duration interval)
    : env_(env),
      is_in_trouble_(std::move(is_in_trouble)),
      trial_bytes_(trial_bytes),
      interval_(interval) {
  tasks_.spawn(watch_forever());
}

void DiskWatch::note_failed_write(uint64_t bytes) {
  failed_bytes_ = std::max(failed_bytes_, bytes);
  fail();
}

void DiskWatch::fail() {
  if (std::exchange(has_failed_, true)) return;
  CW_PROBE("ingest.disk_failing");
  spdlog::warn("the disk of {} is full, hung or broken, so its data moves to other nodes",
               env_.address());
}

Task<> DiskWatch::watch_forever() {
  while (true) {
    co_await env_.sleep(interval_);
    if (is_in_trouble_()) {
      fail();
    } else if (has_failed_ && co_await attempt(try_to_write())) {
      has_failed_ = false;
      failed_bytes_ = 0;
      spdlog::info("the disk of {} works again", env_.address());
    }
  }
}

Task<> DiskWatch::try_to_write() {
  const std::string name = fmt::format("{}/trial", kScratchFolder);
  Result<> written = co_await attempt([&]() -> Task<> {
    // A disk is not unfit for ever because it was once sent more than it could hold.
    const uint64_t most = (co_await env_.disk().space()).total_bytes / 4;
    uint64_t bytes = 0;
    do {
      co_await env_.disk().append(name, Bytes(trial_bytes_, 'x'));
      bytes += trial_bytes_;
    } while (bytes < std::min(failed_bytes_, most));
    co_await env_.disk().sync(name);
  });
  co_await env_.disk().remove(name);
  written.take();
}

}  // namespace chunkwise
