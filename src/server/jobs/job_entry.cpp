#include "server/jobs/job_entry.h"

#include "server/http/client_pool.h"
#include "server/jobs/job_request.h"

namespace chunkwise {
namespace {

JobRequest without_text(const JobRequest& request) {
  return {.function = request.function,
          .result_format = request.result_format,
          .explain = request.explain,
          .save_as = request.save_as};
}

}  // namespace

const NodeInfo* JobEntry::Partner::find(const ClusterView& view) const {
  const NodeInfo* const info = view.layout().node(node);
  return info != nullptr && info->incarnation == incarnation && !view.is_suspect(node) ? info
                                                                                       : nullptr;
}

uint64_t JobEntry::size() const {
  const ImagePtr& attachment = origin.needs.attachment;
  return size_of(*request) + (attachment ? attachment->size() : 0) + (keep ? reply.size() : 0) +
         size_of(report.outcome);
}

JobPlace JobEntry::place_on(NodeId node) const {
  using enum JobPlace::Worth;
  const bool is_cancelled = summary.state == JobState::kCancelled && !should_be_retried;
  const JobPlace::Worth answer = is_stub ? kStub : kAnswer;
  return {.node = node,
          .worth = is_cancelled     ? kCancelled
                   : has_answered() ? answer
                                    : kNone,
          .has_ended = summary.ended(),
          .takeovers = takeovers,
          .is_primary = !is_copy,
          .can_be_followed = keep && !should_be_retried && (is_cancelled || !is_stub),
          .snapshot = summary.snapshot,
          .table = tables.front()};
}

bool JobPlace::outranks(const JobPlace& other) const {
  if (worth == Worth::kAnswer && other.worth == Worth::kStub) return false;  // They agree.
  if (worth != Worth::kNone || other.worth != Worth::kNone) return worth > other.worth;
  // One node's failure is no reason to stop a run that goes on.
  if (has_ended && !other.has_ended) return !other.is_primary && takeovers >= other.takeovers;
  if (!has_ended && other.has_ended && is_primary) return true;
  if (takeovers != other.takeovers) return takeovers > other.takeovers;
  return !has_ended && !other.has_ended && is_primary && other.is_primary && node < other.node;
}

std::shared_ptr<const JobRequest> abridge(const JobRequest& request) {
  JobRequest brief = without_text(request);
  brief.parameters = request.parameters.substr(0, kMostParameterBytesShown);
  uint64_t bytes = 0;
  for (const SourceUnit& unit : request.sources) {
    bytes += unit.module.size() + unit.filename.size() + unit.text.size();
  }
  if (bytes <= kSmallMessageBytes) brief.sources = request.sources;
  return std::make_shared<const JobRequest>(std::move(brief));
}

JobPtr stub_of(const JobEntry& job, const Error& why) {
  const auto stub = std::make_shared<JobEntry>();
  stub->summary = job.summary;
  stub->summary.cause = why.what();
  stub->tables = job.tables;
  stub->request = std::make_shared<const JobRequest>(without_text(*job.request));
  stub->progress = job.progress;
  stub->started = job.started;
  stub->deadline = job.deadline;
  stub->keep = job.keep;
  stub->is_copy = job.is_copy;
  stub->is_guest = job.is_guest;
  stub->partner = job.partner;
  stub->takeovers = job.takeovers;
  stub->should_be_retried = job.should_be_retried;
  stub->is_stub = true;
  stub->ended.set();

  const JobOutcome& outcome = job.report.outcome;
  JobReport report{.total_seconds = job.report.total_seconds};
  if (job.saves() && job.summary.state == JobState::kDone) {
    report.outcome.value = outcome.value;
    stub->summary.cause.clear();
  } else {
    report.outcome.failure = {outcome.failure ? outcome.failure->code : why.code(), why.what()};
  }
  stub->report = report;
  stub->reply = format_report(*stub->request, report, job.summary.snapshot, {});
  return stub;
}

}  // namespace chunkwise
