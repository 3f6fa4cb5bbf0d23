// Calls of sinks. Finding a known group and updating it is inline; the machine does the rest.
#include <algorithm>

#include "base/optimisation.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/groups_ahead.h"
#include "codegen/emit/texts.h"
#include "codegen/emit/unsupported.h"
#include "machine/objects.h"
#include "machine/sinks/staging.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxKeyWords = 64;

// A sink's keys as words. Keys of the same form with equal words are the same keys.
struct KeyWords {
  std::string form;
  std::vector<Wire> words;
  bool exact = true;
  Wire indexable = nullptr;
};

size_t offset_in_frame(SinkIndex sink, size_t member) {
  return offsetof(Frame, sinks) + sink * sizeof(SinkState) + member;
}

Ref& addend_count(Flow& f, SinkIndex sink) {
  return f.slots[f.program.variables.size() + sink];
}

// Whether nothing in it can change.
bool is_frozen(Ref value) {
  const Tags rest = value->spread ? value->tags() - value->spread->tag : value->tags();
  return !rest.has(kCompounds) && std::ranges::all_of(value->items, is_frozen);
}

// Two items that could change might be one object, which only the whole shows.
Form form_of(Ref value) {
  if (!value->is_spread(kTuples | kFixedFields | Tag::kRecord) || value->items.empty() ||
      !is_frozen(value) || (value->is(Tag::kTuple) && value->spread->number != 0)) {
    return {};
  }
  Form form{value->spread->tag, value->spread->number};
  std::ranges::transform(value->items, std::back_inserter(form.items), form_of);
  return form;
}

// Makes `form` suit values of the `other` too. True if it did not.
bool coarsen(Form& form, const Form& other) {
  if (form.items.empty()) return false;
  if (form.tag != other.tag || form.number != other.number ||
      form.items.size() != other.items.size()) {
    return form = {}, true;
  }
  bool changed = false;
  for (size_t i = 0; i < form.items.size(); ++i)
    changed |= coarsen(form.items[i], other.items[i]);
  return changed;
}

const std::vector<Form>& forms_for(Flow& f, SinkIndex index, const Refs& arguments) {
  const Sink& sink = f.program.sinks[index];
  std::vector<Form> own(arguments.size());
  if (sink.fold != Fold::kBest && CW_OPTIMISE("spread_calls")) {
    std::ranges::transform(arguments, own.begin(), form_of);
  }
  if (is_total(sink.fold)) own[sink.keys] = {};
  std::vector<Form>& forms = f.knowledge.forms.try_emplace(index, own).first->second;
  for (size_t i = 0; i < forms.size(); ++i)
    f.types.changed |= coarsen(forms[i], own[i]);
  return forms;
}

// The state of a leading key is logged when that key has passed, or the stretch ends. Looking for
// its group, and copying it to keep it there, would be wasted.
bool has_each_key_once(const Program& program, SinkIndex sink) {
  if (!program.finish || program.sinks[sink].keys != 1) return false;
  bool is_logged_at_end = false;
  for_each_instruction(program.functions[*program.finish].body, [&](const Instruction& step) {
    is_logged_at_end |= step.op == Op::kEmit && step.index == sink;
  });
  return is_logged_at_end;
}

// What goes into each cell.
Refs parts_of(std::span<const Ref> values, std::span<const Form> forms, Refs parts = {}) {
  for (size_t i = 0; i < values.size(); ++i) {
    if (forms[i].items.empty()) parts.push_back(values[i]);
    if (!forms[i].items.empty()) parts = parts_of(values[i]->items, forms[i].items, parts);
  }
  return parts;
}

class SinkEmitter {
 public:
  SinkEmitter(Flow& f, SinkIndex index, const Refs& arguments)
      : f_(f),
        index_(index),
        sink_(f.program.sinks[index]),
        forms_(forms_for(f, index, arguments)),
        whole_keys_(arguments.begin(), arguments.begin() + sink_.keys),
        keys_(parts_of(whole_keys_, forms_)),
        arguments_(parts_of(arguments, forms_)),
        operands_(arguments_.begin() + std::ssize(keys_), arguments_.end()) {}

  void run() {
    switch (strategy_of(sink_)) {
      case Strategy::kList:
        return keep_or_stage();
      case Strategy::kSum:
        return add();
      case Strategy::kDistinct:
        return tally(arguments_, nullptr, [](Wire) {});
      case Strategy::kFirstFew:
        return tally(
            keys_, nullptr, [&](Wire group) { keep_first_few(group); },
            CW_OPTIMISE("screened_calls"));
      case Strategy::kLast:
        if (has_each_key_once(f_.program, index_) && CW_OPTIMISE("listed_entries")) {
          return keep_or_stage();
        }
        return tally(
            keys_, nullptr, [&](Wire group) { keep_last(group); }, CW_OPTIMISE("screened_calls"));
      case Strategy::kBestFew:
      case Strategy::kBestOne:
        return keep_best();
    }
  }

 private:
  Wire field(size_t member) { return f_.at(f_.frame(), offset_in_frame(index_, member)); }
  Wire state_of(Wire group) {
    return f_.element(f_.load_pointer(field(offsetof(SinkState, states))), group,
                      state_width(sink_, forms_) * sizeof(Cell));
  }

  void keep() {
    f_.call_checked("keep", {f_.frame(), f_.word(index_), f_.spill(arguments_),
                             f_.getInt64(arguments_.size())});
  }

  void keep_or_stage() {
    const auto is_scalar = [](Ref part) { return part->is(kImmediates | kAtoms); };
    if (!std::ranges::all_of(arguments_, is_scalar) || !CW_OPTIMISE("staged_calls")) return keep();
    const Wire next = field(offsetof(SinkState, staged));
    f_.when(
        f_.CreateICmpEQ(f_.load_word(next), f_.load_word(field(offsetof(SinkState, staged_end)))),
        [&] { f_.call_checked("flush_calls", {f_.frame(), f_.word(index_)}); }, Odds::kUnlikely);
    const Wire row = f_.load_pointer(next);
    const Wire tick = f_.load_word(f_.frame(), offsetof(Frame, clock));
    f_.store(f_.CreateAdd(tick, f_.word(1)), f_.frame(), offsetof(Frame, clock));
    f_.store(tick, row, offsetof(Cell, word));
    for (size_t i = 0; i < arguments_.size(); ++i)
      stage(arguments_[i], f_.at(row, (1 + i) * staged_calls(arguments_.size()) * sizeof(Cell)));
    f_.store(f_.at(row, sizeof(Cell)), next);
  }

  void stage(Ref part, Wire cell) {
    const std::optional<TextRead> read = as_text_read(part->payload);
    if (!read || !part->is(Tag::kStr | Tag::kBytes | Tag::kNone)) return f_.store_cell(part, cell);
    f_.store(f_.CreateSelect(f_.has_tag(part, Tag::kNone), f_.word(Tag::kNone), f_.word(kFieldTag)),
             cell);
    f_.store(f_.CreateOr(f_.CreateShl(read->column, kFieldCodeBits), read->code), cell,
             offsetof(Cell, word));
  }

  void describe(Ref key, KeyWords& keys) {
    if (key->is_spread(kTuples | kFixedFields)) {
      keys.form +=
          "(" + std::to_string(key->spread->tag == Tag::kTuple ? -1 : key->spread->number) + ":";
      for (const Ref item : key->items)
        describe(item, keys);
      keys.form += ")";
      return;
    }
    // A constant's atom stays where it is.
    const auto is_lasting = [](Ref part) {
      return part->is(Tag::kInt) || (part->invariant && part->unchecked_tag == nullptr);
    };
    if (key->is_spread(Tag::kBuilt) && std::ranges::all_of(key->items, is_lasting)) {
      keys.form += "built " + std::to_string(key->spread->number) + ",";
      keys.exact = false;
      for (const Ref part : key->items)
        keys.words.push_back(part->payload);
      return;
    }
    key = f_.boxed(key);
    keys.form += std::to_string(key->tags().bits()) + ",";
    keys.exact &= key->is(kExactWords | Tag::kNone) || key->is(Tag::kBool | Tag::kStr | Tag::kNone);
    keys.indexable =
        f_.both(keys.indexable, f_.CreateNot(f_.has_tag(key, kCompounds - Tag::kObject)));
    if (key->tags().count() > 1) keys.words.push_back(key->tag);
    const Wire none = f_.has_tag(key, Tag::kNone);
    keys.words.push_back(none == f_.getFalse()
                             ? f_.as_word(key)
                             : f_.CreateSelect(none, f_.word(0), f_.as_word(key)));
  }

  size_t index_for(const KeyWords& keys) {
    auto& plans = f_.manifest.indexes;
    const auto [place, added] =
        f_.knowledge.key_indexes.try_emplace({index_, keys.form}, plans.size());
    if (added) plans.push_back({index_, static_cast<uint32_t>(keys.words.size()), keys.exact});
    if (plans.size() > kMaxKeyIndexes || keys.words.size() > kMaxKeyWords) {
      throw Unsupported("the loop groups by too many keys");
    }
    return place->second;
  }

  KeyWords describe_keys() {
    KeyWords keys{.indexable = f_.getTrue()};
    for (const Ref key : whole_keys_)
      describe(key, keys);
    return keys;
  }

  // `opening` is what a new group is opened with.
  Wire find_group(const Refs& opening) { return find_group(opening, describe_keys()); }

  Wire find_group(const Refs& opening, const KeyWords& keys) {
    const Wire count = f_.getInt64(opening.size());
    if (keys_.empty()) {
      f_.when(
          f_.CreateIsNull(f_.load_word(field(offsetof(SinkState, groups)))),
          [&] {
            f_.call_checked("open_only_group",
                            {f_.frame(), f_.word(index_), f_.spill(opening), count});
          },
          Odds::kUnlikely);
      return f_.word(0);
    }
    const size_t index = index_for(keys);
    return probe(index, keys.words, [&](Wire entry) {
      for (size_t i = 0; i < keys.words.size(); ++i)
        f_.store(keys.words[i], entry, (1 + i) * sizeof(uint64_t));
      const Wire offered =
          f_.CreateSelect(keys.indexable, entry, llvm::Constant::getNullValue(f_.getPtrTy()));
      return f_.call_checked("open_group",
                             {f_.frame(), f_.getInt64(index), offered, f_.spill(opening), count});
    });
  }

  Wire probe(size_t index, const std::vector<Wire>& words,
             llvm::function_ref<Wire(Wire entry)> miss) {
    const Wire state = f_.at(f_.frame(), offsetof(Frame, indexes) + index * sizeof(KeyIndexState));
    const Wire first = emit_first_slot(f_, index, words);
    const Wire entries = f_.load_pointer(state, offsetof(KeyIndexState, entries));
    llvm::BasicBlock* before = f_.GetInsertBlock();
    llvm::BasicBlock* head = f_.new_block();
    f_.CreateBr(head);
    f_.SetInsertPoint(head);
    llvm::PHINode* slot = f_.CreatePHI(f_.getInt64Ty(), 2);
    slot->addIncoming(first, before);

    const Wire entry = f_.element(entries, slot, (1 + words.size()) * sizeof(uint64_t));
    const Wire occupant = f_.load_word(entry);
    const auto found_or_next = [&] {
      Wire same = f_.getTrue();
      for (size_t i = 0; i < words.size(); ++i) {
        same = f_.both(same,
                       f_.CreateICmpEQ(f_.load_word(entry, (1 + i) * sizeof(uint64_t)), words[i]));
      }
      llvm::BasicBlock* found = f_.new_block();
      llvm::BasicBlock* next = f_.new_block();
      f_.branch(same, found, next, Odds::kLikely);
      f_.SetInsertPoint(next);
      const Wire mask = f_.load_word(state, offsetof(KeyIndexState, mask));
      slot->addIncoming(f_.CreateAnd(f_.CreateAdd(slot, f_.word(1)), mask), next);
      f_.CreateBr(head);
      f_.SetInsertPoint(found);
      return f_.integer(f_.CreateSub(occupant, f_.word(1)));
    };
    return f_
        .choose(
            f_.CreateIsNotNull(occupant), found_or_next, [&] { return f_.integer(miss(entry)); },
            Odds::kLikely)
        ->payload;
  }

  void add() {
    const Ref addend = f_.boxed(operands_[0]);
    Tags& known = f_.knowledge.addends[index_];
    f_.types.changed |= !addend->is(known);
    known = known | addend->tags();
    // LLVM may give a NaN that it computes either sign.
    if (addend->tags().has(Tag::kFloat) && !f_.reads.columns.contains(addend->payload)) {
      const Wire real = f_.CreateBitCast(addend->payload, f_.getDoubleTy());
      f_.guard(
          f_.either(f_.CreateNot(f_.has_tag(addend, Tag::kFloat)), f_.CreateFCmpORD(real, real)));
    }
    Refs opening = arguments_;
    opening.erase(opening.begin() + std::ssize(keys_));
    if (lists_words(known)) {
      const Wire word = f_.as_word(addend);
      return tally(opening, word, [&](Wire group) { list_word(group, word); });
    }
    const Wire group = find_group(opening);
    f_.call_checked("list_addend",
                    {f_.frame(), f_.word(index_), group, addend->tag, f_.as_word(addend)});
  }

  // Finds the group and gives it to `update`, in code that the tally loop can skip. `word` is the
  // call's addend or lead, if it has one.
  void tally(const Refs& opening, Wire word, llvm::function_ref<void(Wire)> update,
             bool may_skip = true) {
    const KeyWords keys = describe_keys();
    TallySite site{f_.next_block(), nullptr, index_, 0, keys.words, word};
    f_.next_block();
    update(find_group(opening, keys));
    site.exit = f_.next_block();
    if (!keys_.empty()) site.key_index = index_for(keys);
    // The key () has no words, but a group that must be looked up.
    if (may_skip && keys.words.empty() == keys_.empty()) f_.tally_sites.push_back(std::move(site));
  }

  // Adding to the group's total here would be slower: later loads wait for a store whose address
  // takes long to find.
  void list_word(Wire group, Wire addend) {
    const auto make_room = [&] {
      addend_count(f_, index_) =
          f_.integer(f_.call_checked("make_room_for_addend", {f_.frame(), f_.word(index_)}));
    };
    const Wire capacity = f_.load_word(field(offsetof(SinkState, addend_capacity)));
    f_.when(f_.CreateICmpEQ(addend_count(f_, index_)->payload, capacity), make_room,
            Odds::kUnlikely);
    const Wire count = addend_count(f_, index_)->payload;
    const Wire addends = f_.load_pointer(field(offsetof(SinkState, addends)));
    f_.store(addend, f_.element(addends, count, sizeof(int64_t)));
    if (!keys_.empty()) {
      const Wire rows = f_.load_pointer(field(offsetof(SinkState, addend_rows)));
      f_.store(f_.CreateTrunc(group, f_.getInt32Ty()), f_.element(rows, count, sizeof(uint32_t)));
    }
    addend_count(f_, index_) = f_.integer(f_.CreateAdd(count, f_.word(1)));
  }

  void keep_first_few(Wire group) {
    const Wire counter = f_.at(state_of(group), offsetof(Cell, word));
    const Wire count = f_.load_word(counter);
    f_.when(
        f_.CreateICmpULT(count, f_.load_word(field(offsetof(SinkState, limit)))),
        [&] {
          f_.store(f_.CreateAdd(count, f_.word(1)), counter);
          keep_or_stage();
        },
        Odds::kUnlikely);
  }

  void keep_last(Wire group) {
    for (size_t i = 0; i < operands_.size(); ++i) {
      Ref operand = f_.boxed(operands_[i]);
      if (!is_frozen(operands_[i])) {
        const Wire copy = f_.call("snapshot", {f_.frame(), operand->tag, f_.as_word(operand)});
        operand = f_.from_cell(f_.CreateExtractValue(copy, 0), f_.CreateExtractValue(copy, 1),
                               {kAnyValue});
      }
      f_.store_cell(operand, f_.at(state_of(group), i * sizeof(Cell)));
    }
  }

  Wire lead_word(Ref lead) {
    if (lead->is(Tag::kDecimal)) return decimal_as_double(f_, lead);
    return lead->is(Tag::kStr) ? f_.load_word(lead->payload, offsetof(Object, number))
                               : lead->payload;
  }

  bool leads_tuple() const {
    return operands_[0]->is_spread(Tag::kTuple) && !operands_[0]->items.empty();
  }
  Ref lead_of_call() const { return leads_tuple() ? operands_[0]->items[0] : operands_[0]; }

  // Whether the call is sure to lose to the one whose lead is at `threshold`.
  Wire loses(Wire threshold) {
    const bool tuple = leads_tuple();
    const Ref lead = lead_of_call();
    if (!lead->tags().has(kLeads) || lead->tags().count() > kMostTagsToSplit) return f_.getFalse();
    const Wire tag = f_.load_word(threshold);
    const Wire word = f_.load_word(threshold, offsetof(Cell, word));
    if (keys_.empty()) {
      f_.reads.thresholds[tag] = offset_in_frame(index_, offsetof(SinkState, threshold));
      f_.reads.thresholds[word] = f_.reads.thresholds[tag] + offsetof(Cell, word);
    }
    Wire worse = f_.getFalse();
    for (Tags rest = lead->tags() & kLeads; !rest.empty(); rest = rest - rest.first()) {
      // Only what is sure to be a str has first bytes to read.
      if (rest.first() == Tag::kStr && !lead->is(Tag::kStr)) continue;
      const bool ties_lose = !tuple && !sink_.later_wins && rest.first() != Tag::kStr;
      Wire mine = lead_word(f_.narrow(lead, rest.first()));
      Wire best = f_.CreateBitCast(word, mine->getType());
      if (!sink_.greatest) std::swap(mine, best);
      const Wire below =
          kFloatLeads.has(rest.first())
              ? (ties_lose ? f_.CreateFCmpOLE(mine, best) : f_.CreateFCmpOLT(mine, best))
              : (ties_lose ? f_.CreateICmpSLE(mine, best) : f_.CreateICmpSLT(mine, best));
      const Wire alike = f_.CreateICmpEQ(tag, f_.word(lead_tag(rest.first(), tuple)));
      worse = f_.either(worse, f_.both(f_.both(f_.has_tag(lead, rest.first()), alike), below));
    }
    return worse;
  }

  void keep_best() {
    if (keys_.empty()) {
      return f_.when(
          f_.CreateNot(loses(field(offsetof(SinkState, threshold)))), [&] { keep(); },
          Odds::kUnlikely);
    }
    const auto offer = [&](Wire group) {
      f_.when(f_.CreateNot(loses(state_of(group))), [&] {
        f_.call_checked("offer", {f_.frame(), f_.word(index_), group, f_.spill(arguments_),
                                  f_.getInt64(arguments_.size())});
      });
    };
    const Ref lead = lead_of_call();
    const LeadPlan plan{lead->tags().first(), leads_tuple()};
    const bool is_screened = lead->tags().count() == 1 && lead->is(kLeads - Tag::kStr) &&
                             f_.manifest.leads.try_emplace(index_, plan).first->second == plan &&
                             CW_OPTIMISE("screened_calls");
    tally(keys_, is_screened ? f_.CreateBitCast(lead_word(lead), f_.getInt64Ty()) : nullptr, offer,
          is_screened);
  }

  Flow& f_;
  const SinkIndex index_;
  const Sink& sink_;
  const std::vector<Form> forms_;
  const Refs whole_keys_;
  // These are by cell.
  const Refs keys_;
  const Refs arguments_;
  const Refs operands_;
};

}  // namespace

void load_addend_counts(Flow& f) {
  for (SinkIndex sink = 0; sink < f.program.sinks.size(); ++sink) {
    const size_t offset = offset_in_frame(sink, offsetof(SinkState, addend_count));
    addend_count(f, sink) = f.integer(f.load_word(f.frame(), offset));
  }
}

void store_addend_counts(Flow& f) {
  for (SinkIndex sink = 0; sink < f.program.sinks.size(); ++sink) {
    if (!lists_words(f.knowledge.addends[sink])) continue;
    f.store(addend_count(f, sink)->payload, f.frame(),
            offset_in_frame(sink, offsetof(SinkState, addend_count)));
  }
}

void emit_sink_call(Flow& f, SinkIndex sink, const Refs& arguments) {
  SinkEmitter(f, sink, arguments).run();
}

}  // namespace chunkwise::codegen
