#include "base/text.h"
#include "cli/commands.h"
#include "cli/row_file.h"
#include "io/posix.h"

namespace chunkwise {
namespace {

Json word_parameters(const std::vector<std::string>& assignments) {
  Json words = Json::object();
  for (const std::string& assignment : assignments) {
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos) {
      throw Error(ErrorCode::kInvalidInput, "the parameter '{}' has no value; write NAME=VALUE",
                  assignment);
    }
    words[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  return words;
}

Json make_request(const RunOptions& options) {
  const size_t colon = options.function.rfind(':');
  if (colon == std::string::npos) {
    throw Error(ErrorCode::kInvalidInput, "'{}' names no function; write FILE.py:FUNCTION",
                options.function);
  }
  const std::filesystem::path file = options.function.substr(0, colon);
  std::optional<Bytes> source = posix::read_file(file);
  if (!source) throw Error(ErrorCode::kInvalidInput, "there is no file {}", file.string());
  if (!is_utf8(*source)) throw Error(ErrorCode::kInvalidInput, "{} is not in UTF-8", file.string());
  if (source->starts_with(kByteOrderMark)) source->erase(0, kByteOrderMark.size());
  const Json unit = {
      {"module", file.stem().string()}, {"filename", file.string()}, {"text", *source}};
  return {{"sources", Json::array({unit})},
          {"function", options.function.substr(colon + 1)},
          {"word_parameters", word_parameters(options.parameters)},
          {"result_format", options.as_json ? "json" : "repr"},
          {"explain", options.explain}};
}

std::string make_target(const RunOptions& options) {
  std::string target = table_path(options.table, "jobs?");
  if (options.snapshot) target += fmt::format("snapshot={}&", *options.snapshot);
  if (options.timeout_seconds) target += fmt::format("timeout={:f}", *options.timeout_seconds);
  return target;
}

// Cuts out the last member, the value, whose big integers and NaN our own parser would spoil.
std::string take_value(std::string& line) {
  constexpr std::string_view kMember = ",\"value\":";
  const size_t member = line.find(kMember);
  if (member == std::string::npos) return "";
  const size_t start = member + kMember.size();
  std::string value = line.substr(start, line.rfind('}') - start);
  line.replace(member, std::string::npos, "}");
  return value;
}

void print_receipt(const Json& receipt) {
  fmt::print(stderr, "snapshot {}, {:.1f} ms\n", to_text(receipt["snapshot"]),
             1000 * receipt["seconds"]["total"].get<double>());
  for (const Json& pass : receipt["passes"]) {
    const std::string reason = pass["reason"];
    fmt::print(stderr, "  line {}: {}, {}; {} records in {} pieces on {} nodes{}{}\n",
               to_text(pass["line"]), pass["mode"].get<std::string>(),
               pass["engine"].get<std::string>(), to_text(pass["records"]), to_text(pass["pieces"]),
               to_text(pass["nodes"]), reason.empty() ? "" : "; ", reason);
  }
}

}  // namespace

bool run_job(const Target& target, const RunOptions& options) {
  const Bytes request = to_text(make_request(options));
  std::string line = target.connect()->send("POST", make_target(options), request, kJsonType).body;
  const std::string value = take_value(line);
  const Json report = Json::parse(line);

  fmt::print(options.as_json ? stderr : stdout, "{}", report.value("printed", ""));
  if (options.show_receipt && report.contains("receipt")) {
    if (options.as_json) {
      fmt::print(stderr, "{}\n", to_text(report["receipt"]));
    } else {
      print_receipt(report["receipt"]);
    }
  }
  if (report.contains("error")) throw error_from_json(report["error"]);
  if (report.contains("exception")) {
    fmt::print(stderr, "{}", report["exception"]["traceback"].get<std::string>());
    return false;
  }
  const std::string text = options.as_json ? value : Json::parse(value).get<std::string>();
  fmt::print("{}{}", text, text.ends_with('\n') ? "" : "\n");
  return true;
}

}  // namespace chunkwise
