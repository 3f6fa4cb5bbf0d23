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

Task<> DiskWatch::watch_forever() {
  while (true) {
    co_await env_.sleep(interval_);
    if (is_in_trouble_()) {
      if (std::exchange(has_failed_, true)) continue;
      CW_PROBE("ingest.disk_failing");
      spdlog::warn("the disk of {} is full, hung or broken, so its data moves to other nodes",
                   env_.address());
    } else if (has_failed_ && co_await attempt(try_to_write())) {
      has_failed_ = false;
      spdlog::info("the disk of {} works again", env_.address());
    }
  }
}

Task<> DiskWatch::try_to_write() {
  const std::string name = fmt::format("{}/trial", kScratchFolder);
  Result<> written = co_await attempt([&]() -> Task<> {
    co_await env_.disk().append(name, Bytes(trial_bytes_, 'x'));
    co_await env_.disk().sync(name);
  });
  co_await env_.disk().remove(name);
  written.take();
}

}  // namespace chunkwise
