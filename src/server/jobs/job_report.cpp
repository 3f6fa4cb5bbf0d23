#include "server/jobs/job_report.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstring>

#include "base/serial_parts.h"
#include "server/api/json_records.h"
#include "server/api/packed.h"

namespace chunkwise {
namespace {

constexpr std::array<std::string_view, 6> kStateNames = {"queued", "running", "done",
                                                         "raised", "failed",  "cancelled"};

Json describe_costs(const Costs& costs) {
  Json lines = Json::array();
  for (const LineCost& line : costs.lines) {
    lines.push_back({{"filename", line.filename},
                     {"line", line.line},
                     {"python_calls", line.python_calls},
                     {"allocated_bytes", line.allocated_bytes},
                     {"text", costs.describe(line)}});
  }
  return {{"records", costs.records},
          {"python_records", costs.python_records},
          {"nanoseconds", costs.nanoseconds},
          {"lines", lines},
          {"text", costs.describe()}};
}

Json describe_serial_work(const JobOutcome& outcome) {
  Json parts = Json::array();
  for (const SerialPart& part : find_serial_parts(outcome.passes, outcome.driver_nanoseconds)) {
    parts.push_back({{"filename", part.filename},
                     {"line", part.line},
                     {"nanoseconds", part.nanoseconds},
                     {"text", part.text}});
  }
  return {{"steps", outcome.path.steps},
          {"path_nanoseconds", outcome.path.nanoseconds},
          {"driver_nanoseconds", outcome.driver_nanoseconds},
          {"largest_piece_nanoseconds", outcome.path.piece_nanoseconds},
          {"largest_piece_records", outcome.path.piece_records},
          {"parts", parts}};
}

Json describe_pass(const PassReceipt& pass) {
  return {{"filename", pass.filename},
          {"line", pass.line},
          {"source", pass.source},
          {"mode", pass.mode},
          {"engine", pass.engine},
          {"reason", pass.reason},
          {"records", pass.records},
          {"rounds", pass.rounds},
          {"result_bytes", pass.result_bytes},
          {"seconds", pass.seconds},
          {"costs", describe_costs(pass.statistics.costs)},
          {"pieces", pass.statistics.pieces},
          {"nodes", pass.statistics.nodes.size()},
          {"node_ids", pass.statistics.nodes},
          {"dropped", pass.statistics.dropped},
          {"chunks", pass.statistics.chunks}};
}

Json describe_last_loop(const LastLoop& loop) {
  if (loop.place.line == 0) return nullptr;
  return {{"filename", loop.place.filename},
          {"line", loop.place.line},
          {"seconds", loop.seconds - loop.idle_seconds},
          {"idle_seconds", loop.idle_seconds},
          {"costs", describe_costs(loop.costs)}};
}

// The inside of a JSON string. It goes piece by piece, so that a long text is never held twice.
Rope escape(Rope text) {
  constexpr uint64_t kPieceBytes = 256 << 10;
  constexpr uint64_t kMostTrailingBytes = 3;  // Of a character.
  const auto is_trailing = [](char byte) { return (byte & 0xC0) == 0x80; };
  Rope escaped;
  while (!text.empty()) {
    const Bytes next = text.read(kPieceBytes, kMostTrailingBytes);
    const auto trailing = std::ranges::find_if_not(next, is_trailing) - next.begin();
    const Bytes quoted = to_text(Json(text.take_front(kPieceBytes + trailing)));
    escaped.append(quoted.substr(1, quoted.size() - 2));
  }
  return escaped;
}

Bytes take_record(JobReport& report, ResultFormat format) {
  const Schema schema = std::exchange(report.record_schema, {});
  const RecordBatch record = std::exchange(report.record, {});
  if (record.size == 0) return "";
  const Bytes key = ",\"key\":" + to_text(to_json(schema)["key"]);
  if (format == ResultFormat::kPickle) {
    return fmt::format("{},\"packed_record\":\"{}\"", key,
                       absl::Base64Escape(pack(schema, record)));
  }
  const Bytes array = records_to_json(schema, record);
  return fmt::format("{},\"record\":{}", key, array.substr(1, array.size() - 2));
}

// The traceback repeats the message, which may be huge, so the two share its blocks.
Rope format_exception(JobException exception, Bytes more_members) {
  Bytes& traceback = exception.traceback;
  const auto* const repeat = static_cast<const char*>(memmem(
      traceback.data(), traceback.size(), exception.message.data(), exception.message.size()));
  const size_t start = repeat != nullptr ? repeat - traceback.data() : traceback.size();
  Bytes after = repeat != nullptr ? traceback.substr(start + exception.message.size()) : "";
  Bytes before = std::exchange(traceback, {}).substr(0, start);
  const Rope message = escape(Rope(std::move(exception.message)));
  Rope text(fmt::format("{{\"type\":{},\"message\":\"", to_text(Json(exception.type))));
  text.append(message);
  text.append("\",\"traceback\":\"");
  text.append(escape(Rope(std::move(before))));
  if (repeat != nullptr) text.append(message);
  text.append(escape(Rope(std::move(after))));
  text.append('"' + more_members + '}');
  return text;
}

}  // namespace

JobId new_job_id(NodeId node, Random& random) {
  return {uint64_t{node.value} << kRandomJobBits | random.below(uint64_t{1} << kRandomJobBits)};
}

std::string to_text(JobId job) {
  return fmt::format("{}-{:010x}", node_of(job), job.value & ((uint64_t{1} << kRandomJobBits) - 1));
}

JobId parse_job_id(std::string_view text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(text), '-');
  uint64_t node = 0;
  uint64_t number = 0;
  if (absl::SimpleAtoi(parts.first, &node) && absl::SimpleHexAtoi(parts.second, &number)) {
    const JobId job{node << kRandomJobBits | number};
    if (to_text(job) == text) return job;
  }
  throw Error(ErrorCode::kInvalidInput, "'{:.40}' is not a job's id; `chunkwise jobs` lists them",
              text);
}

std::string_view name_of(JobState state) {
  return kStateNames.at(static_cast<size_t>(state));
}

std::string_view name_of(ResultFormat format) {
  return format == ResultFormat::kJson ? "json" : format == ResultFormat::kRepr ? "repr" : "pickle";
}

JobState final_state(const JobOutcome& outcome) {
  if (!outcome.failure) return outcome.exception ? JobState::kRaised : JobState::kDone;
  return outcome.failure->code == ErrorCode::kCancelled ? JobState::kCancelled : JobState::kFailed;
}

uint64_t size_of(const JobOutcome& outcome) {
  constexpr uint64_t kBytesPerPass = 500;
  uint64_t bytes =
      outcome.value.size() + outcome.printed.size() + outcome.passes.size() * kBytesPerPass;
  if (outcome.failure) bytes += outcome.failure->message.size();
  if (const auto& raised = outcome.exception) {
    bytes += raised->message.size() + raised->traceback.size() + raised->pickle.size();
  }
  return bytes;
}

std::string to_text(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone());
}

Json to_json(const JobSummary& job) {
  return {{"time", to_text(job.submitted)},
          {"user", job.user},
          {"table", job.table},
          {"id", to_text(job.id)},
          {"function", job.function},
          {"snapshot", job.snapshot.value},
          {"state", name_of(job.state)},
          {"seconds", job.seconds},
          {"cause", job.cause}};
}

Json describe_sources(const JobRequest& request) {
  Json sources = Json::array();
  for (const SourceUnit& unit : request.sources) {
    sources.push_back({{"filename", unit.filename}, {"text", unit.text}});
  }
  return sources;
}

Json describe_receipt(const JobReport& report, Epoch snapshot) {
  Json passes = Json::array();
  Costs costs = report.sampled_costs;
  for (const PassReceipt& pass : report.outcome.passes) {
    costs.add(pass.statistics.costs);
    passes.push_back(describe_pass(pass));
  }
  Json collections = Json::array();
  for (const CollectionNote& note : report.outcome.collections) {
    collections.push_back({{"filename", note.filename},
                           {"line", note.line},
                           {"name", note.name},
                           {"text", note.text}});
  }
  return {{"snapshot", snapshot.value},
          {"seconds",
           {{"queue", report.queue_seconds},
            {"plan", report.plan_seconds},
            {"compile", report.compile_seconds},
            {"total", report.total_seconds}}},
          {"costs", describe_costs(costs)},
          {"serial", describe_serial_work(report.outcome)},
          {"passes", passes},
          {"last_loop", describe_last_loop(report.last_loop)},
          {"collections", collections}};
}

Rope format_report(const JobRequest& request, JobReport& report, Epoch snapshot, ValueParts parts) {
  JobOutcome& outcome = report.outcome;
  Rope& value = parts.kept;
  value.append(std::move(outcome.value));
  Bytes members = to_text({{"printed", outcome.printed},
                           {"python_version", outcome.python_version},
                           {"receipt", describe_receipt(report, snapshot)}});
  members.pop_back();
  Rope text(std::move(members));
  Rope pickle;
  if (const auto& failure = outcome.failure) {
    text.append(",\"error\":" + to_text(to_json(Error(failure->code, "{}", failure->message))));
  } else if (auto& exception = outcome.exception) {
    pickle.append(std::move(exception->pickle));
    text.append(",\"exception\":");
    text.append(
        format_exception(std::move(*exception), take_record(report, request.result_format)));
  } else if (parts.streamed) {
    text.append(",\"streamed\":true");
  } else if (request.explain || request.result_format == ResultFormat::kRepr) {
    text.append(",\"value\":\"");
    text.append(escape(std::move(value)));
    text.append("\"");
  } else if (request.result_format == ResultFormat::kPickle) {
    pickle = std::move(value);
  } else {
    // Python's own JSON goes in unread.
    text.append(",\"value\":");
    text.append(value);
  }
  text.append("}\n");
  text.append(pickle);
  return text;
}

}  // namespace chunkwise
