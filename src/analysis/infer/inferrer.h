// The abstract interpreter behind an Inference. Its instructions are in inference.cpp, and its
// operators and calls in the files infer_*.cpp.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <unordered_map>

#include "analysis/infer/inference.h"
#include "program/operations.h"

namespace chunkwise::analysis {

inline constexpr const char* kUnknownSetOrder =
    "it goes through a set, whose order only one process knows; use sorted() on the set";

// What a pure operation on scalars gives. None for any other.
std::optional<Yield> yield_of(Op op, const Name& name);
// The kinds that adding up or averaging these numbers may give.
Kinds numeric_result(Kinds operands);

class Inferrer {
 public:
  Inferrer(const Loop& loop, Inference& result, AtRefusal at_refusal);

  void run();

 private:
  struct Call {
    std::vector<Abstract> positional;
    std::vector<const Value*> constants;  // By position; null where it is not one.
    std::map<std::string, Abstract> keywords;

    Abstract at(size_t position, const std::string& keyword = "") const;
    const Value* constant(size_t position) const;
    Abstract all() const;
    Call without_first() const;
  };

  // What the registers hold; empty where control does not reach.
  using State = std::optional<std::vector<Abstract>>;

  struct Frame {
    bool called = false;
    std::vector<const Instruction*> definitions;
    std::vector<Abstract> parameters;
    Abstract result;
    Behaviour summary;
  };

  struct Target {
    State leave;
    State next_turn;
  };

  // inference.cpp
  void run_function(FunctionIndex index);
  void run_block(const Block& block, State& state);
  void run_instruction(const Instruction& instruction, const Instruction* previous, State& state);
  void run_if(const Instruction& branch, const Instruction* previous, State& state);
  void narrow_by_class(const Instruction& test, State& then, State& otherwise) const;
  void run_loop(const Instruction& loop, const Abstract& item, State& state);
  void run_try(const Instruction& attempt, State& state);
  void assign(Register result, const Abstract& value, State& state);
  Abstract evaluate(const Instruction& instruction, const Call& call);
  Abstract load(VariableIndex variable);
  Abstract unbox(const Box& box);
  Abstract make(const Instruction& instruction, const Call& call);
  void summarise();

  // infer_packages.cpp
  Abstract evaluate_with_packages(const Instruction& instruction, const Call& call);
  Abstract use_member_of_package(const Instruction& instruction, const Call& call);
  void pass_to_package(const Call& call);

  // infer_operators.cpp
  Abstract unary(const Name& symbol, const Abstract& operand);
  Abstract binary(const Name& symbol, const Call& call, bool in_place);
  Abstract combine(const Name& symbol, const Call& call, uint32_t id, bool in_place);
  Abstract reflected(const Abstract& left, uint32_t id, bool in_place);
  Abstract compare(const Name& relation, const Abstract& left, const Abstract& right);
  Abstract get_item(const Call& call);
  void set_item(const Call& call);
  Abstract get_attribute(const Abstract& owner, const std::string& name);
  void set_attribute(const Abstract& owner, const std::string& name, const Abstract& value);
  Abstract unpack(const Abstract& iterable, uint32_t count);
  bool is_slice(const Abstract& key) const;

  // infer_calls.cpp
  Abstract call_value(const Abstract& callee, const Call& call);
  Abstract instantiate(uint32_t class_index, const Call& call);
  Abstract call_function(FunctionIndex index, std::span<const Abstract> arguments);
  Abstract do_anything(const Abstract& operands);
  Abstract apply_key(const Abstract& function, const Abstract& item);
  using Methods = std::vector<std::pair<std::string_view, FunctionIndex>>;
  // Those that the present instruction may run.
  const Methods& special_methods_asked(uint32_t class_index);
  Abstract run_special_methods(const Abstract& operands);
  // Whether it can get at the object other than through its arguments.
  bool can_see(const Abstract& callable, uint32_t object) const;
  bool has_lasting_effect(FunctionIndex function, const Abstract& reached);
  void render(const Abstract& value);

  // infer_library.cpp
  Abstract call_library(const Name& name, const Call& call);
  Abstract library_result(Yield yields, const Call& call);
  Abstract passed_through(const Call& call, bool picks);

  // infer_containers.cpp
  std::optional<Abstract> construct(const Name& name, const Call& call);
  std::optional<Abstract> reduce(const Name& name, const Call& call);
  std::optional<Abstract> transform(const Name& name, const Call& call);
  std::optional<Abstract> use_sorted_list(const Name& name, const Call& call);

  // infer_methods.cpp
  Abstract call_method(const Name& name, const Call& call);
  std::optional<Abstract> sequence_method(uint32_t id, const Name& name, const Call& call);
  std::optional<Abstract> dict_method(uint32_t id, const Name& name, const Call& call);
  std::optional<Abstract> set_method(uint32_t id, const Name& name, const Call& call);
  void update_dict(uint32_t id, const Call& call);

  // The object that the current instruction makes; `tag` tells several of one kind apart.
  uint32_t fresh(Kind kind, uint32_t tag = 0, uint32_t index = 0);
  Abstract holding(Kind kind, const Abstract& items, uint32_t tag = 0);
  Abstract tuple_of(std::span<const Abstract> items, uint32_t tag = 0);
  Abstract copy_of(uint32_t id);
  Abstract in_order(const Abstract& iterable);
  bool has_known_layout(uint32_t set) const;
  // The set takes the members of `sources`, in their order.
  void take_layout(uint32_t set, const Abstract& sources);
  void walk_sets_that_are_seen();
  void lose_layouts_of_kept_sets();
  void mutate(uint32_t id, bool shifts, bool loses_items);
  void refuse(std::string reason);
  // For a step whose result and effects are all inferred, though no piece can run it.
  void refuse_followed(std::string reason);
  void cannot_raise(bool holds = true) { now_->may_raise = !holds; }

  const Loop& loop_;
  const AtRefusal at_refusal_;
  Inference& result_;
  Heap& heap_;
  std::vector<Frame> frames_;
  std::map<std::tuple<const Instruction*, Kind, uint32_t, uint32_t>, uint32_t> sites_;
  std::unordered_map<const Instruction*, Abstract> constants_;
  std::map<std::pair<const Instruction*, uint32_t>, Methods> methods_asked_;
  std::unordered_map<uint32_t, Target> targets_;

  std::set<const Instruction*> meetings_;  // Where Inference::nans_may_meet.
  bool combines_copies_ = false;
  FunctionIndex function_ = 0;
  const Instruction* instruction_ = nullptr;
  Behaviour* now_ = nullptr;
  State* on_exception_ = nullptr;
};

// Whether `word` is one of the `words`, which spaces separate.
bool is_among(std::string_view word, std::string_view words);

}  // namespace chunkwise::analysis
