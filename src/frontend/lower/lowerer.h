// One attempt at lowering a nest; internal to the front end. Its methods are spread over the
// lower_*.cpp files, by the headings below.
//
// An attempt is optimistic. When it finds that an assumption was wrong it corrects the Assumptions,
// and its work is thrown away for another attempt.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "analysis/infer/inference.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/lower/lower.h"
#include "frontend/lower/operand.h"
#include "frontend/lower/receivers.h"

namespace chunkwise {

struct Assumptions {
  std::set<Place> assigned;           // By the loop. Any other place is taken to keep its value.
  std::set<PyObject*> whole;          // Instances that are not used through their attributes alone.
  std::vector<py::object> to_number;  // Unless they are whole.
  // The classes, and the numbered objects, on which methods and properties are looked up.
  std::map<CallPath, std::pair<std::vector<py::object>, Receivers>> receivers;
  // Classes, with members that some instance in the loop hides by an attribute of its own.
  std::set<std::pair<PyObject*, std::string>> hidden;
  // Names such as `update` that some instance in the loop has as an attribute of its own.
  Names stored_methods;
  std::set<PyObject*> asked;     // Classes whose special methods may run without being inlined.
  std::set<PyObject*> cached;    // Functions that their caches might make give other results.
  std::set<PyObject*> uncopied;  // Containers for which a plain copy will not do (containers.h).
  std::map<PyObject*, py::object> flags;       // By class: all its combinations, by their bits.
  std::map<PyObject*, std::string> not_plain;  // Answers of why_not_plain, which is slow.
  bool raises_own = false;                     // One of the job's exceptions may be really raised.
  // Where the inference knows little, any operand may be any object, and inlining would not end.
  bool dispatches_operators = true;
  Names set_unseen;            // Attributes that are assigned by code that is not inlined.
  bool has_operators = false;  // Some class has a special method.
  bool catches = false;        // Some try statement may be around a function that is not inlined.
  // Calls such as `update(generator)` that turn out to be of the job's own functions.
  std::set<const Node*> own_consumers;
  std::set<Place> closed_over;  // As in LiveLoop.
  // For a method that is looked up late, the kinds of receivers that may lack it.
  std::map<const Node*, analysis::Kinds> lacking;
  std::set<const Node*> keeping_handlers;  // Those that need their exception as an object.
  bool keeps_step = false;       // Some generator may not be run ahead of what takes its items.
  bool keeps_iterators = false;  // Some container changes while an iterator over it waits.
  bool groups_are_iterators = false;  // Some group of groupby is not just looped over once.
  bool iterators_are_real = false;    // Likewise some other iterator of the library's.
  bool closes_groups = false;         // A pass leaves no group of groupby to the driver.
  bool keeps_lazy = false;  // Lazy collections are described as held, and the caller sees to them.
};

// A name that lasts, for a CallPath.
const void* step_of_path(const std::string& name);

inline constexpr const char* kTwinMethods = "a method that was looked up twice";

// A member that no class has, and every numbered object.
inline constexpr const char* kOnlyNumbered = "<itself>";

bool is_generator_of_numbers(py::handle object);  // A seeded random.Random.

bool is_logger(py::handle object);  // One that has only the library's code.

// Whether the job may go on after the nest's last loop has ended before its items did.
bool may_be_left(const Nest& nest, const JobSource& source);

// Whether an instruction can call the special method too, so that it need not be inlined.
bool is_operator(const std::string& method);

class Lowerer {
 public:
  Lowerer(const Nest& nest, const JobSource& source, const RecordClass& records,
          const std::optional<EntrySource>& entries, const RestOfLoop* rest,
          Assumptions& assumptions);

  // None if another attempt is needed. Throws Unsupported.
  std::optional<LiveLoop> run();

 private:
  using Body = Emitter::Body;
  using Captures = std::vector<std::pair<std::string, Operand>>;
  using Caller = std::function<Operand(Arguments)>;
  using Typed = std::function<Operand(const Operand&)>;
  using Usable = std::function<bool(py::handle type)>;

  struct VariableOrigin {
    const Activation* frame = nullptr;  // Set if it is a local of a frame of the nest.

    // The levels of the nest whose code uses it.
    size_t innermost = SIZE_MAX;
    size_t outermost = 0;
  };

  struct Site {
    CallPath path;
    FunctionIndex function = 0;
    Register receiver = kNoRegister;
    std::string member;
  };

  // A try statement whose body is being lowered, with what its handlers are lowered in. Or the body
  // of a stop_on, whose one handler is null.
  struct Attempt {
    std::vector<std::pair<const Node*, std::vector<py::object>>> handlers;  // With their classes.
    uint32_t outer_depth = 0;  // Of kTry instructions: around it,
    uint32_t depth = 0;        // and in its body.
    Jump end;
    Activation* activation = nullptr;
    size_t level = 0;
    std::vector<Activation::Loop> loops;
    std::vector<const Activation*> inlining;
  };

  // An argument of a cached function, with its place in the cache's keys; or, at SIZE_MAX, its
  // result.
  struct CacheKey {
    py::object cache;
    size_t position = 0;
    bool is_lone = false;
    FunctionIndex function = 0;
    Register value = kNoRegister;
  };

  // Code that runs earlier than CPython would run it, as the labels of blocks.
  struct ReadAhead {
    FunctionIndex function = 0;
    Label ahead = 0;
    std::vector<Label> overtaken;
    bool may_be_skipped = false;  // CPython might never run some of it.
  };

  enum class Sight : uint8_t { kSeen, kSeemsUnseen, kUnseen };

  // lowerer.cpp: the nest.
  void lower_turn(size_t level, const Operand& item, Jump leave = kExit);
  void lower_body();
  void lower_rest();
  SourceLine line_of(const Node& node);
  void check_assumptions();
  void check_receivers(ClassFlow& flow);
  void check_questions(ClassFlow& flow);
  bool may_be_out_of_step(size_t last_inner) const;
  bool changes_outer_object(size_t last_inner) const;

  // lower_entries.cpp
  void lower_entry();
  void use_own_entry();

  // lower_facts.cpp: the variables' values and uses.
  void describe_variables();
  void describe_value(VariableIndex index);
  void describe_stand_in(VariableIndex index, py::object object);
  Value with_factories(const Value& value);

  void describe_uses(ClassFlow& flow);
  bool ends_with_expression(VariableIndex index);
  void describe_uses(VariableIndex index, ClassFlow& flow);
  void describe_model_lists();
  Sight sight_of_keys(VariableIndex index) const;

  // lower_guesses.cpp
  void describe_keys(VariableIndex index, Sight sight);
  bool expect_no_other_reader(const Activation& frame, VariableIndex index);

  // lower_names.cpp
  Operand read_name(const std::string& name);
  void write_name(const std::string& name, const Operand& value);
  void delete_name(const std::string& name);
  std::pair<Activation*, Local*> find_local(const std::string& name);
  Local& local_of(Activation& activation, const std::string& name);
  void declare_locals(Activation& activation);
  void assign_local(Activation& activation, const std::string& name, const Operand& value);
  Place outer_place(const Activation& activation, const std::string& name);
  Place first_name_of(const Place& place);
  Operand read_place(const Place& place, const std::string& name,
                     const Activation* frame = nullptr);
  void write_place(const Place& place, const std::string& name, const Operand& value,
                   const Activation* frame = nullptr);
  VariableIndex variable(const Place& place, const std::string& name, const Activation* frame);
  void rely_on_defaults(py::handle defaults);
  Operand read_object(const py::object& object, const std::string& name);
  std::optional<py::object> settled_value(const Operand& operand);
  Register reg(const Operand& operand);
  std::vector<Register> regs(const std::vector<Operand>& operands);
  Value plain_value(py::handle object);

  // lower_statements.cpp
  void statements(Nodes block);
  void statement(const Node& node);
  void assign(const Node& target, const Operand& value);
  std::vector<Operand> unpack(const Operand& value, Nodes targets);
  std::vector<Operand> unpack(const Operand& value, uint32_t count);
  void augmented_assignment(const Node& node);
  void delete_target(const Node& target);
  void import_names(const Node& node);
  void if_statement(const Node& node);
  void when(const Operand& test, const Body& then, const Body& otherwise = {});
  void while_statement(const Node& node);
  void for_statement(const Node& node);
  void loop_body(const Node& node, Activation::Loop exits);

  void return_value(const Node* value);

  // lower_stops.cpp
  void judge_stops(ClassFlow& flow);
  bool only_gathers(const Node& value);
  void leave_to_driver(const Node& value);
  void fail();
  void return_in_driver(const Node& node);
  void raise(std::initializer_list<const Node*> details,
             const std::function<Register()>& exception);
  bool may_keep_iterator() const;

  // lower_try.cpp
  bool in_try(const Node& statement) const;
  bool may_be_caught();
  void within(Attempt attempt, const Body& body);
  void stop_on(const char* error, const Body& body);
  void try_statement(const Node& node);
  void try_except(const Node& node);
  void with_statement(const Node& node, Nodes items);
  void handle(Nodes handlers, Register error);
  std::vector<Operand> classes_caught_by(const Node& handler);
  std::vector<Register> exception_classes(const std::vector<Operand>& types);

  // lower_tables.cpp: small containers of functions or instances, such as a list of rules.
  Operand keywords_in(const Node& node);
  bool names_columns(py::handle container) const;
  bool is_table_of_code(py::handle object, int depth = 0) const;
  std::optional<std::vector<Operand>> unrolled(const Operand& iterable);
  std::optional<Operand> known_item(const Operand& container, const Operand& index);
  std::optional<Operand> known_walk(const std::string& name, Arguments& arguments);
  std::optional<Operand> choice_in(const Operand& table, const Operand& key,
                                   const Operand* otherwise = nullptr);
  std::optional<Operand> choice_of_method(const std::vector<Operand>& given);
  Operand for_each_choice(const Operand& choice, const Typed& use);
  std::optional<Operand> known_view(const Operand& container, const Node& call);

  // lower_timing.cpp: code that runs earlier or later than CPython would run it.
  Operand update_from(const Operand& container, const Operand& generator);
  void run_ahead(const std::function<void(const Emitter::Wrapper&)>& generator);
  bool is_surely_started(const Node& iterator) const;
  Operand waiting(const Operand& iterable);
  void require_method(const Operand& receiver, const Node& method);
  void check_timing(ClassFlow& flow);

  // outputs.cpp
  void write_to(const py::object& method, const Operand& argument);
  Operand call_output(const py::object& output, const py::object& method,
                      const Arguments& arguments);
  void check_outputs();

  // lower_raises.cpp
  bool raise_to_handler(const Node& node);
  bool run_handler(const Attempt& attempt, const Node& handler,
                   const std::function<Operand()>& make);
  Operand make_error(const py::object& type, Arguments arguments);
  Operand part_of_error(const Operand& error, const std::string& name);
  void set_part_of_error(const Operand& error, const std::string& name, const Operand& value);
  Operand message_of(const Operand& error);

  // containers.cpp
  std::optional<Operand> read_copy(const py::object& object, const std::string& name);
  void check_copies();

  // numbering.cpp
  const std::string& why_class_not_plain(py::handle type) const;
  bool may_explode(py::handle instance) const;
  void note_functions_in(const Value& value);
  void find_numberable(ClassFlow& flow);
  void give_numbers();
  bool has_number(py::handle object) const;
  Operand for_each_numbered(const Operand& value, const Typed& use, const Typed& otherwise);
  std::optional<Operand> class_of_numbered(const Operand& value);
  void check_numbers(const analysis::Survey& survey);

  // lower_draws.cpp
  std::optional<Operand> call_of_generator(const py::object& callee, Arguments& arguments);

  // births.cpp
  void note_birth(const Place& attribute);

  // lower_logs.cpp
  bool is_enabled(const py::object& logger, const py::object& level);
  std::optional<Operand> call_of_logging(const py::object& callee, const Arguments& arguments);

  // lower_caches.cpp
  Operand call_cached(const py::object& callee, Arguments arguments);
  void check_caches();

  // lower_settings.cpp
  void read_settings_directly();

  // lower_match.cpp
  void match_statement(const Node& node);
  void pattern(const Node& node, const Operand& subject, const Jump& mismatch, Captures& captures);
  void sequence_pattern(const Node& node, const Operand& subject, const Jump& mismatch,
                        Captures& captures);
  void class_pattern(const Node& node, const Operand& subject, const Jump& mismatch,
                     Captures& captures);
  void alternatives(const Node& node, const Operand& subject, const Jump& mismatch);
  void require(const Operand& test, const Jump& mismatch);

  // lower_expressions.cpp
  Operand expression(const Node& node);
  Operand expression_by_kind(const Node& node);
  void cover(const Node& node, Covered how = Covered::kWhole);
  Operand condition(const Node& node);
  Operand choose(const Operand& test, const std::function<Operand()>& then,
                 const std::function<Operand()>& otherwise);
  Operand short_circuit(Nodes values, bool conjunction, bool as_condition);
  Operand binary(const Node& node);
  std::optional<Operand> percent_as_fstring(const Node& node);
  Operand unary(const Node& node);
  Operand comparisons(const Node& node, const Operand& left, size_t first);
  Operand compare(const std::string& relation, const Operand& left, const Operand& right);
  Operand subscript(const Operand& container, const Operand& index);
  Operand sequence(const Node& node);
  Operand starred_sequence(const Node& node);
  Operand folded_set(const Node& node, const std::vector<Operand>& items);
  Operand list_of(Nodes parts);
  std::vector<std::string> likely_keys(const Operand& mapping) const;
  void require_dict(const Operand& mapping);
  Operand dictionary(const Node& node);
  Operand formatted(const Node& node);
  Operand comprehension(const Node& node);
  Operand closure(const Node& node);
  static const std::string& symbol_of(const std::string& operation);
  Operand emit(Op op, const std::vector<Operand>& arguments, std::string name = {});

  // lower_calls.cpp
  Operand call_expression(const Node& node);
  Operand call(const Operand& callee, Arguments arguments);
  Operand call_live(const py::object& callee, Arguments arguments);

  Operand call_method(const Node& call, const Operand& receiver, Arguments arguments,
                      bool arguments_may_act);
  Operand call_builtin_method(const Operand& receiver, const std::string& name,
                              Arguments arguments);
  Operand emit_call(Op op, const std::string& name, const Arguments& arguments);
  Operand call_helper(const char* model, std::vector<Operand> arguments);
  Operand call_function(const Operand& function, Arguments arguments,
                        std::optional<Jump> on_decline = {});
  Activation& activate(const Operand& function, const std::vector<Operand>& values, size_t first);
  std::vector<Operand> bind(const Operand& function, Arguments arguments);
  Operand default_of(const Operand& function, const std::string& parameter);
  Operand inline_body(Activation& callee, Nodes body);
  void reconsider(const Operand& generator);
  void run_generator(const Operand& generator, std::function<void(const Operand&)> consume);

  const Node* definition(const Operand& function) const;

  // lower_eval.cpp
  struct Namespace {
    std::vector<Operand> parts;                    // A name is in the first that has it.
    std::optional<std::vector<Operand>> builtins;  // If a display gives them.
    bool is_fresh = false;                         // Nothing else holds its dict.
  };
  Namespace namespace_in(const Node& node);
  bool has_name(const Operand& part, const std::string& name) const;
  void require_absent(const Operand& part, const std::string& name);
  Operand look_up(std::span<const Operand> parts, const std::string& name);
  std::vector<Operand> globals_in(const Node& node);
  Operand look_up_in_caller(const std::string& name, bool sees_locals);
  Operand call_eval(const Node& call);

  // lower_stars.cpp
  Arguments arguments_of(const Node& call);
  std::pair<Arguments, std::vector<size_t>> starred_arguments(const Node& call,
                                                              const Operand& callee);
  std::vector<std::string> parameters_left(const Operand& callee, const Arguments& given) const;
  Operand as_keywords(const Operand& mapping, std::vector<std::string> expected);
  Operand listed(const Operand& starred);
  std::optional<std::pair<size_t, size_t>> arity_of(const Operand& callee) const;
  Operand with_arguments(const Node& call, const Operand& callee, const Caller& caller);

  // lower_operators.cpp
  Operand operate(Op op, const std::string& symbol, const Operand& left, const Operand& right);
  Operand operate(const std::string& symbol, const Operand& operand);
  Operand ask_operand(const Operand& method, const Operand& self, const Operand& other,
                      std::optional<bool> if_none);

  // lower_protocols.cpp
  Operand with_method(const Operand& receiver, const std::string& name, const Usable& usable,
                      const std::function<Operand(const Operand&, const Operand&)>& use,
                      const Typed& otherwise);
  Operand checked_as(const Operand& result, const char* type);
  Operand truth(const Operand& value);
  Operand as_text(const Operand& value, const std::string& conversion, const Typed& otherwise);
  std::optional<Operand> call_of_protocol(const std::string& name, Arguments& arguments);
  Operand special_method(const Operand& receiver, const std::string& name,
                         const std::vector<Operand>& rest, const Typed& finish,
                         const Typed& otherwise);
  Operand own_iterator(const Operand& iterable, const Typed& otherwise);
  Operand length(const Operand& container);
  void ask_length(const Operand& iterable);
  Operand membership(const std::string& relation, const Operand& item, const Operand& container);
  Operand get_item(const Operand& container, const Operand& index);
  void set_item(const Operand& container, const Operand& index, const Operand& value);
  Operand enum_member(py::handle member);
  Operand enum_by_value(const py::object& type, const Operand& value);
  Operand enum_attribute(const Operand& member, const std::string& name);
  Operand fields_as_dict(const Operand& object, bool flat);

  // lower_calendars.cpp
  std::optional<Operand> call_of_time(const py::object& callee, const Arguments& arguments);
  Operand time_tuple(const Operand& moment);
  Operand field_of_struct_time(const Operand& parts, const std::string& name);

  // lower_library.cpp
  Operand call_library(const std::string& name, const py::object& callee, Arguments arguments);
  Operand call_dict(const Arguments& arguments);
  std::optional<Operand> call_model(const std::string& name, const py::object& callee,
                                    Arguments arguments);
  void require_iterable(const Operand& value);
  bool check_early(const Model& model, Arguments& arguments);
  bool is_better_inlined(const std::string& name);
  std::optional<Operand> call_with_star(const Operand& callee, const Node& call);
  std::optional<Operand> call_intrinsic(const std::string& name, const Arguments& arguments);
  Operand of_dataclass(Operand object, const Typed& use);

  Operand print(const Arguments& arguments);
  Operand call_adapter(const py::object& callee, Arguments arguments);
  static std::string name_for_people(py::handle callable);
  Operand class_test(const Operand& classes);

  // lower_functions.cpp: functions that are values, or recursive.
  FunctionIndex reserve_function(const py::object& live);
  void define_function(FunctionIndex index, const std::string& name, uint32_t captures,
                       uint32_t parameters,
                       const std::function<Operand(std::vector<Operand>)>& body);
  FunctionIndex function_of(const py::object& callable, const py::object& self_type = {});
  FunctionIndex method_with_defaults(const py::object& method, const py::object& self_type);
  FunctionIndex stopping_function(const std::string& name);
  uint32_t arity_as_value(const py::object& callable) const;
  FunctionIndex function_value(const py::object& callable);
  Register make_closure(const Operand& closure, bool used_at_once);
  Operand key_function(const Node& node);
  Register sort_key(const Operand& key);
  Operand factory(const Operand& callable);

  // lower_objects.cpp
  Operand attribute(const Operand& object, const std::string& name, const Node* site);
  Operand live_attribute(const py::object& object, const std::string& name);
  Operand instance_attribute(const Operand& object, const std::string& name);
  Operand new_attribute(const Operand& object, const std::string& name);
  std::optional<Operand> has_attribute(const Operand& object, const std::string& name);
  void set_shared_attribute(const py::object& owner, const std::string& name, const Operand& value);
  bool is_of_class(const Member& member, const std::string& name) const;
  Operand bind_member(const Member& member, const std::string& name, const Operand& self,
                      const py::object& type);
  void set_attribute(const Operand& object, const std::string& name, const Operand& value,
                     const Node* site);
  Operand dispatch(const Operand& receiver, const std::string& member, const Node* site,
                   const Typed& typed, const Typed& otherwise);
  void check_hidden_members(ClassFlow& flow);
  Operand super_member(const Node& call, const std::string& name);
  Operand construct(const py::object& type, Arguments arguments);
  Operand construct_from_fields(const py::object& type, Arguments arguments);
  Operand replace_fields(const Operand& object, Arguments changes);
  Operand make_object(const py::object& type, std::vector<std::string> names,
                      const std::vector<Operand>& values);
  uint32_t class_index(py::handle type);
  void add_members(uint32_t index);

  const Nest& nest_;
  const JobSource& source_;
  const std::optional<EntrySource>& entries_;
  const RestOfLoop* rest_;
  Assumptions& assumptions_;
  bool outdated_ = false;
  py::object grouping_frame_;  // Of the model whose groups pieces are to close.

  LiveLoop result_;
  Program& program_ = result_.lowered.program;
  std::vector<VariableOrigin> origins_;  // By variable.
  std::vector<std::vector<const void*>>
      mutables_;  // Likewise: the mutable objects that it reaches.
  std::map<std::pair<PyObject*, PyObject*>, FunctionIndex> functions_;
  std::set<Place> settled_;                  // Places whose values were relied on.
  std::set<PyObject*> exploded_;             // Instances whose attributes are variables.
  std::vector<PyObject*> passed_functions_;  // Live ones that are values.
  std::vector<Site> sites_;
  std::vector<Attempt> attempts_;
  std::vector<CacheKey> cache_keys_;
  // The members of classes that were taken to be what any instance gives for their names.
  std::set<std::pair<PyObject*, std::string>> unhidden_;
  std::multiset<std::string> set_attributes_;  // One for each assignment so far.
  Names chosen_prefixes_;                      // Of the methods among which getattr chooses.
  Names called_late_;  // Those that are called, and looked up after arguments that may run code.
  Names draining_methods_;  // Those that were given a generator, and taken for a container's.
  std::vector<ReadAhead> read_aheads_;
  std::vector<std::tuple<FunctionIndex, Register, const Node*>> late_lookups_;
  std::set<std::pair<FunctionIndex, Register>> dropped_iterators_;

  Register entry_key_ = kNoRegister;
  Register entry_now_ = kNoRegister;  // The entry's value, as the turn has set it.
  std::optional<VariableIndex> unused_dict_;

  bool hides_code_ = false;        // Some stop that may be reached is no exit.
  bool exit_reads_state_ = false;  // In a way that the program does not show.
  // What an exit may hand to the code after the loop: a generator or closure, and these registers.
  bool exit_keeps_iterator_ = false;
  std::vector<Register> kept_by_exits_;
  bool exit_gathers_group_ = false;  // Of groupby, as `return list(group)` does.

  bool drops_handlers_ = false;   // Of the job's exceptions, taking it that none is really raised.
  bool lets_errors_out_ = false;  // Of a function, taking it that none of its callers catches.

  bool inlines_iterators_ = false;  // Some that it could have left to the library.
  bool has_twin_methods_ = false;   // In a variable that has been described.
  bool stops_for_first_use_ = false;
  size_t first_printing_level_ = SIZE_MAX;
  // A call that passes more arguments than such a function takes raises, as CPython would not.
  bool defaults_dropped_ = false;
  std::string unusable_;  // Why the result would be wrong, if it would.
  size_t statements_ = 0;
  size_t operators_dispatched_ = 0;

  std::deque<Activation> activations_;
  std::vector<const Activation*> inlining_;
  bool any_dict_is_table_ = false;
  bool walks_result_ = false;  // Of the `__iter__` that is being inlined.
  bool operating_ = false;     // Inside an inlined method of an operator.
  size_t level_ = 0;
  Activation* here_ = nullptr;
  const Node* call_site_ = nullptr;
  Emitter* out_ = nullptr;
  FunctionIndex function_ = 0;
  SourceLine line_;
};

}  // namespace chunkwise
