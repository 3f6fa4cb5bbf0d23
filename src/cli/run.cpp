#include "base/text.h"
#include "cli/commands.h"
#include "cli/load/text_file.h"
#include "cli/printing.h"
#include "io/posix.h"

namespace chunkwise {
namespace {

constexpr double kDefaultTimeoutSeconds = 600;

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
  Json save_as;
  if (!options.save_as.empty()) {
    save_as = {{"table", options.save_as},
               {"columns", options.columns},
               {"key", options.key},
               {"mode", options.save_mode}};
  }
  return {{"sources", Json::array({unit})},
          {"save_as", save_as},
          {"function", options.function.substr(colon + 1)},
          {"word_parameters", word_parameters(options.parameters)},
          {"result_format", options.as_json ? "json" : "repr"},
          {"explain", options.explain}};
}

std::string make_target(const RunOptions& options) {
  std::string target =
      table_path(options.table, options.detach ? "jobs?detach=1&" : "jobs?stream=1&");
  target += fmt::format("progress={}&", ProgressLine::is_watched());
  target += options.read.parameters();
  if (options.timeout_seconds) target += fmt::format("timeout={:f}", *options.timeout_seconds);
  return target;
}

// Cuts out the last member, the value, whose big integers and NaN our own parser would spoil.
std::string take_value(std::string& line) {
  constexpr std::string_view kMember = ",\"value\":";
  const size_t member = line.find(kMember);
  // The record of an exception may have a column of that name.
  if (member >= line.find(",\"exception\":")) return "";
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
    fmt::print(stderr, "  line {}: {}, {}; {} records in {} pieces on {} nodes, {:.1f} ms{}{}\n",
               to_text(pass["line"]), pass["mode"].get<std::string>(),
               pass["engine"].get<std::string>(), to_text(pass["records"]), to_text(pass["pieces"]),
               to_text(pass["nodes"]), 1000 * pass["seconds"].get<double>(),
               reason.empty() ? "" : "; ", reason);
    if (const std::string costs = pass["costs"]["text"]; !costs.empty())
      fmt::print(stderr, "    {}\n", costs);
  }
  for (const Json& part : receipt.value(Json::json_pointer("/serial/parts"), Json::array())) {
    const std::string place = part["line"] == 0 ? "" : "line " + to_text(part["line"]) + ": ";
    fmt::print(stderr, "  {}{}\n", place, text_of(part["text"]));
  }
}

// Shows each line that a job prints once, however many attempts send it.
class Printed {
 public:
  explicit Printed(const RunOptions& options) : file_(options.as_json ? stderr : stdout) {}

  // `text` is from the job's start.
  void show(std::string_view text, bool is_all) {
    if (!is_all && shown_.starts_with(text)) return;
    if (!text.starts_with(shown_)) {
      fmt::print(file_, "[the job started again, and those lines do not count]\n");
      shown_.clear();
    }
    fmt::print(file_, "{}", text.substr(shown_.size()));
    std::ignore = std::fflush(file_);
    shown_ = text;
  }

 private:
  std::FILE* file_;
  std::string shown_;
};

// Takes a job's response apart as it arrives: lines of progress and of output, parts of the value,
// and the report.
class ResponseReader {
 public:
  explicit ResponseReader(Printed& printed) : printed_(printed) {}

  void read(std::string_view body) {
    if (body.empty()) {  // Each attempt starts so.
      value.clear();
      output_.clear();
      read_ = 0;
    }
    while (read_ < body.size() && read_line(body.substr(read_))) {
    }
  }

  // The report's line; it drops any pickle.
  std::string finish(std::string_view body) {
    bar_.clear();
    return std::string(body.substr(read_, body.find('\n', read_) - read_));
  }

  // Null unless a short one has come whole, and is an error's.
  Json failure(std::string_view body) const {
    const std::string_view rest = body.substr(read_);
    if (rest.size() > kMostFailureBytes || !rest.ends_with('\n')) return nullptr;
    Json report = Json::parse(rest, nullptr, false);
    return report.contains("error") ? report : nullptr;
  }

  std::string value;

 private:
  static constexpr size_t kMostFailureBytes = 64 << 10;

  bool read_line(std::string_view rest) {
    const size_t start = rest.find_first_not_of(' ');
    if (start == rest.npos) return false;
    const bool is_output = rest.substr(start).starts_with("{\"output\":");
    if (!is_output && !rest.substr(start).starts_with("{\"progress\":")) return false;
    const size_t end = rest.find('\n');
    if (end == rest.npos) return false;
    const Json line = Json::parse(rest.substr(0, end));
    if (is_output) {
      bar_.clear();
      printed_.show(output_ += line["output"].get<std::string>(), /*is_all=*/false);
      read_ += end + 1;
      return true;
    }
    const size_t size = line.contains("part") ? line["part"]["bytes"].get<size_t>() : 0;
    if (rest.size() - end - 1 < size) return false;
    if (line.contains("part") && line["part"]["first"] == true) value.clear();
    value += rest.substr(end + 1, size);
    read_ += end + 1 + size;
    const Json& fraction = line["progress"]["fraction"];
    bar_.show(text_of(line["progress"]["text"]),
              fraction.is_null() ? std::nullopt : std::optional(fraction.get<double>()));
    return true;
  }

  Printed& printed_;
  std::string output_;
  size_t read_ = 0;
  ProgressLine bar_;
};

// Whether the job's node ended it before its timeout, for a trouble that another may not have.
bool was_given_up(const Json& report, ErrorCode code, const RunOptions& options) {
  return report.contains("error") && error_from_json(report["error"]).code() == code &&
         report["receipt"]["seconds"]["total"] <
             options.timeout_seconds.value_or(kDefaultTimeoutSeconds);
}

HttpResponse send(ApiClient& client, const std::string& method, const std::string& path,
                  Bytes request, const RunOptions& options) {
  const bool saves = !options.save_as.empty() && !options.explain;
  return saves ? client.send_change(method, path, std::move(request), kJsonType)
               : client.send(method, path, std::move(request), kJsonType);
}

bool follow(ApiClient& client, const std::string& method, const std::string& path,
            const Bytes& request, const RunOptions& options, Printed printed,
            bool picks_up_save = false) {
  ResponseReader reader(printed);
  client.watch_bodies([&](std::string_view body) {
    reader.read(body);
    // Only another attempt of the same call can finish a save that may have been made.
    const Json failure = reader.failure(body);
    if (method == "POST" && was_given_up(failure, ErrorCode::kOutcomeUnknown, options)) {
      throw error_from_json(failure["error"]);
    }
  });
  auto response = capture([&] { return send(client, method, path, request, options); });
  if (!response && picks_up_save) {
    throw Error(ErrorCode::kOutcomeUnknown, "the job's save may or may not have been made: {}",
                response.error().what());
  }
  std::string line = reader.finish(response.take().body);
  const std::string value = take_value(line);
  const Json report = Json::parse(line);
  if (method == "POST" && was_given_up(report, ErrorCode::kUnavailable, options) &&
      client.move_on()) {
    return follow(client, method, path, request, options, std::move(printed));
  }

  printed.show(report.value("printed", ""), /*is_all=*/!report.contains("error"));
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
    if (const Json record = report["exception"].value("record", Json()); !record.is_null()) {
      fmt::print(stderr, "at the record {}\n", text_of(record));
    }
    return false;
  }
  const std::string text = value.empty()     ? std::move(reader.value)
                           : options.as_json ? value
                                             : Json::parse(value).get<std::string>();
  fmt::print("{}{}", text, text.ends_with('\n') ? "" : "\n");
  return true;
}

}  // namespace

bool run_job(const Target& target, const RunOptions& options) {
  const Json request = make_request(options);
  const auto client = target.connect();
  if (!options.detach) {
    client->add_header("chunkwise-output", "true");
    return follow(*client, "POST", make_target(options), to_text(request), options,
                  Printed(options));
  }
  const HttpResponse job = send(*client, "POST", make_target(options), to_text(request), options);
  fmt::print("{}\n", text_of(Json::parse(job.body)["id"]));
  return true;
}

bool pick_up_job(const Target& target, const std::string& id, bool show_receipt) {
  const auto client = target.connect();
  const std::string path = "/v1/jobs/" + percent_encode(id);
  const Json job = client->get(path);
  const std::string format = job.at("result_format");
  if (format == "pickle") {
    throw Error(ErrorCode::kInvalidInput,
                "job {0} came from Python; pick it up with db.job(\"{0}\")", id);
  }
  const RunOptions options{.as_json = format == "json", .show_receipt = show_receipt};
  return follow(*client, "GET",
                fmt::format("{}/result?progress={}", path, ProgressLine::is_watched()), "", options,
                Printed(options), job.value("saves", false));
}

}  // namespace chunkwise
