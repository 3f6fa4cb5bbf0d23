#include "server/jobs/result_files.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/versioned.h"
#include "ingest/offload.h"
#include "server/jobs/job_copy.h"
#include "server/jobs/job_request.h"

namespace chunkwise {
namespace {

constexpr const char* kFolder = "results";
constexpr const char* kFileOfRelease4 = "job-results";
// A file is rewritten when one of its jobs goes, so it has no more than this unless one job does.
constexpr uint64_t kFileBytes = 16 << 20;
constexpr Duration kWeedInterval = 500ms;
constexpr Duration kWriteTimeout = 5s;
constexpr Duration kSyncTimeout = 1min;

// A file is a series of frames. Each job has one with a Head, and one for each part of its reply.
// The checksums are seeded with the protocol, so a build that has other fields reads nothing.
using Frame = std::pair<uint64_t, Bytes>;

struct Head {
  JobCopy job;
  bool is_guest = false;
  uint64_t reply_bytes = 0;

  CW_FIELDS(job, is_guest, reply_bytes)
};

Bytes frame_of(Bytes bytes) {
  const uint64_t sum = checksum(bytes, kFirstRollingProtocol);
  return encode(Frame{sum, std::move(bytes)});
}

Bytes next_frame(Decoder& decoder) {
  Frame frame;
  decoder(frame);
  if (frame.first == checksum(frame.second, kFirstRollingProtocol)) return std::move(frame.second);
  throw Error(ErrorCode::kCorrupt, "a checksum is wrong");
}

struct Contents {
  std::vector<std::pair<Head, Rope>> jobs;
  bool is_whole = false;
};

Contents parse(std::string_view file) {
  Contents contents;
  const Result<> read = capture([&] {
    for (Decoder decoder(file); decoder.remaining() > 0;) {
      auto head = decode_versioned<Head>(next_frame(decoder));
      Rope reply;
      while (reply.size() < head.reply_bytes) {
        reply.append(next_frame(decoder));
      }
      contents.jobs.emplace_back(std::move(head), std::move(reply));
    }
  });
  contents.is_whole = read.ok();
  return contents;
}

}  // namespace

ResultFiles::ResultFiles(Env& env, JobBook& book) : env_(env), book_(book) {
  tending_.spawn(read_and_tend());
}

JobPtr ResultFiles::current(const std::weak_ptr<JobEntry>& job) const {
  JobPtr held = job.lock();
  return held && book_.has(*held) ? held : nullptr;
}

bool ResultFiles::hold_forgotten() const {
  return !have_been_read_ || std::ranges::any_of(std::views::values(files_), [&](const Jobs& jobs) {
    return !std::ranges::all_of(jobs, [&](const auto& job) { return current(job) != nullptr; });
  });
}

Task<> ResultFiles::read_and_tend() {
  auto files = co_await attempt(env_.disk().list(kFolder));
  for (const FileInfo& file : files.ok() ? files.take() : std::vector<FileInfo>()) {
    const Result<> done = co_await attempt(read(file.name));
    if (done) continue;
    spdlog::warn("results of jobs are lost with {}: {}", file.name, done.error().what());
    files_[file.name].emplace_back();  // So that what could not be read is weeded out.
  }
  co_await attempt(env_.disk().remove(kFileOfRelease4));
  for (have_been_read_ = true; !files_.empty(); co_await env_.sleep(kWeedInterval)) {
    for (const auto& [name, jobs] : std::map(files_)) {
      co_await attempt(weed(name));
    }
  }
}

Task<> ResultFiles::read(std::string name) {
  Bytes file = (co_await env_.disk().read(name).take()).value_or("");
  Contents contents = co_await env_.offload([file = std::move(file)] { return parse(file); });
  Jobs& jobs = files_[name];
  for (auto& [head, reply] : contents.jobs) {
    JobCopy& copy = head.job;
    copy.age_nanoseconds = absl::ToUnixNanos(absl::Now()) - copy.submitted_nanoseconds;
    const JobPtr job = std::move(copy).to_entry(env_.now());
    job->reply = std::move(reply);
    job->is_guest = head.is_guest;
    jobs.push_back(job);
    const JobPtr known = book_.entry(job->summary.id);
    if (!known || known->place_on({}).worth < job->place_on({}).worth) book_.keep(job);
  }
  if (!contents.is_whole) throw Error(ErrorCode::kCorrupt, "it is damaged, or of another release");
}

Task<> ResultFiles::weed(std::string name) {
  std::vector<JobPtr> needed;
  bool has_forgotten = false;
  for (const auto& each : files_.at(name)) {
    const JobPtr job = current(each);
    has_forgotten |= !job;
    if (job && !book_.backup_of(*job)) needed.push_back(job);
  }
  if (!has_forgotten && !needed.empty()) co_return;
  // The others are still in memory, and a purge must not wait for room on the disk.
  if (const Result<> done = co_await attempt(write_durably(std::move(needed))); !done)
    spdlog::warn("results of jobs could not be written again: {}", done.error().what());
  co_await env_.disk().remove(name);
  files_.erase(name);
}

Task<std::string> ResultFiles::write(std::vector<JobPtr> jobs) {
  // By time, so that jobs are read in the order in which they were written.
  const std::string name = fmt::format("{}/{:020}-{:04x}", kFolder, absl::GetCurrentTimeNanos(),
                                       env_.random().below(1 << 16));
  files_[name] = {jobs.begin(), jobs.end()};
  Bytes pending;
  const auto flush = [&]() -> Task<> {
    co_await with_timeout(kWriteTimeout, env_.disk().append(name, std::exchange(pending, {})));
  };
  for (const JobPtr& job : jobs) {
    Head head{JobCopy::outline(*job, env_.now()), job->is_guest, job->reply.size()};
    pending += co_await offload_if_large(
        env_, size_of(*job->request), [head = std::move(head), request = job->request]() mutable {
          head.job.request = *request;
          return frame_of(encode_versioned(head));
        });
    for (Rope rest = job->reply; !rest.empty();) {
      pending += frame_of(rest.take_front(kReplyPartBytes));
      if (pending.size() >= kReplyPartBytes) co_await flush();
    }
  }
  co_await flush();
  co_return name;
}

// All are written before any is synced, since a slow stop may end in SIGKILL.
Task<> ResultFiles::write_durably(std::vector<JobPtr> jobs) {
  std::vector<std::string> names;
  for (auto next = jobs.begin(); next != jobs.end();) {
    std::vector<JobPtr> batch;
    for (uint64_t bytes = 0; next != jobs.end(); batch.push_back(*next++)) {
      bytes += (*next)->size();
      if (bytes > kFileBytes && !batch.empty()) break;
    }
    names.push_back(co_await write(std::move(batch)));
  }
  for (const std::string& name : names) {
    co_await with_timeout(kSyncTimeout, env_.disk().sync(name));
  }
}

Task<> ResultFiles::write_all() {
  if (!have_been_read_) co_return;
  tending_.cancel();
  if (written_.empty()) {
    const auto names = std::views::keys(files_);
    outdated_ = {names.begin(), names.end()};
  }
  // Copies too: their other node may have been killed a moment ago.
  std::vector<JobPtr> jobs = book_.kept_jobs();
  std::erase_if(jobs, [&](const JobPtr& job) {
    return !job->summary.ended() || !written_.insert(job).second;
  });
  std::ranges::sort(jobs, {}, [](const JobPtr& job) {
    return std::tuple(job->is_copy, !job->is_unclaimed, job->started);
  });
  if (const Result<> done = co_await attempt(write_durably(std::move(jobs))); !done) {
    spdlog::warn("not all results of jobs could be written: {}", done.error().what());
    outdated_.clear();
  }
  for (const std::string& name : std::exchange(outdated_, {})) {
    co_await attempt(with_timeout(kWriteTimeout, env_.disk().remove(name)));
  }
}

}  // namespace chunkwise
