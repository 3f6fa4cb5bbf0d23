// Follows values from where they are made to all their uses; internal to flow.h.
#pragma once

#include <functional>
#include <optional>

#include "frontend/uses/flow.h"

namespace chunkwise {

// The receiver, if the node is a call of this method.
const Node* receiver_of(const Node& call, std::string_view method);

// The call, if the value is one of its arguments.
const Node* call_given(const Node& value);

// Of a name, or of an attribute after a dot; else empty.
std::string spelling_of(const Node& node);

class Tracer {
 public:
  explicit Tracer(const CollectionFlow& job) : job_(job) {}

  // If it makes a collection.
  void start_at(const Node& node);
  // What may be done with the collection that the variable has.
  Uses uses_of(const SourceVariable& variable);

  Trace trace;

 private:
  // The value is a new, real collection: it needs no hook, but its variable may get a stand-in.
  static constexpr Marks kFresh = 8;

  struct Shape {
    Marks marks = 0;
    Path path;  // Empty for the collection itself.

    bool is_fresh() const { return marks == kFresh; }
    Shape inside() const { return {marks, {path.begin(), path.end() - 1}}; }
    Shape within(Part part) const;
  };

  // Where a call has a value.
  struct Argument {
    const Node& call;
    size_t position = 0;
    std::string keyword;
    Shape shape;
  };

  // Those that return a bool say whether the use can do without the real collection.

  // Through names: tracer.cpp.
  void reach(const Node& value, const Shape& shape);
  void mark(const SourceVariable& variable, const Shape& shape);
  // `followed` gets the job's functions and classes into which it was followed as an argument.
  bool follow(const Node& value, const Shape& shape, std::set<Callee>& followed);
  bool bind(const Node& target, const Shape& shape);
  bool bind(const SourceVariable& variable, const Shape& shape);
  bool note(Use use);

  // Through calls and small containers: tracer_calls.cpp.
  std::optional<Argument> argument_of(const Node& value, const Shape& shape) const;
  bool follow_argument(const Argument& argument, std::set<Callee>& followed);
  bool follow_to_parameter(const Argument& argument, const Callee& function);
  bool follow_to_field(const Argument& argument, const Node& type);
  bool follow_result(const Node& value, const Shape& shape);
  bool follow_into_display(const Node& value, const Shape& shape);
  bool follow_into_comprehension(const Node& value, const Shape& shape);
  bool follow_into_store(const Node& statement, const Shape& shape);
  bool is_worth_lodging(const Node& value, const Shape& shape,
                        const std::function<bool(Tracer&, const Shape&)>& go_on) const;
  bool lodge(const Node& value, const Node& container, const Shape& shape);
  bool follow_container(const Node& value, const Shape& shape);
  bool follow_container_method(const Node& attribute, const Shape& shape);
  bool bind_turns(const Node& items, const Shape& container);
  bool take_out(const Node& part, const Shape& container);

  // What a stand-in serves itself: tracer_served.cpp.
  bool is_served(const Node& value, Marks marks);
  void follow_item(const Node& subscript, Marks marks);
  bool follow_update(const Node& update);
  bool follow_update_call(const Node& call);
  bool follow_comparison(const Node& value);
  bool follow_method(const Node& attribute, Marks marks);
  void follow_groups(const Node& view, bool with_keys, Marks marks);
  bool follow_each(const Node& items, const Shape& item);
  bool follow_starred(const Node& call);
  bool follow_into_unknown(const Node& call);
  bool follow_into_library(const Node& call, Marks marks);
  bool follow_into_builtin(const Node& value);
  void reach_element(const Node& element, Marks marks);
  void note_rank(Use use);

  const CollectionFlow& job_;
  std::set<std::pair<const Node*, Path>> fresh_;
  UseSet uses_;
  bool is_proved_ = true;           // It has not met an attribute, a container or a call.
  bool ranks_only_values_ = false;  // Of a dict of groups, which may itself be sorted for its keys.
  bool is_in_value_ = false;
  // If set, it follows the elements, whose uses say nothing of their container's.
  Tracer* of_elements_ = nullptr;
  // If set, it only finds out whether a stand-in would ever be taken out of a container.
  std::optional<bool> has_taken_out_;
};

// Whether a call of this name gives a collection which its hook may leave in the cluster.
bool collects(std::string_view name);

}  // namespace chunkwise
