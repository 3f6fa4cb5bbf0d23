#include "codegen/machine/operations/patterns.h"

#include <re2/re2.h>

#include <algorithm>

#include "codegen/machine/builtins.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kIgnoreCase = 2;
constexpr int64_t kHarmlessFlags = kIgnoreCase | 32 | 256;  // And re.UNICODE and re.ASCII.
constexpr size_t kMaxPatterns = 64;

// The two differ on Unicode, on control characters, and on `$` before a line break.
bool is_printable(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

bool means_the_same(std::string_view pattern) {
  // Escapes other than a few classes, POSIX classes, odd counts, and extensions other than groups.
  static const RE2 kDoubtful(
      R"(\\[^dDwWsSb[:punct:] ]|\[:|\{,|[{,]0\d|\(\?(?:[^:P]|P[^<])|\d{4}[,}])");
  return is_printable(pattern) && !RE2::PartialMatch({pattern.data(), pattern.size()}, kDoubtful);
}

// A re.Match is not plain data, so it is held as the call that makes it.
Cell match(const Call& call) {
  static const Instruction kTruth{.op = Op::kUnary, .name = "bool"};
  Machine& machine = call.machine;
  const bool method = call.operation.op == Op::kCallMethod;
  if (!call.takes(2, 3) ||
      (method && (call[0].tag != Tag::kBuilt || atom_of(call[0]).text != "re.compile"))) {
    return kDeclined;
  }
  const std::span<const Value> compiled =
      method ? atom_of(call[0]).value.items() : std::span<const Value>();
  const bool simple = call.size() == 2 && call[1].tag == Tag::kStr &&
                      (method ? compiled.size() == 2 && compiled[0].kind() == Kind::kStr
                              : call[0].tag == Tag::kStr);
  const std::string_view pattern = !simple  ? ""
                                   : method ? compiled[0].text()
                                            : atom_of(call[0]).text;
  const int64_t flags = simple && method ? compiled[1].number() : 0;
  const std::string_view how = std::string_view(call.operation.name).substr(method ? 0 : 3);
  const std::optional<bool> sure =
      simple ? machine.patterns.matches(pattern, flags, how, atom_of(call[1]).text) : std::nullopt;
  if (sure == false) return Cell::none();

  std::vector<Value> arguments;
  for (const Cell argument : call.arguments)
    arguments.push_back(machine.to_value(argument));
  const std::string name = (method ? "re.Pattern." : "") + call.operation.name;
  const Cell found = machine.to_cell(Value::of_text(Kind::kBuilt, name, std::move(arguments)));
  if (sure) return found;
  const Cell truth = machine.evaluate({machine, kTruth, {&found, 1}});
  if (truth.tag == Tag::kFailed) return truth;
  if (simple) machine.patterns.admit(pattern, flags);
  return truth.word != 0 ? found : Cell::none();
}

// Only a call that matched is ever held.
Cell truth_of_match(const Call& call) {
  if (call[0].tag != Tag::kBuilt) return kDeclined;
  const std::string_view name = atom_of(call[0]).text;
  const bool is_match =
      name.starts_with("re.") && (name.ends_with("match") || name.ends_with("search"));
  return is_match ? Cell::boolean(true) : kDeclined;
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "re.search", match},    {Op::kCallLibrary, "re.match", match},
    {Op::kCallLibrary, "re.fullmatch", match}, {Op::kCallMethod, "search", match},
    {Op::kCallMethod, "match", match},         {Op::kCallMethod, "fullmatch", match},
    {Op::kUnary, "bool", truth_of_match},
};

}  // namespace

std::span<const BuiltinEntry> pattern_builtins() {
  return kBuiltins;
}

Patterns::Patterns() = default;
Patterns::~Patterns() = default;

void Patterns::admit(std::string_view pattern, int64_t flags) {
  if ((flags & ~kHarmlessFlags) != 0 || known_[flags].size() >= kMaxPatterns) return;
  const auto [entry, added] = known_[flags].try_emplace(std::string(pattern));
  if (!added || !means_the_same(pattern)) return;
  RE2::Options options(RE2::Quiet);
  options.set_case_sensitive((flags & kIgnoreCase) == 0);
  entry->second = std::make_unique<RE2>(entry->first, options);
  if (!entry->second->ok()) entry->second.reset();
}

std::optional<bool> Patterns::matches(std::string_view pattern, int64_t flags, std::string_view how,
                                      std::string_view text) const {
  const auto group = known_.find(flags);
  if (group == known_.end() || !is_printable(text)) return std::nullopt;
  const auto entry = group->second.find(pattern);
  if (entry == group->second.end() || entry->second == nullptr) return std::nullopt;
  const RE2::Anchor anchor = how == "search"  ? RE2::UNANCHORED
                             : how == "match" ? RE2::ANCHOR_START
                                              : RE2::ANCHOR_BOTH;
  return entry->second->Match({text.data(), text.size()}, 0, text.size(), anchor, nullptr, 0);
}

}  // namespace chunkwise::codegen
