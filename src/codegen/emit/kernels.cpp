// Emitting a program is also how its types are inferred: it is emitted again until none has grown.
#include "codegen/emit/kernels.h"

#include <fmt/format.h>

#include "base/probe.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/filter.h"
#include "codegen/emit/groups_ahead.h"
#include "codegen/emit/texts.h"
#include "codegen/emit/unsupported.h"
#include "codegen/rewrite/rewrite.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMaxEmissions = 40;
constexpr Site kRowLoop = 1;

Wire variable_address(Flow& f, VariableIndex index) {
  return f.at(f.load_pointer(f.frame(), offsetof(Frame, variables)), index * sizeof(Cell));
}

Layout layout_at_entry(TypeGraph& types, const Variable& variable, VariableIndex index) {
  Layout layout = types.import_layout(variable.type, subsite(kRowLoop, index));
  if (layout.type.tags.empty()) layout.type.tags = Tag::kUnbound;
  return layout;
}

// The carry enters in the layouts of the loop's head, since the loop may have run before.
void load_variables(Flow& f) {
  LoopLayouts& carry = f.knowledge.loops[kRowLoop];
  for (VariableIndex i = 0; i < f.program.variables.size(); ++i) {
    const Variable& variable = f.program.variables[i];
    if (variable.role == Role::kDriver) continue;
    Layout layout = layout_at_entry(f.types, variable, i);
    if (variable.role != Role::kConstant) layout = carry.try_emplace(i, layout).first->second;
    f.manifest.variable_tags[i] = layout.type.tags.bits();
    Operand value = *f.load_cell(variable_address(f, i), layout);
    if (variable.role != Role::kConstant) value.whole = nullptr;
    f.slots[i] = f.keep(std::move(value));
    if (variable.role == Role::kConstant) f.slots[i] = f.as_invariant(f.slots[i]);
  }
  load_addend_counts(f);
  f.end_prologue();
}

void store_carry(Flow& f) {
  for (const VariableIndex index : f.program.carry()) {
    f.site = subsite(kRowLoop, index);
    const Ref value = f.boxed(f.slots[index]);
    f.store_cell(value, variable_address(f, index));
  }
}

// After any record it equals the leading key. Saying so shows the vector loops what it will be.
void restate_current_key(Flow& f) {
  const ColumnIndex leading = f.program.schema.key.front();
  if (f.program.current_key && kExactWords.has(tag_of(f.program.schema.columns[leading].type))) {
    f.slots[*f.program.current_key] = emit_field(f, leading);
  }
}

bool is_only_ever_key(const Flow& f, Wire word, std::set<Wire>& seen) {
  if (f.reads.leading_keys.contains(word) || llvm::isa<llvm::Constant>(word) ||
      !seen.insert(word).second) {
    return true;
  }
  auto* const phi = llvm::dyn_cast<llvm::PHINode>(word);
  return phi != nullptr && llvm::all_of(phi->incoming_values(),
                                        [&](Wire each) { return is_only_ever_key(f, each, seen); });
}

// So does the label of a group that every record opens or joins. `before` is what it was.
void restate_label(Flow& f, Ref before) {
  Ref& label = f.slots[f.program.closing->label];
  const ColumnIndex leading = f.program.schema.key.front();
  const Tag tag = tag_of(f.program.schema.columns[leading].type);
  std::set<Wire> seen = {before->payload};
  if (!before->tags().has(Tag::kUnbound) || !label->is(tag) || !(Tag::kInt | kTimes).has(tag) ||
      llvm::isa<llvm::Constant>(label->payload) || !f.program.closing->at_keys ||
      !is_only_ever_key(f, label->payload, seen)) {
    return;
  }
  CW_PROBE("codegen.label_is_key");
  const Ref key = emit_field(f, leading);
  f.guard(f.CreateICmpEQ(label->payload, key->payload));
  label = key;
}

void settle(Flow& f, std::span<const FunctionIndex> settlers) {
  f.site = subsite(kRowLoop, UINT32_MAX - 1);
  for (const FunctionIndex settler : settlers)
    emit_function(f, settler, {});
}

struct BodyLoop : RowLoop {
  Wire position = nullptr;
  Wire selected = nullptr;
};

BodyLoop emit_row_loop(Flow& f, std::span<const FunctionIndex> settlers) {
  load_variables(f);
  const Wire base = f.load_word(f.frame(), offsetof(Frame, base));
  const Wire selection = f.load_pointer(f.frame(), offsetof(Frame, selection));
  const size_t counter = f.slots.size();
  f.slots.push_back(f.integer(f.function().getArg(1)));
  f.knowledge.loops[kRowLoop].try_emplace(counter, Layout{{Tag::kInt}});

  BodyLoop loop;
  loop.latch = f.loop(kRowLoop, {}, [&](Join& again) {
    loop.head = f.GetInsertBlock();
    const Wire position = loop.position = f.slots[counter]->payload;
    for (const Ref slot : std::span(f.slots).subspan(f.program.variables.size())) {
      loop.counters.push_back(slot->payload);
    }
    const auto leave = [&] {
      f.report_on_failure(f.word(0));  // No one row is at fault, and `position` may be past them.
      settle(f, settlers);
      store_carry(f);
      store_addend_counts(f);
      f.CreateRet(position);
      throw DeadEnd();
    };
    f.when(f.CreateICmpSGE(position, f.load_word(f.frame(), offsetof(Frame, end))), leave,
           Odds::kUnlikely);
    f.report_on_failure(position);
    loop.start = f.GetInsertBlock();
    loop.selected = f.CreateZExt(f.CreateLoad(f.getInt16Ty(), f.element(selection, position, 2)),
                                 f.getInt64Ty());
    f.reads.row = f.CreateAdd(base, loop.selected);
    f.site = kRowLoop;
    const Ref label = f.program.closing ? f.slots[f.program.closing->label] : nullptr;
    emit_function(f, f.program.body, {});
    restate_current_key(f);
    if (label != nullptr) restate_label(f, label);
    f.slots[counter] = f.integer(f.CreateAdd(position, f.word(1)));
    again.arrive();
  });
  return loop;
}

void emit_body(Flow& f, const RewrittenProgram& rewritten) {
  const BodyLoop loop = emit_row_loop(f, rewritten.settlers);
  if (f.types.changed) return;
  if (loop.latch == nullptr) throw Unsupported("no record can finish without CPython");
  f.manifest.has_filter = emit_filter(f, loop);
  if (f.manifest.has_filter && !rewritten.scout) {
    emit_gate(f, loop);
    emit_search(f, loop);
  }
  const bool tallies = emit_tally_loop(f, loop);
  if (!tallies && !f.manifest.has_filter && !rewritten.scout) {
    loop.selected->replaceAllUsesWith(loop.position);
    emit_body_prefetch(f, loop, loop.position);
  }
  emit_group_prefetches(f, loop, loop.position);
  expand_text_reads(f);
}

// A function that reads no record.
void emit_ending(Flow& f, FunctionIndex function, bool changes_carry) {
  try {
    load_variables(f);
    f.site = subsite(kRowLoop, changes_carry ? UINT32_MAX - 2 : UINT32_MAX);
    emit_function(f, function, {});
    if (changes_carry) store_carry(f);
    store_addend_counts(f);
    f.CreateRet(f.word(0));
  } catch (const DeadEnd&) {  // NOLINT(bugprone-empty-catch): every path gives up.
  }
}

std::unique_ptr<llvm::Module> emit_once(llvm::LLVMContext& context,
                                        const RewrittenProgram& rewritten, Knowledge& knowledge,
                                        Manifest& manifest) {
  const Program& program = rewritten.program;
  auto module = std::make_unique<llvm::Module>("piece", context);
  manifest = {.variable_tags = std::vector<uint64_t>(program.variables.size()),
              .parts = rewritten.parts};
  knowledge.key_indexes.clear();
  knowledge.name_places = 0;
  knowledge.types.changed = false;
  Flow body(*module, kBodySymbol, program, knowledge, manifest);
  emit_body(body, rewritten);
  if (program.finish) {
    Flow finish(*module, kFinishSymbol, program, knowledge, manifest);
    emit_ending(finish, *program.finish, false);
  }
  if (program.closing) {
    Flow close(*module, kCloseSymbol, program, knowledge, manifest);
    emit_ending(close, program.closing->function, true);
  }
  for (const Tags tags : knowledge.addends)
    manifest.addend_tags.push_back(tags.bits());
  for (SinkIndex index = 0; const Sink& sink : program.sinks) {
    manifest.forms.push_back(knowledge.forms.contains(index)
                                 ? knowledge.forms[index]
                                 : std::vector<Form>(sink.keys + sink.operands));
    ++index;
  }
  return module;
}

// False if its types have grown, or it would spare no row.
bool emit_scout_once(llvm::Module& module, const Scout& scout, Knowledge& knowledge,
                     Manifest& manifest) {
  knowledge.types.changed = false;
  const std::vector<uint64_t> tags = manifest.variable_tags;
  Flow f(module, kScoutSymbol, scout.program, knowledge, manifest);
  const BodyLoop loop = emit_row_loop(f, {});
  manifest.variable_tags = tags;
  manifest.scout = scout.plan;
  return !f.types.changed && loop.latch != nullptr &&
         emit_scout_loop(f, loop, manifest.scout->lines);
}

// The loop can do without, so it is first tried on the side.
void add_scout(llvm::Module& module, const Scout& scout, Manifest& manifest) {
  Knowledge knowledge(scout.program);
  bool works = false;
  try {
    for (int emission = 0; emission < kMaxEmissions && !works; ++emission) {
      llvm::Module trial("trial", module.getContext());
      Manifest copy = manifest;
      works = emit_scout_once(trial, scout, knowledge, copy);
      if (!knowledge.types.changed) break;
    }
  } catch (const DeadEnd&) {
    return;
  } catch (const Unsupported&) {
    return;
  }
  if (works && !emit_scout_once(module, scout, knowledge, manifest))
    throw Unsupported("the compiler made a mistake in a window");
}

}  // namespace

std::unique_ptr<llvm::Module> emit_kernels(llvm::LLVMContext& context, const Program& program,
                                           Manifest& manifest, std::string& left_to_python) {
  RewrittenProgram rewritten = rewrite(program);
  Knowledge knowledge(rewritten.program);
  try {
    if (program.sinks.size() > kMaxSinks) throw Unsupported("the loop updates too many things");
    for (int emission = 0; emission < kMaxEmissions; ++emission) {
      auto module = emit_once(context, rewritten, knowledge, manifest);
      if (knowledge.types.changed) continue;
      if (rewritten.scout) add_scout(*module, *rewritten.scout, manifest);
      left_to_python = knowledge.left_to_python;
      return module;
    }
    throw Unsupported("the types of the loop's values keep growing");
  } catch (const DeadEnd&) {
    throw Unsupported("a variable's type is not valid");
  } catch (const Unsupported& unsupported) {
    if (!knowledge.left_to_python.empty()) throw Unsupported(knowledge.left_to_python);
    if (knowledge.line.line == 0) throw;
    throw Unsupported(fmt::format("line {}: {}", knowledge.line.line, unsupported.what()));
  }
}

}  // namespace chunkwise::codegen
