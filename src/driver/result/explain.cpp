#include "driver/result/explain.h"

#include <algorithm>

#include "base/serial_parts.h"
#include "driver/result/results.h"

namespace chunkwise {
namespace {

constexpr std::string_view kLegend =
    "\n| runs on each chunk, in parallel; the other lines run once, in the driver\n";

// With fewer, the time is that of starting pieces.
constexpr uint64_t kLeastTimedRecords = 100'000;

std::string summary(const PassReceipt& pass) {
  std::string text = pass.mode == "partly" ? "partly parallel" : pass.mode;
  if (pass.mode != "sequential") text += pass.engine == "native" ? ", native code" : ", in Python";
  if (!pass.source.empty()) text += fmt::format(", over `{}`", pass.source);
  return pass.reason.empty() ? text : text + ": " + pass.reason;
}

bool starts_definition(const std::string& line) {
  return !line.empty() && std::string_view(" \t)]}#").find(line.front()) == std::string_view::npos;
}

}  // namespace

void Explanation::Line::note(std::string text) {
  if (std::ranges::count(notes, text) == 0) notes.push_back(std::move(text));
}

void Explanation::add(const LoweredLoop& loop, const Plan& plan) {
  const auto line_at = [&](SourceLine line) -> Line& {
    return files_[loop.program.files.at(line.file)][line.line];
  };
  for (const Remark& remark : plan.remarks) {
    line_at(remark.line.line == 0 ? loop.line : remark.line).note(remark.text);
  }
  if (plan.mode == Mode::kSequential) return;
  line_at(loop.line).per_chunk = true;
  for (const Function& function : (plan.picks ? plan.program : loop.program).functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op != Op::kStop) line_at(instruction.line).per_chunk = true;
    });
  }
}

void Explanation::withdraw(const LoweredLoop& loop, const Plan& plan) {
  for (const Remark& remark : plan.remarks) {
    const SourceLine line = remark.line.line == 0 ? loop.line : remark.line;
    std::erase(files_[loop.program.files.at(line.file)][line.line].notes, remark.text);
  }
}

// Shows the job's function, and each other top-level definition that has a mark.
std::string Explanation::render_file(const std::vector<std::string>& lines, const File& marks,
                                     const std::string& function) {
  std::string text;
  for (uint32_t begin = 0, end = 0; begin < lines.size(); begin = end) {
    for (end = begin + 1; end < lines.size() && !starts_definition(lines[end]);) {
      ++end;
    }
    const bool marked = marks.lower_bound(begin + 1) != marks.upper_bound(end);
    if (!marked && !lines[begin].starts_with("def " + function + "(")) continue;
    uint32_t last = end;
    while (last > begin + 1 && (lines[last - 1].empty() || lines[last - 1].starts_with('#'))) {
      --last;
    }
    text += "\n";
    for (uint32_t i = begin; i < last; ++i) {
      const Line line = marks.contains(i + 1) ? marks.at(i + 1) : Line();
      text += fmt::format("{:5} {} {}", i + 1, line.per_chunk ? '|' : ' ', lines[i]);
      text.erase(text.find_last_not_of(' ') + 1) += "\n";
      const size_t indent = lines[i].empty() ? 0 : lines[i].find_first_not_of(" \t");
      for (const std::string& note : line.notes) {
        text += fmt::format("{:{}}^ {}\n", "", 8 + indent, note);
      }
    }
  }
  return text;
}

std::string Explanation::render(const JobRequest& request, const JobOutcome& outcome) const {
  std::map<std::string, File> files = files_;
  files.try_emplace(request.sources.back().filename);
  const uint64_t driver_nanoseconds = (std::clock() - began_) * (1'000'000'000 / CLOCKS_PER_SEC);
  std::vector<PassReceipt> passes = outcome.passes;
  own_up_to_driver(passes, driver_nanoseconds);
  for (auto pass = passes.rbegin(); pass != passes.rend(); ++pass) {
    if (pass->mode.empty()) continue;  // It was planned, but never ran.
    std::vector<std::string>& notes = files[pass->filename][pass->line].notes;
    std::erase(notes, summary(*pass));
    notes.insert(notes.begin(), summary(*pass));
    const Costs& costs = pass->statistics.costs;
    if (costs.records >= kLeastTimedRecords)
      notes.insert(notes.begin() + 1,
                   Costs{costs.records, costs.python_records, costs.nanoseconds}.describe());
    for (const LineCost& line : costs.lines) {
      if (std::string text = costs.describe(line); !text.empty())
        files[line.filename][line.line].note(std::move(text));
    }
  }
  for (const CollectionNote& note : outcome.collections) {
    files[note.filename][note.line].note(fmt::format("`{}` {}", note.name, note.text));
  }
  files.erase(kSecondTablesFile);
  std::string text;
  for (const auto& [filename, marks] : files) {
    const std::string body = render_file(lines_of(request, filename), marks, request.function);
    if (!body.empty()) text += (text.empty() ? "" : "\n") + filename + "\n" + body;
  }
  text += outcome.passes.empty() ? "\nThe job did not read the table.\n" : kLegend;
  const auto parts = find_serial_parts(passes, driver_nanoseconds);
  if (!parts.empty()) text += "\nMore nodes would not shorten these parts:\n";
  for (const SerialPart& part : parts) {
    text += fmt::format("  {}{}.\n", part.line > 0 ? fmt::format("line {}: ", part.line) : "",
                        part.text);
  }
  if (outcome.exception) text += "\nThe job raised an exception.\n" + outcome.exception->traceback;
  return text;
}

}  // namespace chunkwise
