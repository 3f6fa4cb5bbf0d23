#include "frontend/lower/lowerer.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/optimisation.h"
#include "base/text.h"
#include "cpython/package_calls.h"
#include "cpython/package_watch.h"
#include "cpython/packages.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/array_changes.h"
#include "frontend/lower/asking.h"
#include "frontend/lower/call_shapes.h"
#include "frontend/lower/twins.h"
#include "frontend/lower/whole_records.h"
#include "frontend/remote/stand_in.h"
#include "frontend/uses/liveness.h"
#include "frontend/uses/queues.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

// Folds order a Decimal and a float outside CPython, and so would miss the exception.
void refuse_trapped_orders(const LoweredLoop& lowered) {
  const py::object traps = library_object("decimal.getcontext")().attr("traps");
  if (!py::bool_(traps[library_object("decimal.FloatOperation")])) return;
  const analysis::Survey survey(lowered);
  const analysis::Inference& inference = survey.inference;
  const auto refuse_both = [&](const analysis::Abstract& compared) {
    constexpr analysis::Kinds kBoth = analysis::kDecimal | analysis::kFloat;
    if ((inference.heap.everything_in(compared).kinds & kBoth) == kBoth)
      throw Unsupported{"a comparison of Decimals with floats, which the context traps"};
  };
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    if (!analysis::orders_operands(*instruction)) continue;
    analysis::Abstract operands;
    for (const analysis::Abstract& argument : behaviour.arguments) {
      operands.merge(argument);
    }
    refuse_both(operands);
  }
  for (VariableIndex index = 0; index < lowered.facts.size(); ++index) {
    if (lowered.facts[index].best_only) refuse_both(inference.variables[index]);
  }
}

// Of all its members, between spaces. An enum's own dir() hides its methods.
std::string names_in(py::handle type) {
  const py::object names = library_object("builtins.type").attr("__dir__")(type);
  return py::str(" ").attr("join")(names).cast<std::string>();
}

// Throws unless some record can get through the body.
void require_progress(const Function& body, bool falls_through) {
  std::string reason;
  for_each_instruction(body.body, [&](const Instruction& instruction) {
    falls_through = falls_through || instruction.op == Op::kReturn;
    if (instruction.op == Op::kStop && reason.empty()) reason = instruction.name;
  });
  if (falls_through) return;
  throw Unsupported{reason.empty() ? "the loop ends at its first record" : reason};
}

bool is_groupby(const Node& loop) {
  return Models::get().holds(loop) && loop.enclosing_scope().word("name") == "grouped";
}

bool has_no_group_yet(py::handle frame, const Node& loop) {
  return is_groupby(loop) && py::len(Place::in_frame(frame, "group")->get()) == 0;
}

// The variables that the loop may change through any of their names. All, if that is not known.
analysis::IndexSet changing_variables(const LoweredLoop& lowered) {
  const analysis::Survey survey(lowered);
  const analysis::Inference& inference = survey.inference;
  const bool is_known = !inference.has_refusals();
  analysis::IndexSet changing = inference.written;
  for (VariableIndex index = 0; index < lowered.facts.size(); ++index) {
    if (!is_known ||
        inference.written.intersects(analysis::IndexSet(lowered.facts[index].shares_with))) {
      changing.insert(index);
    }
  }
  return changing;
}

// Whether the loop may change the held collection that it goes through, or anything in it.
bool changes_source(const LiveLoop& loop, py::handle source) {
  const analysis::Survey survey(loop.lowered);
  return loop.sets_entries || std::ranges::any_of(loop.stand_ins, [&](const auto& entry) {
           return stand_in_behind(entry.second) == StandIn::of(source) &&
                  survey.changes_object_in(entry.first);
         });
}

// A pass frees what the loop lets go of at another time, if at all.
void refuse_finalisers(const Nest& nest, const LiveLoop& loop) {
  const auto check = [](const std::string& name, const py::object& value) {
    if (value && holds_finaliser(value)) {
      throw Unsupported{"`" + name + "` holds an object that runs code when it is freed"};
    }
  };
  for (const NestedLoop& level : nest) {
    for (const std::string& name : level.loop->enclosing_scope().scope->locals) {
      const std::optional<Place> place = Place::in_frame(level.frame, name);
      const py::object value = place ? place->get() : py::object();
      if (value && PyObject_IS_GC(value.ptr()) != 0 && count_bindings(*level.loop, name) > 0)
        check(name, value);
    }
  }
  for (size_t i = 0; i < loop.places.size(); ++i) {
    if (!loop.lowered.facts[i].opaque.empty())
      check(loop.lowered.program.variables[i].name, loop.places[i].get());
  }
}

}  // namespace

const void* step_of_path(const std::string& name) {
  static auto* const names = new Names;
  return &*names->insert(name).first;
}

Lowerer::Lowerer(const Nest& nest, const JobSource& source, const RecordClass& records,
                 const std::optional<EntrySource>& entries, const RestOfLoop* rest,
                 Assumptions& assumptions)
    : nest_(nest), source_(source), entries_(entries), rest_(rest), assumptions_(assumptions) {
  program_.schema = records.schema();
  result_.definitions.records = &records;
  result_.definitions.add_class = [this](py::handle type) { return class_index(type); };
  result_.definitions.add_function = [this](py::handle function) {
    return function_value(py::reinterpret_borrow<py::object>(function));
  };
  const SourcePosition position = position_of(nest, source);
  program_.files.push_back(position.filename);
  result_.lowered.line = line_ = {0, position.line};

  std::set<ColumnIndex> columns(records.eager().begin(), records.eager().end());
  columns.insert(program_.schema.key.begin(), program_.schema.key.end());
  program_.record_columns.assign(columns.begin(), columns.end());

  give_numbers();

  // A pass over a queue runs only the items that are there so far.
  bool more_may_follow = rest == nullptr && is_drain(nest.front().loop->child("iter"));
  for (const auto& [frame, loop, stage] : nest) {
    Activation& activation = activations_.emplace_back();
    activation.function = &loop->enclosing_scope();
    activation.path = {frame.ptr()};
    activation.frame = frame;
    activation.globals = frame.attr("f_globals");
    activation.builtins = frame.attr("f_builtins");
    activation.loop = loop;
    activation.more_may_follow = more_may_follow;
    if (assumptions.closes_groups && !grouping_frame_ && !more_may_follow &&
        has_no_group_yet(frame, *loop) && CW_OPTIMISE("closed_groups")) {
      grouping_frame_ = frame;
    } else {
      more_may_follow = more_may_follow || may_yield_after(*loop);
    }
  }
}

std::optional<LiveLoop> Lowerer::run() {
  if (has_packages()) look_for_patches();
  lower_body();
  if (entries_) use_own_entry();
  if (grouping_frame_) {
    const auto named = [&](const char* name) {
      const auto found = std::ranges::find(result_.places, *Place::in_frame(grouping_frame_, name));
      return static_cast<VariableIndex>(found - result_.places.begin());
    };
    result_.lowered.grouper = {named("group"), named("current")};
  }
  describe_variables();
  check_assumptions();
  if (outdated_) return std::nullopt;
  // Each survey of the loop costs as much as all else, so one serves until the loop changes.
  std::optional<ClassFlow> flow(std::in_place, result_.lowered);
  const SpeltOut spelling =
      spell_out_records(result_.lowered, [&]() -> auto& { return flow->survey(); });
  if (spelling == SpeltOut::kImpossible) give_up_model(kNamedColumns);
  if (spelling == SpeltOut::kChanged) flow.emplace(result_.lowered);
  check_receivers(*flow);
  if (!outdated_) check_caches();
  if (!outdated_) describe_uses(*flow);
  if (!outdated_) check_timing(*flow);
  if (!outdated_) check_copies();
  // Reading one variable fills what it holds, which may be another's stand-in.
  for (const auto& [index, object] : result_.stand_ins) {
    outdated_ |= result_.lowered.facts[index].held && StandIn::of(object) == nullptr;
  }
  if (outdated_) return std::nullopt;
  if (!unusable_.empty()) throw Unsupported{unusable_};
  if (!all_methods_fit(program_, *flow)) throw Unsupported{"a call with the wrong arguments"};
  if ((entries_ || !result_.stand_ins.empty()) && collections_may_need_settings())
    throw Unsupported{"it may meet a package's values under changed settings"};
  refuse_finalisers(nest_, result_);
  total_arrays_as_lists(result_);
  change_copies(result_.lowered);
  refuse_trapped_orders(result_.lowered);
  check_outputs();
  if (assumptions_.to_number.empty()) find_numberable(*flow);

  if (rest_ == nullptr) read_settings_directly();
  if (rest_ != nullptr || assumptions_.keeps_lazy) use_plain_twins(result_);  // Not for guards.
  for (size_t i = 0; rest_ != nullptr && i < mutables_.size(); ++i) {
    std::ranges::copy(mutables_[i], std::back_inserter(result_.mutables));
  }
  result_.closed_over = assumptions_.closed_over;
  result_.settled.assign(settled_.begin(), settled_.end());
  for (size_t level = 0; level < nest_.size(); ++level) {
    const bool keys_early = level + 2 == nest_.size() && takes_sort_keys_early(nest_);
    if ((nest_[level].out_of_step != nullptr || keys_early) && !may_be_out_of_step(level))
      result_.must_keep_step = level;
    if (nest_[level].out_of_step != nullptr && changes_outer_object(level))
      result_.must_finish.insert(level);
  }
  const auto refuse = [](py::handle object) -> uint32_t {
    throw NotPlainData(name_for_people(object));
  };
  result_.definitions.add_class = refuse;
  result_.definitions.add_function = refuse;
  return std::move(result_);
}

void Lowerer::lower_body() {
  program_.functions.emplace_back();
  result_.definitions.functions.emplace_back();
  Emitter emitter("body", line_);
  const Scoped output(out_, &emitter);
  rest_ != nullptr ? lower_rest()
  : entries_       ? lower_entry()
                   : lower_turn(0, {.form = Form::kRecord});
  const bool falls_through = emitter.reachable();
  program_.functions[0] = emitter.finish(0, 0);
  if (!outdated_ && !stops_for_first_use_) require_progress(program_.functions[0], falls_through);
}

void Lowerer::lower_rest() {
  const Node& loop = *nest_.front().loop;
  const Scoped current(here_, &activations_.front());
  const Scoped line(line_, line_of(loop));
  if (!rest_->items) return while_statement(loop);
  // CPython is told that the items have ended, which an else clause or a kept iterator would show.
  const bool may_leave = rest_->drains && loop.list("orelse").empty();
  const Label whole = out_->new_label();
  const auto turn = [&](const Operand& item) {
    lower_turn(0, item, may_leave ? out_->exit(Op::kLeave, whole) : kExit);
  };
  out_->block(whole, [&] {
    if (rest_->drains) return run_generator(expression(loop.at("iter")), turn);
    const Node& named = loop.at("iter");
    const StandIn* const held = StandIn::of(rest_->items);
    Operand items =
        read_object(rest_->items, held != nullptr ? held->name() : std::string(last_name(named)));
    if (rest_->part != EntryPart::kKeys) {
      items = emit(Op::kCallMethod, {items}, rest_->part == EntryPart::kItems ? "items" : "values");
    }
    out_->for_each(out_->new_label(), reg(items), [&](Register item) { turn(Operand::in(item)); });
  });
}

// One turn of the loop at `level`, with the turns of the outer loops wherever it yields.
void Lowerer::lower_turn(size_t level, const Operand& item, Jump leave) {
  Activation& activation = activations_[level];
  const Scoped current(here_, &activation);
  const Scoped depth(level_, level);
  const Scoped line(line_, line_of(*activation.loop));
  activation.on_return = {};
  if (level + 1 < nest_.size()) {
    activation.on_yield = [this, level](const Operand& value) { lower_turn(level + 1, value); };
  }
  const Label turn = out_->new_label();
  const Jump again = level == 0 && rest_ == nullptr && !(entries_ && entries_->write_back)
                         ? out_->exit(Op::kReturn)
                         : out_->exit(Op::kLeave, turn);
  out_->block(turn, [&] {
    assign(activation.loop->at("target"), item);
    loop_body(*activation.loop, {.leave = leave, .again = again});
  });
}

SourceLine Lowerer::line_of(const Node& node) {
  if (Models::get().holds(node)) return line_;
  std::vector<std::string>& files = program_.files;
  const auto file =
      static_cast<uint32_t>(std::ranges::find(files, node.filename()) - files.begin());
  if (file == files.size()) files.push_back(node.filename());
  return {file, node.line};
}

void Lowerer::check_assumptions() {
  outdated_ = outdated_ || (lets_errors_out_ && assumptions_.catches) ||
              (drops_handlers_ && assumptions_.raises_own);
  for (const std::string& prefix : chosen_prefixes_) {
    const auto next = set_attributes_.lower_bound(prefix);
    if (next != set_attributes_.end() && next->starts_with(prefix))
      unusable_ = "the loop assigns " + *next + ", which getattr may look for";
  }
  for (const Place& place : settled_) {
    outdated_ = outdated_ || assumptions_.assigned.contains(place);
  }
  for (const std::vector<const void*>& reached : mutables_) {
    for (const void* object : reached) {
      const auto found = exploded_.find(static_cast<PyObject*>(const_cast<void*>(object)));
      if (found != exploded_.end()) assumptions_.whole.insert(*found);
    }
  }
  for (PyObject* object : exploded_) {
    outdated_ = outdated_ || assumptions_.whole.contains(object);
  }
}

void Lowerer::check_receivers(ClassFlow& flow) {
  if (program_.classes.empty()) return;
  decltype(assumptions_.receivers) found;
  std::map<FunctionIndex, std::vector<analysis::Abstract>> registers;
  // As all is that an unknown step has reached, such as a call that is not inlined yet.
  const auto may_be_anything = [&](const Site& site) {
    if (!registers.contains(site.function))
      registers[site.function] = flow.survey().registers_of(site.function);
    return (registers[site.function].at(site.receiver).kinds & analysis::kScalars) ==
           analysis::kScalars;
  };
  std::set<CallPath> unknown;
  for (const Site& site : sites_) {
    if (is_operator(site.member) && may_be_anything(site)) unknown.insert(site.path);
    // A guess would put a test of the class before every operator.
    auto [classes, rest] = (is_special(site.member) && site.member != "__dataclass_fields__") ||
                                   site.member == kOnlyNumbered
                               ? flow.inferred(site.function, site.receiver)
                               : flow.of(site.function, site.receiver);
    auto& [types, others] = found[site.path];
    const bool assigns = site.member.ends_with('=');
    const std::string name = site.member.substr(0, site.member.find('='));
    for (const uint32_t index : classes) {
      const py::object& type = result_.definitions.classes[index];
      const bool is_class = PyType_Check(type.ptr());
      // A guess would use the variables of objects that never get here.
      if (!is_class && !flow.inferred(site.function, site.receiver).first.contains(index)) continue;
      const auto member = find_member(is_class ? type : py::type::of(type), name);
      // A rebuilt class has no slots, so it would take the assignment.
      const bool matters = is_class && ((member && is_of_class(*member, name)) ||
                                        (assigns && !takes_attribute(type, name) &&
                                         kind_of_class(type) != ClassKind::kNamedTuple));
      const bool is_asked =
          is_class ? name != kOnlyNumbered && (matters || has_member_attribute(type, name) ||
                                               names_enum_member(type, name))
                   : !is_special(name) || among(name, {"__name__", "__qualname__", "__class__"}) ||
                         name == kOnlyNumbered ||
                         (member && (is_job_class(member->owner) || name == "__call__"));
      if (!is_asked) {
        rest.other = true;
      } else if (std::ranges::none_of(types,
                                      [&](const py::object& each) { return each.is(type); })) {
        types.push_back(type);
      }
    }
    others = {others.none || rest.none, others.other || rest.other};
  }
  std::erase_if(found, [&](const auto& entry) {
    return entry.second.first.empty() || unknown.contains(entry.first);
  });
  const auto address = [](const py::object& type) { return type.ptr(); };
  const auto same = [&](const auto& left, const auto& right) {
    return left.first == right.first && left.second.second == right.second.second &&
           std::ranges::is_permutation(left.second.first, right.second.first, {}, address, address);
  };
  outdated_ = !std::ranges::equal(found, assumptions_.receivers, same);
  assumptions_.receivers = std::move(found);
  if (!outdated_) check_hidden_members(flow);
  if (!outdated_) check_questions(flow);
  if (!outdated_) check_numbers(flow.survey());
}

void Lowerer::check_questions(ClassFlow& flow) {
  std::set<std::pair<uint32_t, std::string_view>> questions;
  for_each_question(flow.survey(), [&](uint32_t type, std::string_view methods) {
    questions.emplace(type, methods);
  });
  for (const auto& [index, methods] : questions) {
    const py::object& type = result_.definitions.classes[index];
    if (has_number(type) || !is_job_class(type) || assumptions_.asked.contains(type.ptr()))
      continue;
    const std::vector<std::string> names =
        absl::StrSplit(methods.empty() ? names_in(type) : std::string(methods), ' ');
    const auto is_own = [&](const std::string& name) {
      const auto member = is_hook(name) ? find_member(type, name) : std::nullopt;
      return member && definition(Operand::live(member->value)) != nullptr;
    };
    if (std::ranges::none_of(names, is_own)) continue;
    assumptions_.asked.insert(type.ptr());
    outdated_ = true;
  }
}

// The inner loops must keep to themselves what they change, and use nothing that the outer change.
bool Lowerer::may_be_out_of_step(size_t last_inner) const {
  std::optional<analysis::IndexSet> changing;
  const auto changes = [&](VariableIndex index) {
    if (!changing) changing = changing_variables(result_.lowered);
    return changing->contains(index);
  };
  // Through such an object the outer loops may run code that was not lowered, and change anything.
  const bool is_open = std::ranges::any_of(
      result_.lowered.facts, [](const VariableFacts& facts) { return !facts.opaque.empty(); });
  if (is_open && source_.assigns_outer_names()) return false;
  if (source_.names_decimal_context() && analysis::Survey(result_.lowered).inference.has_refusals())
    return false;
  if (is_groupby(*nest_[last_inner].loop) && may_keep_iterator()) return false;
  for (VariableIndex index = 0; index < origins_.size(); ++index) {
    const VariableOrigin& origin = origins_[index];
    const VariableFacts& facts = result_.lowered.facts[index];
    if (origin.innermost > last_inner) continue;
    const Place& place = result_.places[index];
    const bool is_private = place.is_slot() && !facts.elements_escape;
    if (is_open && (place.owner() || (!mutables_[index].empty() && !is_private))) return false;
    const bool assigned = assumptions_.assigned.contains(place);
    const bool shared = origin.outermost > last_inner || !facts.shares_with.empty();
    if ((shared && (assigned || (!mutables_[index].empty() && changes(index)))) ||
        (assigned && !place.is_slot()) || !facts.opaque.empty()) {
      return false;
    }
  }
  return first_printing_level_ > last_inner && !hides_code_ &&
         !(entries_ && changes_source(result_, entries_->owner));
}

// Whether the inner loops change an object that other code can reach.
bool Lowerer::changes_outer_object(size_t last_inner) const {
  const std::optional<Place> group = Place::in_frame(nest_[last_inner].frame, "group");
  const std::optional<Place> label = Place::in_frame(nest_[last_inner].frame, "current");
  return std::ranges::any_of(changing_variables(result_.lowered), [&](VariableIndex index) {
    if (index >= origins_.size() || origins_[index].innermost > last_inner) return false;
    const Place& place = result_.places[index];
    return place != group && place != label &&
           (!place.is_slot() || result_.lowered.facts[index].elements_escape);
  });
}

}  // namespace chunkwise
