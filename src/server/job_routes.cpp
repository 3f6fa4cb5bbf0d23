#include "server/api/json_records.h"
#include "server/routes.h"

namespace chunkwise::routes {
namespace {

using Type = Json::value_t;

constexpr Duration kSignOfLifeInterval = 250ms;
// There is one token, so there is one user.
constexpr const char* kUser = "admin";

std::vector<SourceUnit> read_sources(const JsonObject& body) {
  const Json* units = body.find("sources", Type::array);
  if (units == nullptr) return {{"job", body.text("filename", "job.py"), body.text("source")}};
  if (units->empty() || body.find("source", Type::string) != nullptr) {
    throw Error(ErrorCode::kInvalidInput, "give either 'source' or at least one of 'sources'");
  }
  std::vector<SourceUnit> sources;
  for (const Json& json : *units) {
    const JsonObject unit(json, {"module", "filename", "text"});
    sources.push_back({unit.text("module"), unit.text("filename"), unit.text("text")});
  }
  return sources;
}

// The text is passed on as it came, so that big integers keep their digits.
void read_parameters(const JsonObject& body, std::string_view text, JobRequest& request) {
  int given = 0;
  for (const auto& [name, format] : {std::pair("parameters", ParameterFormat::kJson),
                                     std::pair("word_parameters", ParameterFormat::kWords),
                                     std::pair("python_parameters", ParameterFormat::kPython)}) {
    const bool is_python = format == ParameterFormat::kPython;
    if (body.find(name, is_python ? Type::string : Type::object) == nullptr) continue;
    if (++given > 1) throw Error(ErrorCode::kInvalidInput, "give the parameters in one form only");
    request.parameters = is_python ? body.text(name) : raw_json_member(text, name);
    request.parameter_format = format;
  }
}

ResultFormat parse_result_format(const std::string& name) {
  if (name == "json") return ResultFormat::kJson;
  if (name == "repr") return ResultFormat::kRepr;
  if (name == "pickle") return ResultFormat::kPickle;
  throw Error(ErrorCode::kInvalidInput, "'result_format' must be json, repr or pickle, not '{}'",
              name);
}

JobRequest read_request(const ApiCall& call) {
  const JsonObject body = call.json_body({"source", "filename", "sources", "function", "parameters",
                                          "python_parameters", "word_parameters", "result_format",
                                          "explain", "python_minor"});
  JobRequest request{.sources = read_sources(body),
                     .function = body.text("function"),
                     .result_format = parse_result_format(body.text("result_format", "json")),
                     .explain = body.flag("explain", false),
                     .python_minor = static_cast<uint32_t>(body.count("python_minor", 0))};
  read_parameters(body, call.request.body, request);
  return request;
}

Json describe_pass(const PassReceipt& pass) {
  return {{"filename", pass.filename},
          {"line", pass.line},
          {"mode", pass.mode},
          {"engine", pass.engine},
          {"reason", pass.reason},
          {"records", pass.records},
          {"rounds", pass.rounds},
          {"seconds", pass.seconds},
          {"pieces", pass.statistics.pieces},
          {"nodes", pass.statistics.nodes.size()},
          {"node_ids", pass.statistics.nodes},
          {"dropped", pass.statistics.dropped},
          {"chunks", pass.statistics.chunks}};
}

Json describe_receipt(const JobReport& report, Epoch snapshot) {
  Json passes = Json::array();
  for (const PassReceipt& pass : report.outcome.passes) {
    passes.push_back(describe_pass(pass));
  }
  return {{"snapshot", snapshot.value},
          {"seconds",
           {{"queue", report.queue_seconds},
            {"plan", report.plan_seconds},
            {"compile", report.compile_seconds},
            {"total", report.total_seconds}}},
          {"passes", passes}};
}

Bytes format_report(const JobRequest& request, const JobReport& report, Epoch snapshot) {
  const JobOutcome& outcome = report.outcome;
  Json line = {{"printed", outcome.printed},
               {"python_version", outcome.python_version},
               {"receipt", describe_receipt(report, snapshot)}};
  std::string_view pickle;
  if (outcome.failure) {
    line["error"] = to_json(Error(outcome.failure->code, "{}", outcome.failure->message));
  } else if (const auto& exception = outcome.exception) {
    line["exception"] = {{"type", exception->type},
                         {"message", exception->message},
                         {"traceback", exception->traceback}};
    pickle = exception->pickle;
  } else if (request.explain || request.result_format == ResultFormat::kRepr) {
    line["value"] = outcome.value;
  } else if (request.result_format == ResultFormat::kPickle) {
    pickle = outcome.value;
  } else {
    // Python's own JSON goes in unread, as the last member.
    Bytes text = to_text(line);
    text.pop_back();
    return fmt::format("{},\"value\":{}}}\n", text, outcome.value);
  }
  return (to_text(line) += '\n') += pickle;
}

}  // namespace

Task<HttpResponse> run_job(ApiCall& call) {
  const JobRequest request = read_request(call);
  const ReadPoint point = co_await call.open_table();
  HttpResponse response = response_for(point, kJsonType);
  Completions<JobReport> job;
  job.add(call.context.jobs.run(point, kUser, request));
  co_await call.connection.begin_response(response);
  while (true) {
    if (auto done = co_await job.next_within(kSignOfLifeInterval)) {
      response.body = format_report(request, *done->result, point.snapshot.epoch);
      co_return response;
    }
    co_await call.connection.send_part(" ");
  }
}

}  // namespace chunkwise::routes
