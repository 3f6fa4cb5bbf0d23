#include "plan/groups/entries.h"

#include <algorithm>

#include "plan/classify/cell_writer.h"
#include "plan/classify/keyed.h"
#include "plan/groups/closing.h"
#include "plan/groups/copier.h"
#include "plan/lazy/results.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// Where the leading key is in the keys of the dict, if they are all pairs. The loop then needs only
// their other halves. A KeyError would show the difference.
std::optional<size_t> place_in_pairs(const Loop& loop, std::span<const Use> uses) {
  const auto definitions = sole_definitions(loop.body());
  const IndexSet leading = leading_key_registers(loop);
  bool catches = false;
  for_each_instruction(loop.body().body, [&](auto& step) { catches |= step.op == Op::kTry; });
  for (const size_t place : {0, 1}) {
    const auto fits = [&](const Use& use) {
      if (use.instruction->arguments.size() < 2) return use.instruction->name == Operation::kItems;
      const Instruction* const key = definitions[use.key()];
      return key != nullptr && key->op == Op::kMakeTuple && key->arguments.size() == 2 &&
             leading.contains(key->arguments[place]);
    };
    if (!catches && std::ranges::all_of(uses, fits)) return place;
  }
  return std::nullopt;
}

void halve_keys(Loop& loop, std::vector<Use> uses, size_t place) {
  std::erase_if(uses, [](const Use& use) { return use.instruction->arguments.size() < 2; });
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    Instruction halved = *use.instruction;
    const Register other = out.constant(Value::integer(1 - static_cast<int64_t>(place)));
    halved.arguments[1 - use.position] = out.get_item(use.key(), other);
    out.keep(std::move(halved));
  });
}

// Copies the reader's loop over the entries. `key` is a variable with the key of the only entry, or
// with the part that `place` says the keys have lost.
class ReaderWriter {
 public:
  ReaderWriter(const Instruction& entries, VariableIndex dict, VariableIndex key)
      : entries_(entries), dict_(dict), key_(key) {}

  bool write_one(const Instruction& step, Copier& copier) const {
    Builder& out = copier.out();
    if (step.result == entries_.arguments[0]) return true;
    if (is_part(step, copier, 0)) return copier.assign(step.result, out.load(key_)), true;
    if (&step != &entries_) return false;
    out.branch(out.compare(out.load(key_), "in", out.load(dict_)), [&] {
      const Register value = out.get_item(out.load(dict_), out.load(key_));
      copier.assign(step.result,
                    out.value({.op = Op::kMakeTuple, .arguments = {out.load(key_), value}}));
      copier.copy(step.blocks[0]);
    });
    return true;
  }

  bool write_halved(const Instruction& step, Copier& copier, size_t place) const {
    if (!is_part(step, copier, 0)) return false;
    Builder& out = copier.out();
    std::vector<Register> parts(
        2, out.get_item(copier.read(entries_.result), out.constant(Value::integer(0))));
    parts[place] = out.load(key_);
    copier.assign(step.result, out.value({.op = Op::kMakeTuple, .arguments = std::move(parts)}));
    return true;
  }

 private:
  bool is_part(const Instruction& step, const Copier& copier, int64_t part) const {
    if (step.op != Op::kGetItem || step.arguments[0] != entries_.result) return false;
    const Instruction* const index = copier.repeatable().maker_of(step.arguments[1]);
    return index != nullptr && index->constant == Value::integer(part);
  }

  const Instruction& entries_;
  const VariableIndex dict_;
  const VariableIndex key_;
};

// Whether it is still the loop that fuse() wrote.
bool takes_items_apart(const Loop& loop, const Instruction& entries) {
  const auto definitions = sole_definitions(loop.body());
  const Instruction* const view =
      entries.op == Op::kForEach ? definitions[entries.arguments[0]] : nullptr;
  bool takes = view != nullptr && view->op == Op::kCallMethod && view->name == Operation::kItems;
  for_each_within(entries, [&](const Instruction& step) {
    const bool has_constant_index = step.op == Op::kGetItem &&
                                    definitions[step.arguments[1]] != nullptr &&
                                    definitions[step.arguments[1]]->op == Op::kConstant;
    takes &= has_constant_index || std::ranges::count(step.arguments, entries.result) == 0;
    takes &= (step.op != Op::kLeave && step.op != Op::kContinue) || step.index != entries.index;
  });
  return takes;
}

// Takes the reader's branch out of the body.
std::optional<EntryReading> take_reader(Loop& loop, const Fusion& fusion, VariableIndex key,
                                        bool is_one_entry, std::optional<size_t> halved) {
  const Instruction* const marked = find_branch_on(loop, fusion.mark);
  Block& body = loop.body().body;
  const auto place = std::ranges::find(body, marked, [](const Instruction& each) { return &each; });
  if (place == body.end() || !marked->blocks[1].empty()) return std::nullopt;
  const Block& code = marked->blocks[0];
  const Inference inference(loop);
  const Repeatable repeatable(loop, inference, *marked, key);
  if (!repeatable.is_complete() || code.empty() || !takes_items_apart(loop, code.back())) {
    return std::nullopt;
  }
  EntryReading reader{.dicts = fusion.dicts, .key = key};
  const ReaderWriter writer(code.back(), fusion.dicts[0], key);
  Builder out(reader.code, reader.code.body, marked->line);
  Copier(repeatable, out, [&](const Instruction& step, Copier& copier) {
    return is_one_entry ? writer.write_one(step, copier)
                        : halved && writer.write_halved(step, copier, *halved);
  }).copy(code);
  body.erase(place);
  return reader;
}

// Whether the loop that builds the dict puts no value in two places.
bool is_kept_once(Loop builder, const Fusion& fusion) {
  const Instruction* const reader = find_branch_on(builder, fusion.mark);
  rewrite(builder.body(), builder.body().body,
          [&](const Instruction& step, Builder& /*out*/) { return &step == reader; });
  return !has_repeats(builder, Inference(builder), {fusion.dicts[0]});
}

// What makes an instance, if all of its class are made with the same attributes and gain none.
std::optional<Instruction> maker_of(const Loop& loop, const Object& object) {
  std::optional<Instruction> maker;
  bool are_alike = object.kind == Kind::kObject && !object.loses_items && object.rest.empty();
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op != Op::kMakeObject || step.index != object.index) return;
      are_alike &= step.keywords.size() == object.parts.size() &&
                   (!maker || maker->keywords == step.keywords);
      maker = step;
    });
  }
  return are_alike ? maker : std::nullopt;
}

// A shared key's entry is read where it was made, with the value that later leading keys give it.
bool read_completed_entries(Loop& loop, VariableIndex dict, const CellWriter& writer) {
  const Instruction* const closing = find_marked(loop);
  Block* reading = nullptr;
  for_each_instruction(loop.body().body, [&](Instruction& statement) {
    if (&statement == closing) reading = statement.blocks.data();
  });
  if (reading == nullptr) return false;
  Block reader = std::exchange(*reading, {});
  Builder out(loop.body(), *reading, closing->line);
  writer.load_from(loop.shared_entries[dict].completed, out, out.load(loop.group->label));
  out.keep(std::move(reader));
  return true;
}

}  // namespace

IndexSet write_reader(const EntryReading& reader, Function& body, Builder& out) {
  const Register first = std::exchange(body.registers, body.registers + reader.code.registers);
  out.keep(shifted(reader.code.body, first));
  const auto definitions = sole_definitions(reader.code);
  IndexSet keys;
  for_each_instruction(reader.code.body, [&](const Instruction& step) {
    const bool has_key = (step.op == Op::kLoad && step.index == reader.key) ||
                         (step.op == Op::kMove && keys.contains(step.arguments[0] + first));
    if (has_key && step.result != kNoRegister && definitions[step.result] != nullptr) {
      keys.insert(step.result + first);
    }
  });
  return keys;
}

bool read_entries_at_keys(Loop& loop, const Fusion& fusion) {
  add_group(loop);
  const VariableIndex label = loop.group->label;
  std::optional<size_t> halved;
  if (fusion.has_tuple_keys) {
    const auto uses = uses_of(loop, Inference(loop), fusion.dicts[0]);
    if (!uses) return false;
    if (loop.shared_entries.empty()) halved = place_in_pairs(loop, *uses);
    if (halved) halve_keys(loop, *uses, *halved);
  }
  const auto reader = take_reader(loop, fusion, label, !fusion.has_tuple_keys, halved);
  if (!reader) return false;

  std::vector<const Instruction*> users;
  for (const VariableIndex dict : fusion.dicts) {
    const auto uses = uses_of(loop, Inference(loop), dict);
    if (!uses) return false;
    std::ranges::transform(*uses, std::back_inserter(users), &Use::instruction);
  }
  IndexSet keys;
  const bool is_grouped = group_by_leading_key(
      loop, users, [&](Builder& out) { keys = write_reader(*reader, loop.body(), out); },
      [](Builder&) {});
  if (!is_grouped) return false;
  // The reader's uses of a dict with tuple keys are those of its one loop.
  if (fusion.has_tuple_keys &&
      uses_of(loop, Inference(loop), fusion.dicts[0]).value_or(std::vector<Use>()).size() !=
          users.size() + 1) {
    return false;
  }
  keys.merge(leading_key_registers(loop));

  for (const VariableIndex dict : fusion.dicts) {
    const Inference inference(loop);
    std::optional<Cell> cell = fusion.has_tuple_keys ? Cell{.container = dict, .position = 0}
                                                     : find_cell(loop, inference, dict, keys);
    if (!cell || cell->position.has_value() != fusion.has_tuple_keys) return false;
    const auto uses = uses_of(loop, inference, dict);
    const CellWriter writer(loop, *cell);
    loop.group->state.merge({cell->value, cell->deleted.value_or(cell->value)});
    replace_uses(loop, *uses, [&](const Use& use, Builder& out) { writer.replace(use, out); });
    after_opening(loop, [&](Builder& out, Register key) { writer.load(out, key); });
    if (loop.shared_entries.contains(dict) && !read_completed_entries(loop, dict, writer))
      return false;
  }
  return true;
}

bool give_reader_copies(Loop& loop, const Fusion& fusion) {
  const Instruction* const marked = find_branch_on(loop, fusion.mark);
  if (marked == nullptr || marked->blocks[0].empty()) return false;
  const Instruction& entries = marked->blocks[0].back();
  const Inference inference(loop);
  if (!takes_items_apart(loop, entries) || !is_kept_once(loop, fusion)) return false;
  const Heap& heap = inference.heap;
  std::vector<const Instruction*> reads;
  for_each_within(entries, [&](const Instruction& step) {
    if (step.op == Op::kGetItem && step.arguments[0] == entries.result &&
        !heap.mutable_reach(inference.of(step).result).empty()) {
      reads.push_back(&step);
    }
  });
  const auto is_read = [&](const Instruction& step) { return &step == reads[0]; };
  if (reads.size() != 1 || std::ranges::none_of(entries.blocks[0], is_read)) return false;
  const Abstract& value = inference.of(*reads[0]).result;
  if (value.kinds != 0 || value.objects.size() != 1) return false;
  const Object& object = heap[*value.objects.begin()];
  const std::optional<Instruction> maker = maker_of(loop, object);
  if (!heap.mutable_reach(heap.contents(object)).empty() ||
      !(maker || object.is(kinds_of(Kind::kList, Kind::kDict)))) {
    return false;
  }
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    if (!is_read(step)) return false;
    const Register original = out.get_item(step.arguments[0], step.arguments[1]);
    if (!maker) return out.move(step.result, out.call_method("copy", {original})), true;
    Instruction copy = *maker;
    for (size_t i = 0; i < copy.keywords.size(); ++i) {
      copy.arguments[i] =
          out.value({.op = Op::kGetAttribute, .arguments = {original}, .name = copy.keywords[i]});
    }
    return out.move(step.result, out.value(std::move(copy))), true;
  });
  return true;
}

bool set_reader_aside(Loop& loop, const Fusion& fusion) {
  const VariableIndex key = loop.add_variable("the key in " + loop.name_of(fusion.dicts[0]), {});
  loop.reader = take_reader(loop, fusion, key, true, std::nullopt);
  for (const VariableIndex dict : fusion.dicts) {
    loop.facts[dict].used_after = loop.facts[dict].is_large = true;
  }
  return loop.reader.has_value();
}

}  // namespace chunkwise::analysis
