#include "codegen/emit/text_operations.h"

#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/text_uses.h"
#include "codegen/emit/texts.h"
#include "machine/builtins.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kMostPieces = 8;

// The arguments that a memo would be keyed by. Empty if there should be none.
std::vector<uint32_t> memo_keys(Flow& f, const Refs& arguments, StaticType result) {
  std::vector<uint32_t> keys;
  for (uint32_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i]->invariant) continue;
    // An entry run is already done only once for each text of its field.
    const bool is_of_run = f.entry_run && as_text_read(arguments[i]->payload);
    if (is_of_run || arguments[i]->tags().has(kCompounds)) return {};
    keys.push_back(i);
  }
  const bool fits = keys.size() <= kMaxMemoKeys && f.manifest.memos.size() < kMaxMemos &&
                    !result.tags.within(kCompounds - Tag::kMatch);
  return fits ? keys : std::vector<uint32_t>();
}

Ref call_machine(Flow& f, size_t operation, const Refs& arguments, StaticType result,
                 std::optional<size_t> memo) {
  const Wire cells = [&] {
    const OnlyReading reading(f);
    return f.spill(arguments);
  }();
  const Wire index = f.getInt64(operation);
  const Wire count = f.getInt64(arguments.size());
  const Wire cell =
      memo ? f.call("apply_and_remember", {f.frame(), index, cells, count, f.getInt64(*memo)})
           : f.call("apply_to_text", {f.frame(), index, cells, count});
  return f.from_helper(f.CreateExtractValue(cell, 0), f.CreateExtractValue(cell, 1), result);
}

// No entry holds a loose str, so one never seems to have been seen before.
Ref recall(Flow& f, size_t memo, const Refs& keys, StaticType result, Flow::Path compute) {
  const size_t state = offsetof(Frame, memos) + memo * sizeof(MemoState);
  const auto load_entries = [&] {
    return f.load_pointer(f.frame(), state + offsetof(MemoState, entries));
  };
  std::optional<OnlyReading> reading(std::in_place, f);
  std::vector<Wire> words;
  for (const Ref key : keys)
    words.push_back(f.as_word(key));
  const Wire hash = f.hash_of(words);
  // A memo may grow while the body runs, but not while a vector loop does.
  const Wire shift = f.load_word(f.frame(), state + offsetof(MemoState, shift));
  f.reads.steady[shift] = state + offsetof(MemoState, shift);
  const Wire entries = load_entries();
  const Wire first_entries = f.hoist(load_entries);
  const Wire entry = f.CreateMul(f.CreateLShr(hash, shift), f.getInt64(2 * (1 + keys.size())));
  const auto load = [&](size_t word) {
    const Wire position = f.CreateAdd(entry, f.getInt64(word));
    const Wire loaded = f.load_word(f.element(entries, position, sizeof(int64_t)));
    f.reads.gathers[loaded] = {first_entries, position};
    return loaded;
  };
  const Wire tag = load(0);
  Wire found = f.has_tag(tag, kAnyValue | Tag::kUnbound, result.tags);
  for (size_t i = 0; i < keys.size(); ++i) {
    found = f.both(found, f.CreateICmpEQ(load(2 * i + 3), f.as_word(keys[i])));
    if (keys[i]->tags().count() > 1)
      found = f.both(found, f.CreateICmpEQ(load(2 * i + 2), keys[i]->tag));
  }
  reading.reset();
  return f.choose(found, [&] { return f.make(result, tag, load(1)); }, compute);
}

// Only a dictionary's last few entries lack their padding, and must be copied.
std::pair<Wire, Wire> extent_of_field(Flow& f, const TextRead& read) {
  const auto member = [&](size_t offset) {
    return f.hoist([&] {
      return f.load_word(f.load_pointer(f.frame(), offsetof(Frame, columns)),
                         column_of(read) * sizeof(ColumnView) + offset);
    });
  };
  const Wire offsets = member(offsetof(ColumnView, offsets));
  const auto offset_at = [&](Wire code) {
    return f.CreateZExt(f.CreateLoad(f.getInt32Ty(), f.element(offsets, code, sizeof(uint32_t))),
                        f.getInt64Ty());
  };
  const Wire begin = offset_at(read.code);
  const Wire end = offset_at(f.CreateAdd(read.code, f.word(1)));
  const Wire last =
      offset_at(f.CreateAnd(member(offsetof(ColumnView, dictionary_size)), UINT32_MAX));
  const auto in_place = [&] {
    return f.integer(f.CreateAdd(member(offsetof(ColumnView, text)), begin));
  };
  const auto copied = [&] {
    return f.integer(f.call_checked("padded_entry", {f.frame(), read.column, read.code}));
  };
  const Wire is_padded = f.CreateICmpUGE(f.CreateSub(last, end), f.getInt64(kTextPadding));
  return {f.choose(is_padded, in_place, copied, Odds::kLikely)->payload, f.CreateSub(end, begin)};
}

// A word at a time, and without a branch.
Wire starts_with_literal(Flow& f, Wire bytes, Wire count, std::string_view prefix) {
  Wire difference = f.word(0);
  for (size_t at = 0; at < prefix.size(); at += sizeof(uint64_t)) {
    uint64_t wanted = 0;
    const size_t size = prefix.copy(reinterpret_cast<char*>(&wanted), sizeof wanted, at);
    const Wire own = f.CreateAlignedLoad(f.getInt64Ty(), f.at(bytes, at), llvm::Align(1));
    difference = f.CreateOr(difference, f.CreateShl(f.CreateXor(own, wanted), 64 - 8 * size));
  }
  return f.both(f.CreateICmpUGE(count, f.getInt64(prefix.size())), f.CreateIsNull(difference));
}

}  // namespace

bool reads_text(const Instruction& operation, const Refs& arguments) {
  const auto is_text = [](Ref value) { return value->is(Tag::kStr | Tag::kMatch | Tag::kNone); };
  if (arguments.empty()) return false;
  switch (operation.op) {
    case Op::kFormat:
    case Op::kConcatenate:
    case Op::kUnbox:
      return true;
    case Op::kGetItem:
      return is_text(arguments[0]);
    case Op::kCompare:
      return operation.name == Operation::kIn && is_text(arguments[1]);
    case Op::kBinary:
      return std::ranges::any_of(arguments, is_text);
    case Op::kCallMethod:
      return is_text(arguments[0]) ||
             among(operation.name, {Operation::kStrftime, Operation::kIsoformat}) ||
             (arguments[0]->is(Tag::kBuilt) && !text_builtins_for(operation).empty());
    case Op::kCallLibrary:
      return operation.name == Operation::kStr ||
             operation.name.text().starts_with("unicodedata.") ||
             (std::ranges::any_of(arguments, is_text) && !text_builtins_for(operation).empty());
    default:
      return false;
  }
}

Ref emit_on_text(Flow& f, size_t operation, const Refs& arguments, StaticType result) {
  const std::vector<uint32_t> places = memo_keys(f, arguments, result);
  if (places.empty()) return call_machine(f, operation, arguments, result, std::nullopt);
  const size_t memo = f.manifest.memos.size();
  f.manifest.memos.push_back({places});
  Refs keys;
  for (const uint32_t place : places)
    keys.push_back(arguments[place]);
  return recall(f, memo, keys, result,
                [&] { return call_machine(f, operation, arguments, result, memo); });
}

std::pair<Wire, Wire> emit_extent(Flow& f, Ref text) {
  const std::optional<TextRead> read = as_text_read(text->payload);
  if (read) return extent_of_field(f, *read);
  const OnlyReading reading(f);
  const Wire extent = f.call("extent_of", {text->payload});
  return {f.CreateExtractValue(extent, 0), f.CreateExtractValue(extent, 1)};
}

Ref emit_text_test(Flow& f, const Instruction& operation, const Refs& arguments) {
  const bool is_in = operation.op == Op::kCompare && operation.name == Operation::kIn;
  const bool is_affix = operation.op == Op::kCallMethod &&
                        among(operation.name, {Operation::kStartsWith, Operation::kEndsWith});
  if (!(is_in || is_affix) || arguments.size() != 2 || !operation.keywords.empty() ||
      !arguments[0]->is(Tag::kStr) || !arguments[1]->is(Tag::kStr)) {
    return nullptr;
  }
  const auto [bytes, count] = emit_extent(f, arguments[is_in ? 1 : 0]);
  if (const Value& part = arguments[1]->constant; operation.name == Operation::kStartsWith &&
                                                  part.kind() == Kind::kStr &&
                                                  part.text().size() <= kTextPadding / 2) {
    return f.boolean(starts_with_literal(f, bytes, count, part.text()));
  }
  const OnlyReading reading(f);
  const char* const helper = is_in                                      ? "has_part"
                             : operation.name == Operation::kStartsWith ? "has_prefix"
                                                                        : "has_suffix";
  return f.boolean(f.call(helper, {bytes, count, arguments[is_in ? 0 : 1]->payload}));
}

Ref emit_only_piece(Flow& f, std::span<const Instruction> run, const Liveness& liveness,
                    const Refs& arguments) {
  const Instruction& call = run[0];
  if (call.op != Op::kCallMethod || run.size() < 3 || !call.keywords.empty() ||
      !among(call.name, {Operation::kSplit, Operation::kRsplit, Operation::kPartition,
                         Operation::kRpartition}) ||
      !arguments[0]->is(Tag::kStr | Tag::kNone) || run[1].op != Op::kConstant ||
      run[1].constant.kind() != Kind::kInt || run[2].op != Op::kGetItem ||
      run[1].result == call.result || run[2].arguments != std::vector{call.result, run[1].result} ||
      !liveness.is_read_once(call.result)) {
    return nullptr;
  }
  const int64_t index = run[1].constant.number();
  if (index < -kMostPieces || index >= kMostPieces) return nullptr;
  f.require(f.has_tag(arguments[0], Tag::kStr), Failure::kAttributeError);
  Refs all = arguments;
  all[0] = f.narrow(all[0], Tag::kStr);
  Instruction piece = operation(Op::kCallMethod, "piece of " + call.name.text());
  piece.index = static_cast<uint32_t>(index);
  return f.aggregate({}, Refs(index < 0 ? -index : index + 1, apply(f, piece, all, {Tag::kStr})));
}

}  // namespace chunkwise::codegen
