#include "server/audit/audit_log.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "jobs/sha256.h"
#include "server/audit/audit_file.h"
#include "server/audit/audit_line.h"
#include "server/http/access.h"

namespace chunkwise {
namespace {

constexpr const char* kOwnFile = "audit/events.jsonl";
constexpr const char* kCopiesFile = "audit/copies.jsonl";
constexpr Duration kFlushDelay = 250ms;
constexpr Duration kRetryDelay = 1s;
// After this long without a line written, only so many are kept.
constexpr Duration kPatienceWithDisk = 5s;
constexpr uint64_t kMemoryPerUnwrittenByte = 32;
constexpr size_t kMostWaiting = 100'000;
// Of longer parameters, only the start and a digest are kept.
constexpr size_t kWholeParameterBytes = 16 << 10;
constexpr size_t kMostParameterBytes = 2000;
constexpr size_t kDigestDigits = 16;

Json describe(const SaveAs& save) {
  constexpr std::array kModes = {"create", "replace", "append", "update"};
  const auto joined = [](const std::vector<std::string>& names) {
    return fmt::to_string(fmt::join(names, ",")).substr(0, kWholeParameterBytes);
  };
  return {{"saved_to", save.table.substr(0, kMostParameterBytes)},
          {"mode", kModes.at(static_cast<size_t>(save.mode))},
          {"columns", joined(save.columns)},
          {"key", joined(save.key)}};
}

Json describe(const KeySample& sample) {
  return {{"fraction", sample.fraction}, {"seed", sample.seed}};
}

// Keeps the newest lines that match, and no more than the inquiry asks for.
class Search {
 public:
  explicit Search(const Inquiry& inquiry) : inquiry_(inquiry) {
    for (const std::string& value : {inquiry.user, inquiry.table, inquiry.source}) {
      if (!value.empty()) needed_texts_.push_back(to_text(Json(value)));
    }
  }

  bool wants(std::string_view oldest, std::string_view newest) const {
    return newest >= cutoff_ &&
           (!inquiry_.below || oldest <= AuditLine::time_of(inquiry_.below->json));
  }

  void offer(std::string_view line) {
    const auto has = [&](const std::string& part) { return line.find(part) != line.npos; };
    if (!std::ranges::all_of(needed_texts_, has)) return;
    if (const std::optional<Finding>& below = inquiry_.below;
        below && (line >= below->json || AuditLine::is_same_event(line, below->json))) {
      return;
    }
    if ((offered_bytes_ += offered_.emplace_back(line).size()) > kOfferedBytes) sift();
  }

  std::vector<Finding> finish() {
    sift();
    return std::move(newest_.found);
  }

 private:
  static constexpr uint64_t kOfferedBytes = 4 << 20;

  // Files have their oldest lines first, so most are outdone here before they have to be parsed.
  void sift() {
    std::ranges::sort(offered_, std::greater());
    offered_.erase(std::ranges::unique(offered_).begin(), offered_.end());
    Findings more;
    for (std::string& text : std::exchange(offered_, {})) {
      if (more.found.size() == inquiry_.limit) break;
      if (!more.found.empty() && AuditLine::is_same_event(more.found.back().json, text)) continue;
      const std::optional<AuditLine> line = AuditLine::read(text);
      absl::Time time;
      if (line && line->matches(inquiry_) && Json::accept(text) &&
          absl::ParseTime(absl::RFC3339_full, std::string(AuditLine::time_of(text)), &time,
                          nullptr)) {
        more.found.push_back({absl::ToUnixMicros(time), std::move(text)});
      }
    }
    offered_bytes_ = 0;
    newest_.merge(std::move(more), inquiry_);
    const bool is_full =
        newest_.found.size() == inquiry_.limit || newest_.bytes() >= inquiry_.most_bytes;
    if (is_full && !newest_.found.empty()) cutoff_ = AuditLine::time_of(newest_.found.back().json);
  }

  const Inquiry& inquiry_;
  std::vector<std::string> needed_texts_;
  std::vector<std::string> offered_;
  uint64_t offered_bytes_ = 0;
  Findings newest_;
  std::string cutoff_;  // No line with an earlier time can be among them.
};

}  // namespace

// `format` is for one thread at a time, and so are `write` and `purge`.
class AuditLog::Files {
 public:
  Files(const std::filesystem::path& folder, uint64_t total_bytes, Credentials credentials)
      : credentials_(std::move(credentials)),
        own_(folder, kOwnFile, total_bytes),
        copies_(folder, kCopiesFile, total_bytes) {}

  std::vector<Line> format(const std::vector<Event>& events, NodeId node) {
    node_ = node;
    formatted_.clear();
    for (const Event& event : events) {
      event(*this);
    }
    return std::move(formatted_);
  }

  // Returns how many of them the disk took.
  size_t write(const Lines& lines, const AuditPurge& purge) {
    size_t count = 0;
    try {
      for (; count < lines.size(); ++count) {
        const Line& line = *lines[count];
        (line.is_copy ? copies_ : own_).append(purge.apply(line.text).value_or(line.text));
      }
      is_failing_ = false;
    } catch (const std::exception& error) {
      if (!std::exchange(is_failing_, true)) {
        spdlog::warn("the audit record cannot be written: {}", error.what());
      }
    }
    return count;
  }

  AuditPurge::Remains purge(const AuditPurge& purge) {
    AuditPurge::Remains remains;
    for (AuditFile* file : {&own_, &copies_}) {
      file->amend([&](std::string_view line) { return purge.apply(line, &remains); });
    }
    return remains;
  }

  void append(Json event) {
    event["node"] = node_.value;
    const std::string& line =
        formatted_.emplace_back(to_text(event), event["user"].get<std::string>()).text;
    // A source is written again before rotation can take its last copy.
    if ((bytes_since_sources_ += line.size()) < own_.file_bytes()) return;
    bytes_since_sources_ = 0;
    known_sources_.clear();
  }

  void append_job(const JobSummary& job, const JobRequest& request,
                  const std::set<std::string>& of_others, Epoch epoch) {
    const std::string digest =
        credentials_.sign("source", encode(request.sources)).substr(0, kDigestDigits);
    if (known_sources_.emplace(job.user, digest).second) {
      append({{"time", to_text(job.submitted)},
              {"user", job.user},
              {"action", "source"},
              {"source", digest},
              {"sources", describe_sources(request)}});
    }
    const bool is_whole = request.parameters.size() <= kWholeParameterBytes;
    Json event = to_json(job);
    event.update({{"action", request.explain ? "explain" : "job"},
                  {"source", digest},
                  {"parameters", request.parameters.substr(
                                     0, is_whole ? kWholeParameterBytes : kMostParameterBytes)}});
    event["function"] = job.function.substr(0, kMostParameterBytes);
    if (epoch) event["epoch"] = epoch.value;
    if (!is_whole) event["parameters_sha256"] = Sha256().add(request.parameters).finish();
    if (!job.attachment_sha256.empty()) event["attachment_sha256"] = job.attachment_sha256;
    if (job.state == JobState::kDone && !job.result_sha256.empty()) {
      event.update({{"result_format", request.save_as ? "records" : name_of(request.result_format)},
                    {"result_sha256", job.result_sha256}});
    }
    if (job.sample) event["sample"] = describe(*job.sample);
    for (const SecondTable& table : request.tables) {
      // Two names may be cut to one.
      std::string parameter = table.parameter.substr(0, kMostParameterBytes);
      while (event["tables"].contains(parameter)) {
        parameter += '~';
      }
      event["tables"][parameter] = table.name;
      if (table.sample) event["samples"][parameter] = describe(*table.sample);
    }
    if (request.save_as) event.update(describe(*request.save_as));
    if (!of_others.empty()) event["of_others"] = of_others;
    append(std::move(event));
  }

  std::vector<Finding> search(const Inquiry& inquiry, const Lines& unwritten) const {
    Search search(inquiry);
    for (const auto& line : unwritten) {
      search.offer(line->text);
    }
    for (const AuditFile* file : {&own_, &copies_}) {
      file->read(std::bind_front(&Search::offer, &search),
                 std::bind_front(&Search::wants, &search));
    }
    return search.finish();
  }

  // All that can be read, so that a bad disk does not keep its node from leaving.
  void read(const AuditMender::Visitor& visit) const {
    for (const AuditFile* file : {&own_, &copies_}) {
      try {
        file->read([&](std::string_view line) { visit(line, file == &copies_); });
      } catch (const std::exception& error) {
        spdlog::warn("part of the audit record cannot be copied: {}", error.what());
      }
    }
  }

 private:
  const Credentials credentials_;
  AuditFile own_;
  AuditFile copies_;
  bool is_failing_ = false;
  NodeId node_;
  std::vector<Line> formatted_;
  std::set<std::pair<std::string, std::string>> known_sources_;
  uint64_t bytes_since_sources_ = 0;
};

AuditLog::AuditLog(Env& env, const Credentials& credentials, const ClusterView& view,
                   const std::filesystem::path& folder, uint64_t total_bytes)
    : env_(env),
      view_(view),
      copier_(env, view),
      files_(std::make_shared<Files>(folder, total_bytes, credentials)),
      mender_(env, view, std::bind_front(&Files::read, files_), [this] { return flush(); }),
      service_(env.rpc()) {
  service_.serve<CopyEvents>([this](CopyEvents copy) -> Task<Empty> {
    co_await take(std::move(copy));
    co_return Empty{};
  });
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await work_.wait();
      co_await env_.sleep(kFlushDelay);
      co_await share();
    }
  });
  // Apart, so that a disk that is full or hangs keeps nothing from the other nodes.
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await kept_.wait();
      while (!co_await write()) {
        co_await env_.sleep(kRetryDelay);
      }
    }
  });
  // Apart again, so that a search does not wait for it.
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await written_.wait();
      for (const char* name : {kOwnFile, kCopiesFile}) {
        co_await attempt(env_.disk().sync(name));
      }
      co_await env_.sleep(kFlushDelay);
    }
  });
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await within(kRetryDelay, purge_awaited_.wait());
      if (newest_purge()->epoch() > purged_ && !co_await attempt(purge()))
        co_await env_.sleep(kRetryDelay);
    }
  });
}

std::shared_ptr<const AuditPurge> AuditLog::newest_purge() {
  if (view_.layout().last_purge() > purge_->epoch())
    purge_ = std::make_shared<AuditPurge>(view_.layout());
  return purge_;
}

Task<> AuditLog::purge() {
  const std::shared_ptr<const AuditPurge> newest = newest_purge();
  co_await flush();
  const Semaphore::Permit alone = co_await writing_.acquire();
  remains_ = co_await env_.offload([files = files_, newest] { return files->purge(*newest); });
  purged_ = newest->epoch();
}

bool AuditLog::awaits_purge(Epoch epoch) {
  purge_awaited_.notify();
  return purged_ < std::min(epoch, newest_purge()->epoch());
}

std::set<std::string> AuditLog::remains_of(const std::string& table) const {
  return remains_.contains(table) ? remains_.at(table) : std::set<std::string>();
}

std::set<std::string> AuditLog::of_others(const std::string& user,
                                          const std::set<std::string>& tables) const {
  const std::string creator = user == kRootUser ? "" : user;
  std::set<std::string> found;
  for (const auto& [id, table] : view_.layout().tables()) {
    if (table.creator != creator && !table.draft && tables.contains(table.name))
      found.insert(table.name);
  }
  return found;
}

void AuditLog::add_job(JobSummary job, std::shared_ptr<const JobRequest> request) {
  const std::string user = job.user;
  std::set<std::string> tables{job.table};
  for (const SecondTable& table : request->tables) {
    tables.insert(table.name);
  }
  if (request->save_as) tables.insert(request->save_as->table);
  // A purge goes by when the job ran, which such a snapshot does not say.
  const bool is_undated =
      !job.snapshot || std::ranges::count(view_.layout().tags() | std::views::values, job.snapshot,
                                          &SnapshotTag::snapshot) > 0;
  queue(user, [job = std::move(job), request = std::move(request), others = of_others(user, tables),
               epoch = is_undated ? view_.epoch() : Epoch()](Files& files) {
    files.append_job(job, *request, others, epoch);
  });
}

AuditLog::Request::Request(AuditLog& log)
    : log_(log),
      head_{{"time", to_text(absl::Now())},
            {"request", fmt::format("{:016x}", log.env_.random().nonzero())}} {}

void AuditLog::Request::note(const Json& event) {
  if (is_outdated_) *is_outdated_ = true;
  is_outdated_ = std::make_shared<std::atomic<bool>>();
  Json line = head_;
  line["step"] = ++steps_;
  line.update(event);
  of_others_.merge(log_.of_others(event["user"], {event["table"].get<std::string>()}));
  if (!of_others_.empty()) line["of_others"] = of_others_;
  log_.queue(event["user"], [line = std::move(line), is_outdated = is_outdated_](Files& files) {
    if (!*is_outdated) files.append(line);
  });
}

void AuditLog::Holdings::add(const std::string& user, uint64_t amount) {
  total += amount;
  by_user[user] += amount;
}

Task<> AuditLog::take(CopyEvents copy) {
  for (Line& line : co_await env_.offload(
           [texts = std::move(copy.lines)]() mutable {
             std::vector<Line> lines;
             for (std::string& text : texts) {
               std::string user = AuditLine::read(text).value_or(AuditLine()).user;
               lines.push_back({std::move(text), std::move(user), /*is_copy=*/true});
             }
             return lines;
           },
           Haste::kWrite)) {
    keep(std::move(line));
  }
  mender_.note_copies(copy.origins);
  if (!copy.waits_for_disk) co_return;
  if (!co_await write()) throw Error(ErrorCode::kDiskFailure, "the audit record cannot be written");
  co_await env_.disk().sync(kCopiesFile);
}

void AuditLog::queue(const std::string& user, Event event) {
  if (!waiting_counts_.has_room(user, kMostWaiting)) {
    CW_PROBE("server.audit_event_lost");
    return;
  }
  waiting_counts_.add(user, 1);
  waiting_.push_back(std::move(event));
  work_.notify();
}

void AuditLog::keep(Line line) {
  if (unwritten_.empty()) progressed_at_ = env_.now();
  if (env_.now() - progressed_at_ > kPatienceWithDisk &&
      !unwritten_bytes_.has_room(line.user, env_.memory().limit() / kMemoryPerUnwrittenByte)) {
    CW_PROBE("server.audit_event_lost");
    return;
  }
  unwritten_bytes_.add(line.user, line.text.size());
  unwritten_.push_back(std::make_shared<const Line>(std::move(line)));
  kept_.notify();
}

Task<> AuditLog::flush() {
  co_await share();
  co_await write();
}

Task<> AuditLog::share() {
  const Semaphore::Permit alone = co_await sharing_.acquire();
  if (waiting_.empty()) co_return;
  waiting_counts_ = {};
  auto [own, copies] = co_await env_.offload(
      [files = files_, events = std::exchange(waiting_, {}), node = view_.self()] {
        std::vector<Line> lines = files->format(events, node);
        std::vector<std::string> texts;
        std::ranges::transform(lines, std::back_inserter(texts), &Line::text);
        return std::pair(std::move(lines), std::move(texts));
      });
  for (Line& line : own) {
    keep(std::move(line));
  }
  co_await copier_.send(std::move(copies));
}

Task<bool> AuditLog::write() {
  const Semaphore::Permit alone = co_await writing_.acquire();
  const size_t count = unwritten_.size();
  if (count == 0) co_return true;
  const size_t written =
      co_await env_.offload([files = files_, lines = unwritten_, purge = newest_purge()] {
        return files->write(lines, *purge);
      });
  for (size_t i = 0; i < written; ++i) {
    unwritten_bytes_.add(unwritten_.front()->user, -unwritten_.front()->text.size());
    unwritten_.pop_front();
    progressed_at_ = env_.now();
  }
  if (written > 0) written_.notify();
  co_return written == count;
}

Task<std::vector<Finding>> AuditLog::search(Inquiry inquiry) {
  // A search can be cancelled. A flush must not be, and the other thread would read on.
  const auto turn = std::make_shared<Semaphore::Permit>(co_await searching_.acquire());
  const auto found = std::make_shared<std::optional<Result<std::vector<Finding>>>>();
  const auto ended = std::make_shared<Promise<>>();
  tasks_.spawn([this, inquiry = std::move(inquiry), turn, found, ended]() -> Task<> {
    co_await share();
    found->emplace(co_await attempt(env_.offload([files = files_, inquiry, unwritten = unwritten_] {
      return files->search(inquiry, unwritten);
    })));
    ended->set();
  });
  co_await ended->future();
  co_return found->value().take();
}

}  // namespace chunkwise
