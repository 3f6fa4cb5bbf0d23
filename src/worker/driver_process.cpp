#include <absl/time/time.h>
#include <sys/resource.h>
#include <unistd.h>

#include <set>

#include "base/brief_programs.h"
#include "cpython/packages.h"
#include "driver/driver.h"
#include "driver/guard/callers.h"
#include "driver/guard/guards.h"
#include "driver/guard/opened_files.h"
#include "driver/guard/traces.h"
#include "driver/live_output.h"
#include "driver/support.h"
#include "io/aside.h"
#include "worker/children.h"
#include "worker/messages.h"
#include "worker/path_screen.h"
#include "worker/rehearsal.h"

namespace chunkwise::worker {
namespace {

constexpr long kMostGrowthKibibytes = kMostDriverGrowth >> 10;

class NodeLink final : public TableLink, public ScratchSpace {
 public:
  NodeLink(Pipe& node, Schema schema, uint64_t size)
      : node_(node), schema_(std::move(schema)), size_(size) {}

  const Schema& schema() const override { return schema_; }
  uint64_t rough_size() const override { return size_; }
  RoundResult run_round(const RoundRequest& request) override {
    RoundRequest asked = request;
    // The node chooses for stored tables (jobs/scheduling/brief_rounds.h).
    if (small_tables_.contains(asked.source.table)) {
      asked.code.program = as_brief(asked.code.program);
    }
    auto result = ask<RoundResult>(std::move(asked));
    size_ = result.table_records;
    return result;
  }
  Page read_page(const PageRequest& request) override { return ask<Page>(request); }
  Bytes machine_code(const Bytes& program) override {
    return ask<MachineCode>(Compile{program}).object;
  }
  ScratchSpace* scratch() override { return this; }

  RowRun write_run(RunRows rows) override { return ask<RowRun>(std::move(rows)); }
  ScratchTable gather(const GatherRequest& request) override {
    const auto table = ask<ScratchTable>(request);
    if (table.rows <= kFewRecords) small_tables_.insert(table.id);
    return table;
  }
  void drop(ScratchId table) override { node_.send_now(encode(FromDriver(Drop{table}))); }
  void drop_runs() override { node_.send_now(encode(FromDriver(Drop{}))); }

  void send(const ResultPart& part) { ask<std::monostate>(part); }

 private:
  template <class Reply>
  Reply ask(const FromDriver& request) {
    send_printed_lines();
    if (told_loop_ != current_loop) node_.send_now(encode(FromDriver(told_loop_ = current_loop)));
    node_.send_now(encode(request));
    auto reply = decode<ToDriver>(receive());
    if (const auto* failure = std::get_if<JobFailure>(&reply)) {
      throw Error(failure->code, "{}", failure->message);
    }
    return std::get<Reply>(std::move(reply));
  }

  // After half a message, nothing more can be said.
  Bytes receive() {
    try {
      return node_.receive_now();
    } catch (const std::bad_alloc&) {
      _exit(kExitNoMemory);
    }
  }

  Pipe& node_;
  Schema schema_;
  uint64_t size_;
  std::set<ScratchId> small_tables_;
  LoopPlace told_loop_;
};

long peak_kibibytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

uint64_t processor_nanoseconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return absl::ToInt64Nanoseconds(absl::DurationFromTimeval(usage.ru_utime) +
                                  absl::DurationFromTimeval(usage.ru_stime));
}

// `untouched` is the digest of a process in which no job has left a trace.
void serve_one_job(Pipe& node, StartJob start, size_t untouched) {
  hold_above(start.hold_above, start.memory_bytes, start.page_bytes);
  if (!start.support_code.empty()) adopt_support(start.request.support, start.support_code);
  const ImagePtr attachment = start.has_attachment ? map_image(node.take_descriptor()) : nullptr;
  job_attachment = attachment ? attachment->bytes() : "";
  if (!start.is_guarded) stop_seeing_jobs();
  current_loop = {};
  NodeLink link(node, std::move(start.schema), start.rough_size);
  const auto send = [&](const ResultPart& part) { link.send(part); };
  const Restarts restarts{std::move(start.lessons),
                          [&] { return has_packages() || digest_shared_state() != untouched; },
                          [&](bool begins) {
                            if (start.may_earn_pages)
                              node.send_now(encode(FromDriver(UncutState{begins})));
                          }};
  const Bytes outcome = [&, began = processor_nanoseconds()] {
    JobOutcome ended = run_job(start.request, link, send, restarts);
    // A package that opens a file from C meets only the sandbox, and raises an error of its own.
    if (has_packages() && ended.exception && has_kept_file_closed()) {
      ended.failure = {ErrorCode::kRefused,
                       fmt::format("a job may not {}\n{}", kFiles, ended.exception->traceback)};
      ended.exception.reset();
    }
    ended.driver_nanoseconds = processor_nanoseconds() - began;
    return encode(FromDriver(std::move(ended)));
  }();
  node.send_now(encode(FromDriver(OpenedUntil{OpenedFiles::until()})));
  if (outcome.size() > kLongMessageBytes) link.send({.outcome_bytes = outcome.size()});
  try {
    node.send_now(outcome);
  } catch (const Error& error) {
    node.send_now(
        encode(FromDriver(JobOutcome{.failure = JobFailure{error.code(), error.what()}})));
  }
}

}  // namespace

void serve_as_driver(Pipe& node, const Fork& order, const Confine& confine) {
  if (!order.is_shared && !has_packages() && node.is_quiet()) rehearse();
  const size_t untouched = has_packages() ? 0 : digest_shared_state();
  const long most_kibibytes = peak_kibibytes() + kMostGrowthKibibytes;
  watch_printed_lines(
      [&](PrintedLines lines) { node.send_now(encode(FromDriver(std::move(lines)))); });
  confine();
  while (true) {
    auto message = decode<ToIdleDriver>(node.receive_now());
    if (const auto* compile = std::get_if<CompileSupport>(&message)) {
      node.send_now(compile_support(compile->text));
      continue;
    }
    auto& start = std::get<StartJob>(message);
    const bool stays = start.stays;
    try {
      serve_one_job(node, std::move(start), untouched);
    } catch (const StartElsewhere& request) {
      return node.send_now(encode(FromDriver(request)));
    }
    if (!stays) continue;
    if (peak_kibibytes() > most_kibibytes) return;
    node.send_now(digest_shared_state() == untouched ? kDriverReady : kDriverSpent);
  }
}

}  // namespace chunkwise::worker
