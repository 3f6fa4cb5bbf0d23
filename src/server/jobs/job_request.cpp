#include "server/jobs/job_request.h"

#include <absl/strings/numbers.h>

#include "base/built_in_support.h"
#include "io/image.h"
#include "server/api/json_records.h"
#include "server/http/api_call.h"

namespace chunkwise {
namespace {

using Type = Json::value_t;
using Names = std::vector<std::string>;

constexpr size_t kMaxSources = 10'000;
constexpr size_t kMaxTables = 32;
constexpr size_t kMaxPackages = 1000;

std::vector<SourceUnit> read_sources(const JsonObject& body) {
  const Json* units = body.find("sources", Type::array);
  if (units == nullptr) return {{"job", body.text("filename", "job.py"), body.text("source")}};
  if (units->empty() || body.find("source", Type::string) != nullptr) {
    throw Error(ErrorCode::kInvalidInput, "give either 'source' or at least one of 'sources'");
  }
  if (units->size() > kMaxSources) {
    throw Error(ErrorCode::kInvalidInput, "a job has up to {} 'sources'", kMaxSources);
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

std::vector<SecondTable> read_tables(const JsonObject& body) {
  const Json* given = body.find("tables", Type::object);
  if (given == nullptr) return {};
  if (given->size() > kMaxTables) {
    throw Error(ErrorCode::kInvalidInput, "a job has up to {} tables as parameters", kMaxTables);
  }
  std::vector<SecondTable> tables;
  for (const auto& [parameter, json] : given->items()) {
    const JsonObject table(json, {"name", "id", "sample", "seed"});
    tables.push_back({.parameter = parameter, .name = table.text("name")});
    validate_table_name(tables.back().name);
    if (json.contains("sample") || json.contains("seed")) {
      tables.back().sample =
          parse_sample(to_text(json.value("sample", Json())), table.count("seed", 0));
    }
    if (!absl::SimpleHexAtoi(table.text("id", "0"), &tables.back().id.value)) {
      throw Error(ErrorCode::kInvalidInput, "the 'id' of a table is up to 16 hexadecimal digits");
    }
  }
  return tables;
}

std::string read_support(const JsonObject& body) {
  std::string given = body.text("support", "");
  if (given == built_in_support_text()) return std::string(built_in_support_name());
  if (given.starts_with(kSupportNamePrefix) && given != built_in_support_name()) {
    throw Error(ErrorCode::kUnavailable, "this node has no 'support' of that name; send its text");
  }
  return given;
}

JobNeeds read_needs(const JsonObject& body) {
  JobNeeds needs{body.text("python", ""), body.texts("packages").value_or(Names())};
  if (needs.python.empty() && !needs.packages.empty()) {
    throw Error(ErrorCode::kInvalidInput, "'packages' needs the version in 'python'");
  }
  const auto is_long = [](const std::string& name) { return name.size() > kMaxNameBytes; };
  if (needs.packages.size() > kMaxPackages || is_long(needs.python) ||
      std::ranges::any_of(needs.packages, is_long)) {
    throw Error(ErrorCode::kInvalidInput,
                "a job has up to {} 'packages', which like its 'python' have up to {} bytes",
                kMaxPackages, kMaxNameBytes);
  }
  return needs;
}

ResultFormat parse_result_format(const std::string& name) {
  if (name == "json") return ResultFormat::kJson;
  if (name == "repr") return ResultFormat::kRepr;
  if (name == "pickle") return ResultFormat::kPickle;
  throw Error(ErrorCode::kInvalidInput, "'result_format' must be json, repr or pickle, not '{}'",
              name);
}

SaveMode parse_save_mode(const std::string& name) {
  if (name == "create") return SaveMode::kRefuse;
  if (name == "replace") return SaveMode::kReplace;
  if (name == "append") return SaveMode::kAppend;
  if (name == "update") return SaveMode::kUpdate;
  throw Error(ErrorCode::kInvalidInput,
              "'mode' must be create, replace, append or update, not '{}'", name);
}

// Names the part that takes the most room.
Error too_large(std::string_view text) {
  std::optional<JsonMemberSize> largest = largest_json_member(text);
  std::string part = "member";
  if (largest && (largest->name == "parameters" || largest->name == "word_parameters")) {
    auto members = capture([&] { return raw_json_member(text, largest->name); });
    if (auto parameter = members.ok() ? largest_json_member(*members) : std::nullopt) {
      largest = std::move(parameter);
      part = "parameter";
    }
  }
  const auto mebibytes = [](size_t bytes) { return static_cast<double>(bytes) / (1 << 20); };
  return {ErrorCode::kInvalidInput,
          "the job's source and parameters take {:.1f} MiB, over the limit of {} MiB{}; send less",
          mebibytes(text.size()), kMaxLongJsonBytes >> 20,
          largest ? fmt::format(", and the {} '{:.200}' takes {:.1f} MiB of that", part,
                                largest->name, mebibytes(largest->bytes))
                  : ""};
}

}  // namespace

std::pair<JobRequest, JobNeeds> read_job_request(std::string_view whole) {
  const std::string_view text = whole.substr(0, whole.find('\0'));
  if (text.size() > kMaxLongJsonBytes) throw too_large(text);
  const JsonObject body = parse_long_json(
      text,
      {"source", "filename", "sources", "function", "parameters", "python_parameters",
       "word_parameters", "result_format", "explain", "python_minor", "support", "expected",
       "save_as", "tables", "python", "packages"},
      {"parameters", "word_parameters"});
  JobRequest request{.sources = read_sources(body),
                     .function = body.text("function"),
                     .result_format = parse_result_format(body.text("result_format", "json")),
                     .explain = body.flag("explain", false),
                     .python_minor = static_cast<uint32_t>(body.count("python_minor", 0)),
                     .support = read_support(body),
                     .expected = body.text("expected", "")};
  if (request.function.size() > kMaxNameBytes) {
    throw Error(ErrorCode::kInvalidInput, "a function's name has up to {} bytes", kMaxNameBytes);
  }
  if (const Json* json = body.find("save_as", Type::object)) {
    const JsonObject save_as(*json, {"table", "columns", "key", "mode"});
    request.save_as = {save_as.text("table"), save_as.texts("columns").value_or(Names()),
                       save_as.texts("key").value_or(Names()),
                       parse_save_mode(save_as.text("mode", "create"))};
    if (std::max(request.save_as->columns.size(), request.save_as->key.size()) > kMaxColumns) {
      throw Error(ErrorCode::kInvalidInput, "'save_as' has over {} columns", kMaxColumns);
    }
  }
  request.tables = read_tables(body);
  JobNeeds needs = read_needs(body);
  if (text.size() < whole.size()) {
    if (needs.packages.empty() || text.size() + 1 == whole.size()) {
      throw Error(ErrorCode::kInvalidInput,
                  "only the values of 'packages' may follow a job's JSON");
    }
    needs.attachment = make_shared_image(whole.substr(text.size() + 1));
  }
  read_parameters(body, text, request);
  return {std::move(request), std::move(needs)};
}

KeySample parse_sample(const std::string& fraction, uint64_t seed) {
  KeySample sample{.seed = seed};
  if (absl::SimpleAtod(fraction, &sample.fraction) && sample.fraction >= 0 &&
      sample.fraction <= 1) {
    return sample;
  }
  throw Error(ErrorCode::kInvalidInput, "'sample' must be a fraction from 0 to 1, not '{:.40}'",
              fraction);
}

uint64_t size_of(const JobRequest& request) {
  uint64_t bytes = request.parameters.size() + request.support.size() + request.expected.size();
  for (const SourceUnit& unit : request.sources) {
    bytes += unit.module.size() + unit.filename.size() + unit.text.size();
  }
  return bytes + request.function.size() + encode(request.save_as).size() +
         encode(request.tables).size();
}

}  // namespace chunkwise
