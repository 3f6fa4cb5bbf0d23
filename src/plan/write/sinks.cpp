#include "plan/write/sinks.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/write/handlers.h"
#include "plan/write/joined_calls.h"
#include "plan/write/writer.h"

namespace chunkwise::analysis {
namespace {

std::string merge_of(const Update& update, const Sink& sink) {
  const std::string best = sink.greatest ? "greatest" : "least";
  switch (sink.fold) {
    case Fold::kAll:
      return "is appended to in record order";
    case Fold::kLast:
      return "keeps its last value";
    case Fold::kSummary:
      return "keeps exact sums and a histogram of its items";
    case Fold::kSum:
      return update.more_keys.empty() ? "is a sum" : "is an exclusive or";
    case Fold::kBest:
      if (update.action == Action::kAppend && sink.later_wins) return "keeps the last few";
      return update.action == Action::kGate ? "sees only the records that may set a new " + best
             : sink.limit                   ? fmt::format("keeps the {} few", best)
                                            : "keeps the " + best;
    case Fold::kFirst:
      break;
  }
  if (sink.limit) return "keeps the first few";
  if (update.action == Action::kSelect) return "is a flag";
  return update.action == Action::kGate ? "lets only the first record through"
                                        : "is set by its first record";
}

// Makes the sinks of one set of regions, and the body that emits to them.
class SinkWriter {
 public:
  SinkWriter(Terms& terms, Regions regions, IndexSet& conflicted)
      : terms_(terms),
        regions_(std::move(regions)),
        sites_(reconcile(terms, regions_.regions, conflicted)),
        preludes_(sites_.size()),
        is_fused_(sites_.size()) {
    fuse();
    for (size_t i = 0; i < sites_.size(); ++i) {
      handlers_.push_back(write_handler(terms, sites_[i], preludes_[i], varying_keys(sites_[i])));
      if (!handlers_[i].is_like(handlers_[sites_[i].family]) || loses_set_order(handlers_[i])) {
        conflicted.insert(sites_[i].update->slots[0]->variable());
      }
    }
  }

  void write(Split& split) {
    Loop& loop = split.loop;
    std::vector<SinkIndex> sinks(sites_.size());
    for (size_t i = 0; i < sites_.size(); ++i) {
      const Update& update = *sites_[i].update;
      if (is_fused_[i]) continue;
      size_t like = 0;
      while (is_fused_[like] || !handlers_[like].is_like(handlers_[i]) ||
             kinds_added(like) != kinds_added(i)) {
        ++like;
      }
      sinks[i] = like < i ? sinks[like] : add_sink(loop, handlers_[i]);
      Sink& sink = loop.program.sinks[sinks[i]];
      sink.subtracts |= update.subtracts;
      if (sink.peek) split.summed.insert(update.slots[0]->variable());
      if (update.action == Action::kGate) split.gated.insert(update.slots[0]->variable());
      if (like == i && update.action != Action::kTouch) {
        loop.remarks.push_back(
            {sites_[i].region->line(), fmt::format("`{}` {}", sink.name, merge_of(update, sink))});
      }
    }
    Function body = loop.body();
    body.body = std::move(regions_.body);
    rewrite(body, body.body, [&](Instruction& mark, Builder& out) {
      if (mark.op != Op::kEmit || mark.name != kRegionMark) return false;
      const Region& region = regions_.regions[mark.index];
      const auto emit = [&] { write_region(region, sinks, loop, out); };
      // These terms are computed whether or not the region would have, so no handler may catch.
      region.in_try ? out.attempt(emit, "builtins.BaseException", [&] { out.stop(); }) : emit();
      return true;
    });
    loop.body() = std::move(body);
  }

 private:
  // By the site's whole family. Each kind of sum is quick only in a sink without the others.
  Kinds kinds_added(size_t index) const {
    Kinds kinds = 0;
    for (const Site& site : sites_) {
      if (site.family != sites_[index].family || site.update->action != Action::kSum) continue;
      for (const Term* addend : site.update->operands) {
        kinds |= addend->type.kinds & (kFloat | kDecimal | kTimedelta);
      }
    }
    return kinds;
  }

  // An entry's creation is left to the handler of the update that always follows it.
  void fuse() {
    for (size_t i = sites_.size(); i-- > 0;) {
      if (sites_[i].family != i || is_fused_[i]) continue;
      std::vector<size_t> family;
      for (size_t j = i; j < sites_.size(); ++j) {
        if (sites_[j].family == i) family.push_back(j);
      }
      while (fuse_one_more(family)) {
      }
    }
  }

  bool fuse_one_more(const std::vector<size_t>& family) {
    std::vector<size_t> sources;
    for (const size_t member : family) {
      const auto source = creation_before(member);
      if (!source) return false;
      const Update& creation = *sites_[*source].update;
      const Update& model = *sites_[sources.empty() ? *source : sources[0]].update;
      if (creation.action != model.action || creation.values != model.values ||
          creation.slots[0]->path().size() != model.slots[0]->path().size()) {
        return false;
      }
      sources.push_back(*source);
    }
    for (size_t i = 0; i < family.size(); ++i) {
      const Site& source = sites_[sources[i]];
      Site& member = sites_[family[i]];
      is_fused_[sources[i]] = true;
      std::ranges::copy(source.distinct, std::back_inserter(member.distinct));
      preludes_[family[i]].insert(preludes_[family[i]].begin(), &source);
    }
    return true;
  }

  std::optional<size_t> creation_before(size_t index) const {
    const Site& site = sites_[index];
    const Term* slot = site.update->slots[0];
    if (site.update->action == Action::kGate || site.update->is_sole) return std::nullopt;
    for (size_t i = index; i-- > 0 && sites_[i].region->run == site.region->run;) {
      const Update& before = *sites_[i].update;
      if (is_fused_[i] && std::ranges::count(preludes_[index], &sites_[i]) != 0) continue;
      if (!sites_[i].region->variables.contains(slot->variable())) continue;
      const bool fits = (before.action == Action::kTouch || before.action == Action::kCreate) &&
                        before.slots.size() == 1 && slot->is_within(before.slots[0]) &&
                        before.guard == site.update->guard && !is_fused_[i] &&
                        preludes_[i].empty() &&
                        std::ranges::all_of(before.values, &Term::invariant);
      return fits ? std::optional(i) : std::nullopt;
    }
    return std::nullopt;
  }

  // The steps at which the sites of a family have different keys.
  std::vector<bool> varying_keys(const Site& site) const {
    const TermList path = site.update->slots[0]->path();
    std::vector<bool> varies(path.size());
    for (const Site& other : sites_) {
      const TermList steps = other.update->slots[0]->path();
      for (size_t i = 0; other.family == site.family && i < std::min(path.size(), steps.size());
           ++i) {
        varies[i] = varies[i] || (path[i]->form == Form::kItem && steps[i]->form == Form::kItem &&
                                  path[i]->parts[1] != steps[i]->parts[1]);
      }
    }
    return varies;
  }

  // Such a key is made from the operands, which these folds take from a later call than the first.
  bool loses_set_order(const Handler& handler) const {
    return (handler.sink.fold == Fold::kLast || handler.sink.fold == Fold::kBest) &&
           std::ranges::any_of(handler.key_slots,
                               [&](const Term* slot) { return is_set_key(terms_, slot); });
  }

  static SinkIndex add_sink(Loop& loop, const Handler& handler) {
    Sink sink = handler.sink;
    sink.handler = loop.add_function(handler.function);
    if (handler.limit) sink.limit = loop.add_function(*handler.limit);
    if (handler.peek) sink.peek = loop.add_function(*handler.peek);
    loop.program.sinks.push_back(std::move(sink));
    return loop.program.sinks.size() - 1;
  }

  void write_region(const Region& region, const std::vector<SinkIndex>& sinks, Loop& loop,
                    Builder& out) {
    TermWriter writer(terms_, out, TermWriter::Place::kPiece);
    if (!region.proof) {
      const Handler handler = write_logged_handler(terms_, region);
      std::vector<Register> arguments;
      for (const Term* argument : handler.arguments) {
        arguments.push_back(writer.value(argument));
      }
      return out.emit(add_sink(loop, handler), std::move(arguments));
    }
    writer.when(region.proof->stops, [&] { out.stop(); });
    for (const Check& check : region.proof->checks) {
      writer.when(check.when, [&] { writer.value(check.term); });
    }
    for (size_t i = 0; i < sites_.size(); ++i) {
      if (sites_[i].region != &region || is_fused_[i]) continue;
      writer.under(sites_[i].update->guard, [&] { write_site(i, sinks[i], writer, loop, out); });
    }
  }

  void write_site(size_t index, SinkIndex sink, TermWriter& writer, Loop& loop, Builder& out) {
    const Site& site = sites_[index];
    const Update& update = *site.update;
    const Handler& handler = handlers_[index];
    for (const auto& [key, other] : site.distinct) {
      const Register left = writer.value(key);
      out.branch(out.compare(left, "==", writer.value(other)), [&] { out.stop(); });
    }
    for (const Term* part : handler.never_none) {
      const Register value = writer.value(part);
      out.branch(out.compare(value, "is", out.constant(Value::none())), [&] { out.stop(); });
    }
    for (const Term* part : handler.never_nan) {
      const Register value = writer.value(part);
      out.branch(out.compare(value, "!=", value), [&] { out.stop(); });
    }
    std::vector<Register> arguments;
    for (const Term* argument : handler.arguments) {
      arguments.push_back(writer.value(argument));
    }
    const bool moves_calls =
        update.fold >= Fold::kLast && !site.commutes && !handler.sink.keep_displaced;
    for (size_t i = 0; moves_calls && i < handler.key_slots.size(); ++i) {
      arguments[i] = from_the_front(handler.key_slots[i], arguments[i], loop, out);
    }
    out.emit(sink, arguments);
    for (size_t i = 1; update.action == Action::kSum && i < update.operands.size(); ++i) {
      arguments[handler.sink.keys] = writer.value(update.operands[i]);
      out.emit(sink, arguments);
    }
  }

  // A list's item has two indexes, which must make one group.
  Register from_the_front(const Term* slot, Register index, Loop& loop, Builder& out) const {
    const Term* list = slot->parent();
    if ((terms_.object_kinds(list) & kSequences) == 0) return index;
    int64_t length = terms_.heap()[*list->type.objects.begin()].length;
    for (const uint32_t id : list->type.objects) {
      if (terms_.heap()[id].length != length || terms_.heap()[id].shifts) length = kAnyLength;
    }
    const VariableIndex size =
        loop.add_variable("a list's length", Value::integer(std::max<int64_t>(length, 0)));
    const Register zero = out.constant(Value::integer(0));
    const Register result = out.new_register();
    out.move(result, index);
    out.branch(out.compare(index, "<", zero), [&] {
      out.move(result, out.binary(index, "+", out.load(size)));
      out.branch(out.compare(result, "<", zero), [&] { out.stop(); });
    });
    return result;
  }

  Terms& terms_;
  Regions regions_;
  std::vector<Site> sites_;
  std::vector<std::vector<const Site*>> preludes_;
  std::vector<bool> is_fused_;
  std::vector<Handler> handlers_;  // By site.
};

void note_logged(const Regions& found, Split& split) {
  for (const Region& region : found.regions) {
    if (region.proof) continue;
    if (split.logged.empty()) split.logged_line = region.line();
    split.logged.merge(region.variables);
    for (const VariableIndex variable : region.variables) {
      split.logged_together[variable].merge(region.variables);
    }
    for (const Instruction* statement : region.code.statements) {
      for_each_within(*statement,
                      [&](const Instruction& inner) { split.logs_stop |= inner.op == Op::kStop; });
    }
  }
}

Split try_to_split(const Loop& loop, const Inference& inference, const IndexSet& driver_variables,
                   const IndexSet& merged, IndexSet logged, const IndexSet& unfolded = {}) {
  Terms terms(loop, inference);
  RegionFinder finder(terms, driver_variables, merged);
  while (true) {
    Regions found = finder.find(logged);
    Split split{.loop = loop, .entangled = finder.taint().variables_reached() - driver_variables};
    note_logged(found, split);
    IndexSet conflicted;
    SinkWriter writer(terms, std::move(found), conflicted);
    if (logged.merge(conflicted)) continue;
    writer.write(split);
    join_calls(split.loop, loop.program.sinks.size(), split.logged, unfolded);
    return split;
  }
}

}  // namespace

Split split_logging(const Loop& loop, const Inference& inference, const IndexSet& driver_variables,
                    const IndexSet& logged) {
  return try_to_split(loop, inference, driver_variables, {}, logged);
}

Split split_off(const Loop& loop, const Inference& inference, const IndexSet& driver_variables,
                const IndexSet& unfolded) {
  // Statements that have no fold one by one may have one together: a push, and then a pop.
  Split best = try_to_split(loop, inference, driver_variables, {}, unfolded, unfolded);
  IndexSet merged;
  for (IndexSet untried = best.logged - unfolded; !untried.empty();) {
    const IndexSet more = untried & best.logged_together.at(*untried.begin());
    untried = untried - more;
    Split other =
        try_to_split(loop, inference, driver_variables, merged | more, unfolded, unfolded);
    if (other.logged != best.logged && (other.logged - best.logged).empty() &&
        (other.entangled - best.entangled).empty()) {
      merged.merge(more);
      best = std::move(other);
      untried = untried & best.logged;
    }
  }
  return best;
}

}  // namespace chunkwise::analysis
