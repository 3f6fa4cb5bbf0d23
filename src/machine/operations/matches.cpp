#include "machine/operations/matches.h"

#include "machine/builtins.h"
#include "machine/table.h"
#include "machine/text/bytes.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kFirstSpan = 2;

// The methods of a kMatch.
class MatchReader {
 public:
  explicit MatchReader(const Call& call) : call_(call), items_(sequence_of(call[0]).cells()) {}

  bool is_foreign() const { return items_[0].tag == Tag::kNone; }
  int64_t groups() const { return static_cast<int64_t>((items_.size() - kFirstSpan) / 2) - 1; }

  Cell ask_python() const {
    std::vector<Cell> arguments(call_.arguments.begin(), call_.arguments.end());
    arguments[0] = items_[1];
    return call_.machine.evaluate({call_.machine, call_.operation, arguments});
  }

  // None if there is no such group.
  std::optional<int64_t> group_named_by(Cell name) const {
    if (name.tag == Tag::kInt)
      return name.word >= 0 && name.word <= groups() ? std::optional(name.word) : std::nullopt;
    const Translation* pattern = name.tag == Tag::kStr ? translation() : nullptr;
    if (pattern == nullptr) return std::nullopt;
    const auto found = pattern->names.find(text_of(name));
    return found != pattern->names.end() ? std::optional<int64_t>(found->second) : std::nullopt;
  }

  const Translation* translation() const {
    const Pattern* pattern = call_.machine.patterns.find(items_[1], {});
    return pattern != nullptr ? pattern->translation() : nullptr;
  }

  Cell text(int64_t group, Cell otherwise = Cell::none()) const {
    const int64_t start = byte(group, 0);
    if (start < 0) return otherwise;
    const Atom& whole = atom_of(items_[0]);
    return call_.machine.heap().part_of(whole, whole.text.substr(start, byte(group, 1) - start));
  }

  Cell position(int64_t group, size_t side) const {
    const int64_t at = byte(group, side);
    return Cell::integer(at < 0 ? -1 : count_characters(text_of(items_[0]).substr(0, at)));
  }

 private:
  int64_t byte(int64_t group, size_t side) const {
    return items_[kFirstSpan + 2 * group + side].word;
  }

  const Call& call_;
  std::span<const Cell> items_;
};

template <Cell (*kRead)(const Call&, const MatchReader&)>
Cell on_match(const Call& call) {
  if (call[0].tag != Tag::kMatch || !call.operation.keywords.empty()) return kDeclined;
  const MatchReader match(call);
  return match.is_foreign() ? match.ask_python() : kRead(call, match);
}

Cell group(const Call& call, const MatchReader& match) {
  if (call.size() <= 2) {
    const std::optional<int64_t> group = call.size() == 1 ? 0 : match.group_named_by(call[1]);
    return group ? match.text(*group) : kDeclined;
  }
  Heap& heap = call.machine.heap();
  const Cell tuple = heap.sequence(Tag::kTuple);
  for (const Cell name : call.arguments.subspan(1)) {
    const std::optional<int64_t> group = match.group_named_by(name);
    if (!group) return kDeclined;
    heap.append(sequence_of(tuple), heap.kept(match.text(*group)));
  }
  return tuple;
}

Cell groups(const Call& call, const MatchReader& match) {
  if (call.size() > 2) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell otherwise = call.size() == 2 ? call[1] : Cell::none();
  const Cell tuple = heap.sequence(Tag::kTuple);
  for (int64_t group = 1; group <= match.groups(); ++group)
    heap.append(sequence_of(tuple), heap.kept(match.text(group, otherwise)));
  return tuple;
}

Cell named_groups(const Call& call, const MatchReader& match) {
  const Translation* pattern = call.size() == 1 ? match.translation() : nullptr;
  if (pattern == nullptr) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell dict = heap.table(Tag::kDict);
  for (int64_t group = 1; group <= match.groups(); ++group) {
    for (const auto& [name, number] : pattern->names) {
      if (number != group) continue;
      const Cell text = heap.kept(match.text(group));
      insert(call.machine, table_of(dict), heap.str(name)) = text;
    }
  }
  return dict;
}

// start, end and span.
Cell place(const Call& call, const MatchReader& match) {
  const std::optional<int64_t> group = call.size() == 1 ? 0 : match.group_named_by(call[1]);
  if (!group || call.size() > 2) return kDeclined;
  const std::string_view name = call.operation.name;
  if (name != "span") return match.position(*group, name == "end" ? 1 : 0);
  return call.machine.heap().sequence(
      Tag::kTuple, std::array{match.position(*group, 0), match.position(*group, 1)});
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kGetItem, "", on_match<group>},
    {Op::kCallMethod, "group", on_match<group>},
    {Op::kCallMethod, "groups", on_match<groups>},
    {Op::kCallMethod, "groupdict", on_match<named_groups>},
    {Op::kCallMethod, "start", on_match<place>},
    {Op::kCallMethod, "end", on_match<place>},
    {Op::kCallMethod, "span", on_match<place>},
};

}  // namespace

std::span<const BuiltinEntry> match_builtins() {
  return kBuiltins;
}

Value call_of_match(const Machine& machine, Cell match) {
  static constexpr std::array kNames = {"re.Pattern.search", "re.Pattern.match",
                                        "re.Pattern.fullmatch"};
  const Sequence& parts = sequence_of(match);
  if (parts.items[0].tag == Tag::kNone) return machine.to_value(parts.items[1]);
  if (parts.number == kLaterMatch) give_up();
  return Value::of_text(Kind::kBuilt, kNames.at(parts.number),
                        {machine.to_value(parts.items[1]), machine.to_value(parts.items[0])});
}

Cell make_match(Heap& heap, Cell text, const Pattern& pattern, int64_t number,
                const size_t* spans) {
  const size_t bounds = 2 * (size_t{pattern.translation()->groups} + 1);
  const Cell match =
      heap.blank_sequence(Tag::kMatch, static_cast<int64_t>(kFirstSpan + bounds), number);
  Cell* const items = sequence_of(match).items;
  items[0] = text;
  items[1] = pattern.compiled();
  for (size_t i = 0; i < bounds; ++i)
    items[kFirstSpan + i] = Cell::integer(static_cast<int64_t>(spans[i]));
  return match;
}

Cell make_foreign_match(Heap& heap, Cell call) {
  return heap.sequence(Tag::kMatch, std::array{Cell::none(), call});
}

}  // namespace chunkwise::codegen
