// The functions of `re`, and the methods of a compiled pattern.
#include <fmt/format.h>

#include <algorithm>

#include "machine/builtins.h"
#include "machine/iterate.h"
#include "machine/operations/matches.h"

namespace chunkwise::codegen {
namespace {

// The arguments that all of them have in some form.
struct Search {
  Pattern* pattern = nullptr;
  Matcher* matcher = nullptr;  // Null if the call is left to CPython.
  Cell text;
  int64_t limit = 0;  // On the matches to take; zero for none.

  uint32_t groups() const { return pattern->translation()->groups; }
  bool has(uint32_t group) const { return matcher->spans()[2 * size_t{group}] != SIZE_MAX; }
  // Of the last match. Empty for a group that has no part in it.
  std::string_view group(size_t group) const {
    const size_t* const span = matcher->spans() + 2 * group;
    return has(group) ? text_of(text).substr(span[0], span[1] - span[0])
                      : text_of(text).substr(0, 0);
  }

  // Gives `visit` the text between each match and the one before, and returns the rest.
  template <class Visit>
  std::string_view for_each(Visit visit) const {
    const std::string_view whole = text_of(text);
    size_t from = 0;
    bool was_empty = false;
    for (int64_t count = 0; (limit == 0 || count < limit) && matcher->find(whole, from, was_empty);
         ++count) {
      const size_t* const span = matcher->spans();
      visit(whole.substr(from, span[0] - from));
      was_empty = span[0] == span[1];
      from = span[1];
    }
    return whole.substr(from);
  }
};

bool is_method(const Call& call) {
  return call.operation.op == Op::kCallMethod;
}

bool is_of_pattern(const Call& call) {
  return !is_method(call) || (call[0].tag == Tag::kBuilt && text_of(call[0]) == "re.compile");
}

// The text is argument `place`. A limit follows it if that has a name, and then a function's flags.
Search prepare(const Call& call, size_t place, std::string_view limit_name = {},
               Anchor anchor = Anchor::kNone) {
  if (call.size() <= place || call[place].tag != Tag::kStr || !is_of_pattern(call)) return {};
  size_t next = place + 1;
  size_t taken = next;
  const auto take = [&](std::string_view name) {
    const Cell argument = next < call.size() ? call[next] : call.keyword(name);
    ++next;
    taken += argument.bound() ? 1 : 0;
    return argument;
  };
  const bool has_more = call.arguments.size() > next;
  const Cell limit = has_more && !limit_name.empty() ? take(limit_name) : Cell();
  const Cell flags = has_more && !is_method(call) ? take("flags") : Cell();
  if (taken != call.arguments.size() ||
      (limit.bound() && (limit.tag != Tag::kInt || limit.word < 0)))
    return {};
  Patterns& patterns = call.machine.patterns;
  Pattern* const pattern = patterns.find(call[0], flags);
  if (pattern == nullptr) return {};
  return {pattern, patterns.matcher(*pattern, anchor, atom_of(call[place])), call[place],
          limit.word};
}

// CPython has no limit on its steps.
template <Builtin kBuiltin>
Cell unless_too_hard(const Call& call) {
  try {
    return kBuiltin(call);
  } catch (const Matcher::TooHard&) {
    return kDeclined;
  }
}

template <Anchor kAnchor>
Cell match(const Call& call) {
  const Search search = prepare(call, 1, {}, kAnchor);
  if (search.matcher == nullptr) return kDeclined;
  if (!search.matcher->find(text_of(search.text), 0, false)) return Cell::none();
  if (call.use == TextUse::kNone) return kUnreadMatch;
  return make_match(call.machine.heap(), search.text, *search.pattern,
                    static_cast<int64_t>(kAnchor), search.matcher->spans());
}

Cell match_in_python(const Call& call) {
  static const Instruction kTruth{.op = Op::kUnary, .name = "bool"};
  Machine& machine = call.machine;
  const bool has_flags = !is_method(call) && call.size() == 2 && call.only_keywords({"flags"});
  if (!(call.takes(2, 4) || has_flags) || !is_of_pattern(call)) return kDeclined;
  std::vector<Value> arguments;
  for (const Cell argument : call.arguments)
    arguments.push_back(machine.to_value(argument));
  const std::string name = (is_method(call) ? "re.Pattern." : "") + call.operation.name.text();
  const Cell found = machine.to_cell(Value::of_text(Kind::kBuilt, name, std::move(arguments)));
  const Cell truth = machine.evaluate({machine, kTruth, {&found, 1}});
  if (truth.tag == Tag::kFailed) return truth;
  return truth.word != 0 ? make_foreign_match(machine.heap(), found) : Cell::none();
}

Cell find_all(const Call& call) {
  const Search search = prepare(call, 1);
  if (search.matcher == nullptr) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell list = heap.sequence(Tag::kList);
  search.for_each([&](std::string_view) {
    if (search.groups() <= 1)
      return heap.append(sequence_of(list), heap.padded_str(search.group(search.groups())));
    const Cell tuple = heap.sequence(Tag::kTuple);
    for (uint32_t group = 1; group <= search.groups(); ++group)
      heap.append(sequence_of(tuple), heap.padded_str(search.group(group)));
    heap.append(sequence_of(list), tuple);
  });
  return list;
}

// Nothing can show that the matches are all found at once.
Cell find_each(const Call& call) {
  const Search search = prepare(call, 1);
  if (search.matcher == nullptr) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell all = heap.sequence(Tag::kTuple);
  Cell text = search.text;
  search.for_each([&](std::string_view) {
    text = heap.kept(text);
    heap.append(sequence_of(all),
                make_match(heap, text, *search.pattern, kLaterMatch, search.matcher->spans()));
  });
  return iterate(call.machine, all);
}

Cell split(const Call& call) {
  const Search search = prepare(call, 1, "maxsplit");
  if (search.matcher == nullptr) return kDeclined;
  Heap& heap = call.machine.heap();
  const Cell list = heap.sequence(Tag::kList);
  const std::string_view rest = search.for_each([&](std::string_view before) {
    heap.append(sequence_of(list), heap.padded_str(before));
    for (uint32_t group = 1; group <= search.groups(); ++group)
      heap.append(sequence_of(list),
                  search.has(group) ? heap.padded_str(search.group(group)) : Cell::none());
  });
  heap.append(sequence_of(list), heap.padded_str(rest));
  return list;
}

// Gives `visit` each stretch of plain text, and the group that follows it if one does. False if the
// replacement has any escape but \1 to \9 and \g<1> to \g<9>.
template <class Visit>
bool read_replacement(std::string_view rest, uint32_t groups, Visit visit) {
  for (size_t mark = 0; (mark = rest.find('\\')) != std::string_view::npos;) {
    const std::string_view plain = rest.substr(0, mark);
    rest.remove_prefix(mark + 1);
    const bool is_long =
        rest.starts_with("g<") && rest.substr(std::min<size_t>(3, rest.size())).starts_with('>');
    if (rest.empty()) return false;
    const int group = rest[is_long ? 2 : 0] - '0';
    rest.remove_prefix(is_long ? 4 : 1);
    const bool goes_on = !is_long && !rest.empty() && rest[0] >= '0' && rest[0] <= '9';
    if (group < 1 || group > 9 || std::cmp_greater(group, groups) || goes_on) return false;
    visit(plain, group);
  }
  visit(rest, 0);
  return true;
}

Cell substitute(const Call& call) {
  constexpr size_t kMostGrowth = 1 << 20;
  const Search search = prepare(call, 2, "count");
  if (search.matcher == nullptr || call[1].tag != Tag::kStr ||
      !read_replacement(text_of(call[1]), search.groups(), [](std::string_view, int) {})) {
    return kDeclined;
  }
  Heap& heap = call.machine.heap();
  fmt::memory_buffer result;
  const std::string_view rest = search.for_each([&](std::string_view before) {
    if (result.size() > text_of(search.text).size() + kMostGrowth) throw Matcher::TooHard();
    result.append(before);
    read_replacement(text_of(call[1]), search.groups(), [&](std::string_view plain, int group) {
      result.append(plain);
      if (group > 0) result.append(search.group(group));
    });
  });
  if (result.size() == 0) return heap.part_of(atom_of(search.text), rest);
  result.append(rest);
  return heap.loose_str({result.data(), result.size()});
}

constexpr BuiltinEntry kBuiltins[] = {
    {Op::kCallLibrary, "re.search", unless_too_hard<match<Anchor::kNone>>},
    {Op::kCallLibrary, "re.search", match_in_python},
    {Op::kCallLibrary, "re.match", unless_too_hard<match<Anchor::kStart>>},
    {Op::kCallLibrary, "re.match", match_in_python},
    {Op::kCallLibrary, "re.fullmatch", unless_too_hard<match<Anchor::kBoth>>},
    {Op::kCallLibrary, "re.fullmatch", match_in_python},
    {Op::kCallLibrary, "re.findall", unless_too_hard<find_all>},
    {Op::kCallLibrary, "re.finditer", unless_too_hard<find_each>},
    {Op::kCallLibrary, "re.split", unless_too_hard<split>},
    {Op::kCallLibrary, "re.sub", unless_too_hard<substitute>},
    {Op::kCallMethod, "search", unless_too_hard<match<Anchor::kNone>>},
    {Op::kCallMethod, "search", match_in_python},
    {Op::kCallMethod, "match", unless_too_hard<match<Anchor::kStart>>},
    {Op::kCallMethod, "match", match_in_python},
    {Op::kCallMethod, "fullmatch", unless_too_hard<match<Anchor::kBoth>>},
    {Op::kCallMethod, "fullmatch", match_in_python},
    {Op::kCallMethod, "findall", unless_too_hard<find_all>},
    {Op::kCallMethod, "finditer", unless_too_hard<find_each>},
    {Op::kCallMethod, "split", unless_too_hard<split>},
    {Op::kCallMethod, "sub", unless_too_hard<substitute>},
};

}  // namespace

std::span<const BuiltinEntry> pattern_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
