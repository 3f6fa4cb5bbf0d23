// The functions of program/own_functions.h.
#include "program/own_functions.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "codegen/machine/builtins.h"
#include "codegen/machine/iterate.h"

namespace chunkwise::codegen {
namespace {

Cell draw_word(const Call& call) {
  if (!call.takes(2) || call[0].tag != Tag::kBytes || call[1].tag != Tag::kInt) return kDeclined;
  return Cell::integer(random_word(text_of(call[0]), atom_of(call[0]).hash(), call[1].word));
}

Cell members(const Call& call) {
  if (!call.takes(1) || !is(call[0], kSets)) return kDeclined;
  return call.machine.heap().sequence(Tag::kList,
                                      items_of(call.machine, call[0], SetOrder::kIgnored));
}

// Only for a line in which nothing but the delimiter has a meaning.
Cell csv_row(const Call& call) {
  constexpr size_t kFieldLimit = 128 << 10;
  const Cell given = call.keyword("delimiter");
  if (call.size() != 1 || call[0].tag != Tag::kStr || !call.only_keywords({"delimiter"}) ||
      (given.bound() && (given.tag != Tag::kStr || text_of(given).size() != 1))) {
    return kDeclined;
  }
  const char delimiter = given.bound() ? text_of(given)[0] : ',';
  std::string_view line = text_of(call[0]);
  constexpr std::string_view kSpecial("\"\r\n\0", 4);
  if (line.size() >= kFieldLimit || line.find_first_of(kSpecial) != std::string_view::npos ||
      kSpecial.find(delimiter) != std::string_view::npos) {
    return kDeclined;
  }
  Heap& heap = call.machine.heap();
  const Cell row = heap.sequence(Tag::kList);
  for (size_t end = line.empty() ? std::string_view::npos : 0; end != std::string_view::npos;) {
    end = line.find(delimiter);
    heap.append(sequence_of(row), heap.padded_str(line.substr(0, end)));
    line.remove_prefix(end + 1);
  }
  return row;
}

Cell in_context(const Call& call) {
  struct Known {
    DecimalContext context;
    Instruction operation;
    std::vector<Builtin> builtins;
  };
  thread_local std::map<std::string, Known, std::less<>> known;
  constexpr size_t kMostKnown = 256;
  const std::span<const Cell> arguments = call.arguments.subspan(2);
  fmt::memory_buffer key;
  key.append(text_of(call[0]));
  key.append(text_of(call[1]));
  key.push_back(static_cast<char>(arguments.size()));
  for (const std::string& keyword : call.operation.keywords)
    key.append(keyword);
  auto found = known.find(std::string_view(key.data(), key.size()));
  if (found == known.end()) {
    if (known.size() == kMostKnown) known.clear();
    Instruction inner = operation_in_context(text_of(call[1]), arguments.size());
    inner.keywords = call.operation.keywords;
    std::vector<Builtin> builtins;
    for (const BuiltinEntry& entry : decimal_builtins()) {
      if (entry.op == inner.op && (entry.name.empty() || inner.name == entry.name))
        builtins.push_back(entry.builtin);
    }
    found = known
                .try_emplace(fmt::to_string(key), DecimalContext::parse(text_of(call[0])), inner,
                             builtins)
                .first;
  }
  const auto& [context, operation, builtins] = found->second;
  const DecimalContext outer = call.machine.swap_decimal_context(context);
  const absl::Cleanup restore = [&] { call.machine.swap_decimal_context(outer); };
  for (const Builtin builtin : builtins) {
    if (const Cell result = builtin({call.machine, operation, arguments}); result.bound())
      return result;
  }
  return kDeclined;
}

Cell field_of_library_tuple(const Call& call) {
  if (call[0].tag != Tag::kTuple || object_of(call[0]).number <= 0) return kDeclined;
  const auto& fields = kLibraryTuples.at(object_of(call[0]).number - 1).fields;
  const auto* const name = std::ranges::find(fields, call.operation.name.text());
  return name == fields.end() ? kDeclined : sequence_of(call[0]).items[name - fields.begin()];
}

constexpr BuiltinEntry kBuiltins[] = {{Op::kGetAttribute, "", field_of_library_tuple},
                                      {Op::kCallLibrary, kRandomWord, draw_word},
                                      {Op::kCallLibrary, kMembers, members},
                                      {Op::kCallLibrary, kCsvRow, csv_row},
                                      {Op::kCallLibrary, kInContext, in_context}};

}  // namespace

std::span<const BuiltinEntry> own_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
