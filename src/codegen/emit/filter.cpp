#include "codegen/emit/filter.h"

#include <llvm/IR/CFG.h>
#include <llvm/IR/IntrinsicInst.h>

#include <algorithm>
#include <ranges>

#include "base/optimisation.h"
#include "codegen/emit/masks.h"
#include "codegen/emit/row_before.h"
#include "codegen/emit/texts.h"

namespace chunkwise::codegen {
namespace {

using llvm::BasicBlock;

// More than this would cost more time to compile than it is likely to save.
constexpr size_t kMaxBlocks = 400;

// Finds the rows that the body must run on.
class RowSorter {
 public:
  // Says whether it has dealt with the call that starts at a block, for these rows.
  using Visit = llvm::function_ref<bool(BasicBlock&, Reach, Lanes&)>;

  RowSorter(Flow& f, const RowLoop& loop) : f_(f), loop_(loop), paths_(f, loop) {
    find_quiet_blocks();
  }

  bool could_spare() const { return quiet_.contains(loop_.start); }

  // Null if that is all of them.
  Wire emit(VectorLoop vector_loop, Visit visit = {}) {
    if (CW_OPTIMISE("row_before")) lagged_ = emit_lagged_carry(f_, loop_, vector_loop);
    const bool lags_text = std::ranges::any_of(lagged_, [&](const auto& entry) {
      return as_text_read(after(*llvm::cast<llvm::PHINode>(entry.first))).has_value();
    });
    Lanes lanes(
        f_, vector_loop, paths_,
        {.texts = visit || lags_text, .thresholds = true, .calls = static_cast<bool>(visit)});
    for (const auto& [phi, value] : lagged_)
      lanes.assume(phi, value.before);
    const auto is_quiet = [&](BasicBlock* block) { return quiet_.contains(block); };
    Wire passes = lanes.none();
    for (BasicBlock* block : paths_.order() | std::views::filter(is_quiet)) {
      const Reach reach = paths_.enter(lanes, *block);
      if (block == loop_.latch || reach.rows == lanes.none()) continue;
      const bool goes_on = !visit || visit(*block, reach, lanes);
      passes = f_.either(passes, goes_on ? paths_.leave(lanes, *block, is_quiet) : reach.rows);
    }
    const Wire finishing = paths_.of(loop_.latch).rows;
    const Wire changes = carry_may_change(lanes);
    if (finishing == lanes.none() || changes == lanes.all()) return nullptr;
    passes = f_.either(f_.either(passes, lanes.in_doubt()), f_.both(finishing, changes));
    return passes == lanes.all() ? nullptr : f_.either(passes, lanes.widen(paths_.failing()));
  }

 private:
  Wire after(llvm::PHINode& phi) const { return phi.getIncomingValueForBlock(loop_.latch); }

  // A block is quiet if it has no effect, and the latch can be reached through such blocks alone.
  void find_quiet_blocks() {
    for (BasicBlock* block : llvm::reverse(paths_.order())) {
      const bool leads_on =
          block == loop_.latch ||
          llvm::any_of(successors(block), [&](BasicBlock* next) { return quiet_.contains(next); });
      const bool acts =
          llvm::any_of(*block, [](const llvm::Instruction& i) { return i.mayHaveSideEffects(); });
      if (leads_on && !acts && !paths_.starts_inner_loop(block)) quiet_.insert(block);
    }
    if (quiet_.size() > kMaxBlocks) quiet_.clear();
  }

  Wire carry_may_change(Lanes& lanes) {
    Wire changes = lanes.none();
    for (llvm::PHINode& before : loop_.head->phis()) {
      if (llvm::is_contained(loop_.counters, &before)) continue;
      differences_.clear();
      const auto lagged = lagged_.find(&before);
      changes =
          f_.either(changes, lagged != lagged_.end() ? f_.CreateNot(lagged->second.steady)
                                                     : may_differ(lanes, after(before), &before));
    }
    return changes;
  }

  Wire may_differ(Lanes& lanes, Wire value, Wire before) {
    if (value == before) return lanes.none();
    auto* phi = llvm::dyn_cast<llvm::PHINode>(value);
    if (phi == nullptr || !quiet_.contains(phi->getParent())) return lanes.all();
    if (const auto known = differences_.find(phi); known != differences_.end())
      return known->second;
    Wire rows = lanes.none();
    bool always = true;
    for (unsigned i = 0; i < phi->getNumIncomingValues(); ++i) {
      const Reach edge = paths_.into(*phi, i);
      if (edge.rows == nullptr) continue;
      const Wire differs = may_differ(lanes, phi->getIncomingValue(i), before);
      always &= differs == lanes.all();
      rows = f_.either(rows, f_.both(edge.rows, differs));
    }
    return differences_[phi] = always ? lanes.all() : rows;
  }

  Flow& f_;
  const RowLoop& loop_;
  Paths paths_;
  std::set<BasicBlock*> quiet_;
  std::map<Wire, LaggedValue> lagged_;
  std::map<Wire, Wire> differences_;
};

void store_bits(Flow& f, Wire mask, Wire bits, Wire group) {
  f.store(f.CreateBitCast(mask, f.getInt8Ty()), f.element(bits, group, 1));
}

// For each group of rows. A guess, since most columns are stored as narrow as each block allows.
uint32_t lines_needed(const Program& program) {
  size_t bytes = 0;
  for (const ColumnIndex index : program.columns()) {
    const ColumnType type = program.schema.columns[index].type;
    const bool is_code = type == ColumnType::kBool || type == ColumnType::kStr;
    bytes += type == ColumnType::kFloat ? 8 : is_code ? 1 : 4;
  }
  return std::min((bytes * kFilterLanes + 63) / 64, kMostLinesPerGroup);
}

std::vector<ColumnIndex> columns_read(const RowReads& reads,
                                      std::span<llvm::Instruction* const> live) {
  std::set<ColumnIndex> columns;
  const auto note = [&](ColumnIndex column, Wire array) {
    const auto reads_it = [&](const llvm::Instruction* instruction) {
      return llvm::is_contained(instruction->operands(), array);
    };
    if (std::ranges::any_of(live, reads_it)) columns.insert(column);
  };
  for (const auto& [place, array] : reads.arrays)
    note(place.first, array);
  for (const auto& [column, array] : reads.prepared)
    note(column, array);
  return {columns.begin(), columns.end()};
}

// A loop that asks for lines faster than memory gives them is slower than one that asks for none.
uint32_t lines_affordable(uint32_t cost) {
  constexpr uint32_t kCostPerLine = 16;
  constexpr uint32_t kLeastCost = 30;
  return cost < kLeastCost ? 0 : cost / kCostPerLine;
}

void emit_prefetch(Flow& f, Wire place) {
  const Wire lines = f.hoist([&] { return f.load_pointer(f.frame(), offsetof(Frame, ahead)); });
  const Wire line = f.load_pointer(f.element(lines, place, sizeof(const char*)));
  // For reading, into the second-level cache, as data.
  f.CreateIntrinsic(llvm::Intrinsic::prefetch, {f.getPtrTy()},
                    {line, f.getInt32(0), f.getInt32(2), f.getInt32(1)});
}

bool is_lookup(const llvm::Instruction* instruction) {
  return instruction->hasMetadata(kDearMark) ||
         (llvm::isa<llvm::IntrinsicInst>(instruction) && instruction->mayReadFromMemory());
}

bool is_long(std::span<llvm::Instruction* const> test) {
  constexpr uint32_t kMostCost = 3;
  const auto is_vector = [](llvm::Instruction* each) { return each->getType()->isVectorTy(); };
  return cost_of(llvm::to_vector(llvm::make_filter_range(test, is_vector))) > kMostCost;
}

// For a loop that is the filter without some of its tests.
struct Coarsening {
  IsDear is_dear;
  llvm::function_ref<bool(const VectorLoopPlan&)> is_worth_it;
};

// A loop over as many groups of rows as the frame's member says, which sets the frame's
// filter_bits to what `turn` returns, and then returns. If `turn` returns null, nothing leads
// to its blocks, and they are removed.
bool emit_vector_loop(Flow& f, size_t groups_member, VectorLoopPlan& plan,
                      llvm::function_ref<Wire(VectorLoop, Wire group)> turn,
                      std::optional<Coarsening> coarsening = {}) {
  BasicBlock* rest = f.prologue()->getSingleSuccessor();
  BasicBlock* test = f.new_block();
  BasicBlock* preheader = f.new_block();
  BasicBlock* scan = f.new_block();
  BasicBlock* done = f.new_block();

  f.SetInsertPoint(test);
  const Wire groups = f.load_word(f.frame(), groups_member);
  f.branch(f.CreateIsNull(groups), rest, preheader);
  f.SetInsertPoint(preheader);
  const Wire base = f.load_word(f.frame(), offsetof(Frame, base));
  f.CreateBr(scan);

  f.SetInsertPoint(scan);
  llvm::PHINode* group = f.CreatePHI(f.getInt64Ty(), 2);
  const Wire row = f.CreateAdd(base, f.CreateMul(group, f.word(kFilterLanes)));
  f.reads.prepared.clear();
  const Wire passes = turn({preheader, row}, group);
  bool spares = passes != nullptr;
  if (spares) {
    auto* const result = llvm::cast<llvm::Instruction>(f.CreateFreeze(passes));
    store_bits(f, result, f.at(f.frame(), offsetof(Frame, filter_bits)), group);
    share_repeats(*preheader);
    share_repeats(*scan);
    spares = !coarsening || drop_dear_tests(result->getOperandUse(0), coarsening->is_dear);
    simplify_masks(*scan);
  }
  const std::vector<llvm::Instruction*> live = live_instructions(*scan);
  plan = {columns_read(f.reads, live), cost_of(live)};
  plan.lookups = llvm::count_if(live, is_lookup);
  spares = spares && (!coarsening || coarsening->is_worth_it(plan));
  const uint32_t lines = plan.lines =
      spares ? std::min(lines_needed(f.program), lines_affordable(plan.cost)) : 0;
  const Wire first_line = f.CreateMul(group, f.word(lines));
  for (uint32_t line = 0; line < lines; ++line)
    emit_prefetch(f, f.CreateAdd(first_line, f.word(line)));
  const Wire next = f.CreateAdd(group, f.word(1));
  group->addIncoming(f.word(0), preheader);
  group->addIncoming(next, scan);
  f.branch(f.CreateICmpULT(next, groups), scan, done, Odds::kLikely);

  f.SetInsertPoint(done);
  f.CreateRet(f.word(0));
  erase_dead_code(*scan);
  erase_dead_code(*preheader);
  if (spares) f.prologue()->getTerminator()->setSuccessor(0, test);
  return spares;
}

// Writes down, for each call, the rows that make it and its words in every row.
class TallyWriter {
 public:
  TallyWriter(Flow& f, Wire group)
      : f_(f),
        group_(group),
        bits_(f.hoist([&] { return f.load_pointer(f.frame(), offsetof(Frame, tally_bits)); })),
        words_(f.hoist([&] { return f.load_pointer(f.frame(), offsetof(Frame, tally_words)); })) {}

  bool write(const TallySite& site, Reach reach, Lanes& lanes) {
    if (!reach.exact) return false;
    std::vector<Wire> keys;
    for (const Wire word : site.key_words) {
      const std::optional<TextRead> read = as_text_read(word);
      keys.push_back(read ? lanes.widen_codes(*read) : lanes.widen_at_any_cost(word));
      if (keys.back() == nullptr) return false;
    }
    if ((site.addend != nullptr && lanes.widen_at_any_cost(site.addend) == nullptr) ||
        arrays_.size() + site.key_words.size() >= kMaxTallyArrays) {
      return false;
    }
    store_bits(f_, reach.rows, f_.at(bits_, plans.size() * sizeof(RowBits)), group_);
    TallyPlan& plan = plans.emplace_back(site.sink, site.key_index);
    for (uint32_t word = 0; word < keys.size(); ++word) {
      const Wire fixed = lanes.invariant(site.key_words[word]);
      plan.key_arrays.push_back(fixed != nullptr ? array_of_one(fixed, lanes)
                                                 : array_of(keys[word]));
      if (fixed != nullptr) plan.fixed_words.push_back(word);
      if (const auto read = as_text_read(site.key_words[word]))
        plan.coded_words.emplace_back(word, column_of(*read));
    }
    if (const auto* literal = llvm::dyn_cast_or_null<llvm::ConstantInt>(site.addend)) {
      plan.literal_addend = literal->getSExtValue();
    } else if (site.addend != nullptr) {
      plan.addend_array = array_of(lanes.widen(site.addend));
    }
    return true;
  }

  std::vector<TallyPlan> plans;

 private:
  uint32_t array_of(Wire lanes) {
    const auto [place, added] = arrays_.try_emplace(lanes, arrays_.size());
    if (added) {
      const Wire array = f_.at(words_, place->second * sizeof(RowWords));
      f_.store(f_.CreateFreeze(lanes), f_.element(array, group_, kFilterLanes * sizeof(int64_t)));
    }
    return place->second;
  }

  uint32_t array_of_one(Wire word, Lanes& lanes) {
    const auto [place, added] = arrays_.try_emplace(word, arrays_.size());
    if (added) lanes.before_loop([&] { f_.store(word, words_, place->second * sizeof(RowWords)); });
    return place->second;
  }

  Flow& f_;
  const Wire group_;
  const Wire bits_;
  const Wire words_;
  std::map<Wire, uint32_t> arrays_;
};

Wire write_tallies(Flow& f, RowSorter& sorter, VectorLoop vector_loop, Wire group) {
  TallyWriter writer(f, group);
  const Wire passes = sorter.emit(vector_loop, [&](BasicBlock& block, Reach reach, Lanes& lanes) {
    const auto site = std::ranges::find(f.tally_sites, &block, &TallySite::entry);
    return site == f.tally_sites.end() || writer.write(*site, reach, lanes);
  });
  if (passes == nullptr || writer.plans.empty()) return nullptr;
  f.manifest.tallies = std::move(writer.plans);
  return passes;
}

std::optional<VectorLoopPlan> emit_coarse_filter(Flow& f, const RowLoop& loop, size_t groups_member,
                                                 Coarsening coarsening) {
  RowSorter sorter(f, loop);
  const auto turn = [&](VectorLoop vector_loop, Wire) { return sorter.emit(vector_loop); };
  VectorLoopPlan plan;
  if (!emit_vector_loop(f, groups_member, plan, turn, coarsening)) return std::nullopt;
  return plan;
}

}  // namespace

void emit_body_prefetch(Flow& f, const RowLoop& loop, Wire position) {
  f.SetInsertPoint(loop.latch->getTerminator());
  const Wire lines =
      f.CreateMul(position, f.word(f.manifest.filter.lines = lines_needed(f.program)));
  emit_prefetch(f, f.CreateUDiv(lines, f.word(kFilterLanes)));
}

bool emit_filter(Flow& f, const RowLoop& loop) {
  RowSorter sorter(f, loop);
  const auto turn = [&](VectorLoop vector_loop, Wire) { return sorter.emit(vector_loop); };
  return sorter.could_spare() && CW_OPTIMISE("filter") &&
         emit_vector_loop(f, offsetof(Frame, filter_groups), f.manifest.filter, turn);
}

void emit_gate(Flow& f, const RowLoop& loop) {
  const auto is_dear = [](std::span<llvm::Instruction* const> test) {
    return is_long(test) || llvm::any_of(test, is_lookup);
  };
  const auto is_worth_it = [&](const VectorLoopPlan& gate) {
    constexpr uint32_t kLeastSaving = 20;
    const VectorLoopPlan& filter = f.manifest.filter;
    return filter.cost >= 2 * gate.cost + kLeastSaving || filter.lookups > 0;
  };
  if (!is_worth_it({}) || !CW_OPTIMISE("gate")) return;
  f.manifest.gate =
      emit_coarse_filter(f, loop, offsetof(Frame, gate_groups), {is_dear, is_worth_it});
}

void emit_search(Flow& f, const RowLoop& loop) {
  const auto is_wide = [&](ColumnIndex column) {
    return (kInstants | Tag::kFloat | Tag::kDecimal)
        .has(tag_of(f.program.schema.columns[column].type));
  };
  const auto is_dear = [&](std::span<llvm::Instruction* const> test) {
    return is_long(test) || llvm::any_of(columns_read(f.reads, test), is_wide);
  };
  const auto is_worth_it = [](const VectorLoopPlan& search) { return !search.columns.empty(); };
  if (!f.reads.seeks || llvm::none_of(f.manifest.filter.columns, is_wide)) return;
  f.manifest.search =
      emit_coarse_filter(f, loop, offsetof(Frame, search_groups), {is_dear, is_worth_it});
}

bool emit_scout_loop(Flow& f, const RowLoop& loop, uint32_t& lines) {
  RowSorter sorter(f, loop);
  const auto turn = [&](VectorLoop vector_loop, Wire) { return sorter.emit(vector_loop); };
  VectorLoopPlan plan;
  if (!sorter.could_spare() || !emit_vector_loop(f, offsetof(Frame, filter_groups), plan, turn))
    return false;
  lines = plan.lines;
  expand_text_reads(f);
  // It is never called without groups, so the body need not be compiled.
  auto* const test =
      llvm::cast<llvm::BranchInst>(f.prologue()->getSingleSuccessor()->getTerminator());
  test->setCondition(f.getFalse());
  return true;
}

bool emit_tally_loop(Flow& f, const RowLoop& loop) {
  if (f.tally_sites.empty() || !CW_OPTIMISE("tally")) return false;
  // For as long as the body is read, its calls are jumped over.
  std::vector<BasicBlock*> calls;
  for (const TallySite& site : f.tally_sites) {
    calls.push_back(site.entry->getSingleSuccessor());
    site.entry->getTerminator()->setSuccessor(0, site.exit);
  }
  RowSorter sorter(f, loop);
  const auto turn = [&](VectorLoop vector_loop, Wire group) {
    return write_tallies(f, sorter, vector_loop, group);
  };
  const bool emitted = sorter.could_spare() && emit_vector_loop(f, offsetof(Frame, tally_groups),
                                                                f.manifest.tally_loop, turn);
  for (size_t i = 0; i < calls.size(); ++i) {
    f.tally_sites[i].entry->getTerminator()->setSuccessor(0, calls[i]);
  }
  return emitted;
}

}  // namespace chunkwise::codegen
