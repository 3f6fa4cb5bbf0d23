#include "frontend/uses/proof.h"

#include <algorithm>

#include "base/text.h"
#include "cpython/convert.h"
#include "frontend/hooks/table_object.h"
#include "frontend/scoped.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/known_names.h"
#include "frontend/uses/liveness.h"
#include "frontend/uses/operators.h"
#include "frontend/uses/premises.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr int64_t kMostLeaders = 1'000'000;
constexpr int kDeepestCall = 5;

// What an expression gives.
struct Thing {
  enum class Part : uint8_t { kDict, kValues, kItems, kListOfItems, kItem, kValue };
  // Of a dict's entries: all, all with the greatest values first, or only leaders.
  enum class Which : uint8_t { kAll, kRanked, kLeaders };

  auto operator<=>(const Thing&) const = default;

  Part part = Part::kValue;  // A set or a list is taken for a value.
  OrderHolder holder = OrderHolder::kUnknown;
  Which which = Which::kAll;
};
using enum Thing::Part;
using enum Thing::Which;

bool is_number(const Node& node, int number) {
  return node.kind == Syntax::kConstant && PyLong_CheckExact(node.constant.ptr()) &&
         node.constant.equal(py::int_(number));
}

const Node* keyword_of(const Node& call, std::string_view name) {
  const Nodes all = call.list("keywords");
  const auto found = std::ranges::find(all, name, [](auto* each) { return each->word("arg"); });
  return found != all.end() ? (*found)->child("value") : nullptr;
}

bool has_only_keywords(const Node& call, std::initializer_list<std::string_view> names) {
  return std::ranges::all_of(call.list("keywords"),
                             [&](const Node* each) { return among(each->word("arg"), names); });
}

// Whether the statement is `name.sort()`, perhaps reversed.
bool sorts(const Node& statement, std::string_view name) {
  const Node* const call = statement.kind == Syntax::kExpr ? statement.child("value") : nullptr;
  const Node* const method = call != nullptr ? call->child("func") : nullptr;
  return method != nullptr && method->word("attr") == "sort" && method->at("value").is_name(name) &&
         has_only_keywords(*call, {"reverse"}) &&
         std::ranges::none_of(call->list("keywords"), [&](auto* k) { return mentions(*k, name); });
}

// Whether it is the `d.get` of `max(d, key=d.get)`.
bool ranks_own_keys(const Node& getter) {
  const Node& call = *getter.parent->parent;
  return getter.word("attr") == Operation::kGet && getter.parent->word("arg") == "key" &&
         call.kind == Syntax::kCall && !call.list("args").empty() &&
         getter.at("value").kind == Syntax::kName &&
         call.list("args").back()->is_name(getter.at("value").word("id"));
}

const Node& without_minus(const Node& node) {
  return node.kind == Syntax::kUnaryOp && node.word("op") == "USub" ? node.at("operand") : node;
}

class Proof {
 public:
  Proof(const Subject& subject, const JobSource& source) : subject_(subject), source_(source) {}

  Seen after(const Node& loop, const std::string& name, const KnownNames& names) {
    const Call call{names};
    const Scoped running(call_, &call);
    const Node& function = names.function();
    // The loop itself may run again.
    for (const Node* outer = loop.parent; outer != &function; outer = outer->parent) {
      values_ |= outer->is_loop();
    }
    entries_ = loop.parent != &function || function.kind != Syntax::kFunctionDef ||
               !loop.list("orelse").empty();
    const bool may_be_sorted = loop.parent->scope && subject_.holder == OrderHolder::kFlat;
    for (const Node* statement : function.list("body")) {
      if (may_be_sorted && statement->id > loop.id && sorts(*statement, name)) break;
      for_each_use_after(*statement, loop, name, [&](const Node& use) { see(use, whole()); });
    }
    return answer();
  }

  Seen of_result(const KnownNames& names) {
    const Call call{names};
    const Scoped running(call_, &call);
    see(names.running(), whole());
    return answer();
  }

 private:
  struct Call {
    KnownNames names;
    const Call* caller = nullptr;  // Null for a frame that is running.
    const Node* site = nullptr;
    int depth = 0;
    mutable std::set<std::tuple<const Node*, std::string, Thing>> locals;  // Those followed.
  };

  Thing whole() const {
    return {subject_.object && PyDict_Check(subject_.object.ptr()) ? kDict : kValue,
            subject_.holder};
  }

  static Thing value_in(const Thing& dict) {
    const bool is_flat = dict.holder == OrderHolder::kDictOfFlat;
    return {kValue, is_flat ? OrderHolder::kFlat : OrderHolder::kUnknown};
  }

  Seen answer() const {
    const bool is_dict = whole().part == kDict;
    const Seen seen =
        is_dict ? Seen{order_, values_, entries_ ? Leaders() : leaders_} : Seen{.order = order_};
    const bool drops_work = !seen.order || !seen.values || seen.leaders.count > 0;
    return drops_work && assume_premises() ? seen : Seen();
  }

  bool assume_premises() const {
    if (current_run().banned.contains(kProofs)) return false;
    // Only a Counter's class, or the job's own, can be changed.
    const py::handle type = subject_.object ? py::type::handle_of(subject_.object) : py::handle();
    if (type && PyType_HasFeature(Py_TYPE(subject_.object.ptr()), Py_TPFLAGS_HEAPTYPE)) {
      if (!assume_same_methods(type)) return false;
      assume_same_function(py::getattr(type, "most_common", py::none()));
      // That method calls what these have.
      for (const char* name : {"collections", "heapq"}) {
        assume_same_names(PyDict_GetItemString(PyImport_GetModuleDict(), name));
      }
    }
    std::ranges::for_each(functions_, assume_same_function);
    std::ranges::for_each(modules_, assume_same_names);
    if (trusts_spelling_) assume_spelt_operators();
    return true;
  }

  std::string function_of(const Node& call) {
    if (call.at("func").kind == Syntax::kAttribute)
      modules_.push_back(call_->names.value_of(call.at("func").at("value")));
    functions_.push_back(call_->names.value_of(call.at("func")));
    return call_->names.library_name_of(call.at("func"));
  }

  // Code that is not followed gets it.
  void give_away(const Thing& thing) {
    order_ = values_ = true;
    see_keys(thing);
  }

  void see_keys(const Thing& thing) {
    if (thing.part == kValue) return;
    entries_ |= thing.which != kLeaders;
    order_ |= thing.holder == OrderHolder::kUnknown;
  }

  // The job's own special methods may look at anything in their operands.
  void measure(const Thing& thing) {
    if (thing.holder != OrderHolder::kUnknown) return;
    order_ |= source_.has_word("__len__") || source_.has_word("__bool__");
    trusts_spelling_ |= thing.part == kValue;
  }

  void see(const Node& use, const Thing& thing) {
    const Node& user = *use.parent;
    if (use.word("ctx") == "Store") {
      if (user.kind == Syntax::kAugAssign) give_away(thing);
    } else if (use.role == "test" || (user.kind == Syntax::kUnaryOp && user.word("op") == "Not")) {
      measure(thing);
    } else if (use.role == "iter") {
      see_turns((user.scope ? user.at("body") : user).child("target"), thing);
    } else if (user.kind == Syntax::kAssign && use.role == "value") {
      std::ranges::for_each(user.list("targets"), [&](auto* target) { bind(*target, thing); });
    } else if (user.kind == Syntax::kReturn) {
      see_returned(user, thing);
    } else if (user.kind == Syntax::kCompare && &use == user.list("comparators").back() &&
               user.words("ops").back().ends_with("In") &&
               (thing.part == kDict || thing.part == kValue)) {
      see_keys(thing);
      values_ |= thing.part == kValue;
      order_ |= thing.holder == OrderHolder::kUnknown;
    } else if (user.kind == Syntax::kSubscript && use.role == "value") {
      see_part(user, thing);
    } else if (user.kind == Syntax::kBinOp) {
      see_operand(use, thing);
    } else if (user.kind == Syntax::kAttribute && thing.part == kDict) {
      see_method(user, thing);
    } else if (user.type == "keyword" ? user.parent->kind == Syntax::kCall
                                      : user.kind == Syntax::kCall && use.role == "args") {
      see_argument(use, thing);
    } else {
      give_away(thing);
    }
  }

  void bind(const Node& target, const Thing& thing) {
    const Nodes parts = target.list("elts");
    if (thing.part == kItem && parts.size() == 2 && !has_star(parts)) {
      see_keys(thing);
      return bind(*parts[1], value_in(thing));
    }
    const Node* const owner = target.kind == Syntax::kName
                                  ? owner_of(target.word("id"), target.enclosing_scope())
                                  : nullptr;
    const bool is_local = owner == &target.enclosing_scope() && owner->kind != Syntax::kClassDef;
    is_local ? see_local(*owner, target.word("id"), thing) : give_away(thing);
  }

  void see_local(const Node& owner, const std::string& name, const Thing& thing) {
    if (!call_->locals.emplace(&owner, name, thing).second) return;
    if (owner.scope->introspects || call_->names.function().scope->introspects) give_away(thing);
    walk(owner, [&](const Node& node) {
      if (node.is_name(name) && owner_of(name, node.enclosing_scope()) == &owner) see(node, thing);
      return true;
    });
  }

  void see_turns(const Node* target, const Thing& thing) {
    if (thing.part == kValue || thing.part == kItem || target == nullptr) return give_away(thing);
    see_keys(thing);
    if (thing.part == kDict) return;
    bind(*target,
         thing.part == kValues ? value_in(thing) : Thing{kItem, thing.holder, thing.which});
  }

  void see_returned(const Node& statement, const Thing& thing) {
    const Node& function = statement.enclosing_scope();
    if (&function != &call_->names.function() || function.scope->generator ||
        function.kind != Syntax::kFunctionDef || call_->depth == kDeepestCall) {
      return give_away(thing);
    }
    if (const Node* const site = call_->site) {
      const Scoped back(call_, call_->caller);
      return see(*site, thing);
    }
    const std::optional<KnownNames> caller = call_->names.caller();
    if (!caller) return give_away(thing);
    const Call call{.names = *caller, .depth = call_->depth + 1};
    const Scoped out(call_, &call);
    see(caller->running(), thing);
  }

  void see_part(const Node& subscript, const Thing& thing) {
    const Node& index = subscript.at("slice");
    const bool is_read = subscript.word("ctx") == "Load";
    if (thing.part == kDict) {
      see_keys(thing);
      values_ |= !is_read;
      see(subscript, value_in(thing));
    } else if (is_read && thing.part == kListOfItems && index.kind == Syntax::kSlice) {
      const bool leads = thing.which == kRanked && index.fields.size() == 1 &&
                         index.child("upper") != nullptr && takes_leaders(index.child("upper"));
      if (!leads) see_keys(thing);
      see(subscript, {kListOfItems, thing.holder, kLeaders});
    } else if (is_read && thing.part == kItem && (is_number(index, 0) || is_number(index, 1))) {
      see_keys(thing);
      if (is_number(index, 1)) see(subscript, value_in(thing));
    } else if (is_read && thing.holder == OrderHolder::kFlat && is_number(index, 0)) {
      values_ = true;  // A heap's least.
    } else {
      give_away(thing);
    }
  }

  void see_operand(const Node& use, const Thing& thing) {
    const Node& operation = *use.parent;
    if (!among(operation.word("op"), {"Add", "Sub", "BitAnd", "BitOr", "BitXor"}) ||
        may_be_overloaded(operation, source_)) {
      return give_away(thing);
    }
    values_ = entries_ = trusts_spelling_ = true;
    // The order of `d.keys() - use` and of `set(d) - use` is that of the left operand alone.
    const Node& left = operation.at("left");
    const bool is_taken_from_set = use.role == "right" && operation.word("op") == "Sub" &&
                                   left.kind == Syntax::kCall &&
                                   (left.at("func").kind == Syntax::kAttribute
                                        ? left.at("func").word("attr") == Operation::kKeys
                                        : function_of(left) == Operation::kSet);
    if (!is_taken_from_set || thing.holder != OrderHolder::kFlat) see(operation, {});
  }

  void see_method(const Node& method, const Thing& dict) {
    const std::string& name = method.word("attr");
    const Node& call = *method.parent;
    if (method.role != "func") {
      // What the library's function then sees is noted for its other argument.
      const bool is_key = ranks_own_keys(method) && !function_of(*call.parent).empty();
      return give_away({dict.part, dict.holder, is_key ? kLeaders : kAll});
    }
    if (name == Operation::kItems || name == Operation::kValues)
      return see(call, {name == Operation::kItems ? kItems : kValues, dict.holder});
    if (name == Operation::kMostCommon && call.list("args").size() == 1 &&
        call.list("keywords").empty() && has_plain_most_common() &&
        takes_leaders(call.child("args"))) {
      return give_away({kListOfItems, dict.holder, kLeaders});
    }
    if (name != Operation::kKeys && name != Operation::kGet) return give_away(dict);
    see_keys(dict);
    if (name == Operation::kGet)
      see(call, call.list("args").size() == 1 ? value_in(dict) : Thing());
  }

  void see_argument(const Node& use, const Thing& thing) {
    const Node& call = use.parent->type == "keyword" ? *use.parent->parent : *use.parent;
    const std::optional<KnownNames> callee =
        call_->depth < kDeepestCall ? call_->names.callee_of(call) : std::nullopt;
    if (callee && !callee->parameter_for(use).empty()) {
      functions_.push_back(call_->names.value_of(call.at("func")));
      const Call inner{*callee, call_, &call, call_->depth + 1};
      const Scoped inside(call_, &inner);
      return see_local(callee->function(), callee->parameter_for(use), thing);
    }
    const Nodes given = call.list("args");
    const bool is_last = use.role == "args" && &use == given.back() && !has_star(given);
    const std::string function = is_last ? function_of(call) : "";
    const bool takes_some =
        function == Operation::kHeapqNlargest || function == Operation::kHeapqNsmallest;
    if (function == Operation::kLen || function == Operation::kBool) {
      measure(thing);
      entries_ |= function == Operation::kLen && thing.part != kValue && thing.which != kLeaders;
    } else if (function == Operation::kMap && thing.part == kValues && given.size() == 2 &&
               call_->names.library_name_of(*given[0]) == Operation::kLen) {
      see_keys(thing);
      measure(value_in(thing));
    } else if (given.size() == (takes_some ? 2 : 1) &&
               has_only_keywords(call, {"key", "reverse"}) &&
               (takes_some || among(function, {"builtins.sorted", "builtins.list", "builtins.min",
                                               "builtins.max", "heapq.heappop"}))) {
      see_selection(call, function, thing);
    } else {
      give_away(thing);
    }
  }

  void see_selection(const Node& call, const std::string& function, const Thing& thing) {
    const Node* const key = keyword_of(call, "key");
    if (thing.part == kValue) {
      values_ = true;
      order_ |= key != nullptr || function == Operation::kList ||
                thing.holder != OrderHolder::kFlat || !subject_.is_sortable;
      return;
    }
    if (thing.part == kValues || thing.part == kItem || function == "heapq.heappop")
      return give_away(thing);
    const bool takes_one = function == Operation::kMin || function == Operation::kMax;
    Thing result{takes_one ? kItem : kListOfItems, thing.holder, kLeaders};
    if (thing.part == kListOfItems || key == nullptr || !ranks(call, function, *key, thing)) {
      see_keys(thing);
    } else if (function == Operation::kSorted) {
      result.which = kRanked;
    } else if (!takes_leaders(takes_one ? nullptr : call.child("args"))) {
      see_keys(thing);
    }
    order_ |= thing.holder == OrderHolder::kUnknown;
    if (thing.part == kDict) {
      // Only the keys go on. What is noted of their values is noted of `d.get` too.
      if (result.which == kRanked) see(call, result);
      return;
    }
    // Keys differ, so without a function their values are never compared.
    const Signature signature =
        key != nullptr && key->kind == Syntax::kLambda ? signature_of(*key) : Signature();
    if (signature.positional > 0) {
      see_local(*key, signature.names[0], {kItem, thing.holder, kLeaders});
    } else if (key != nullptr) {
      give_away({kItem, thing.holder, kLeaders});
    }
    see(call, result);
  }

  // Whether the call prefers the entries with the greatest values, and then perhaps goes by keys.
  bool ranks(const Node& call, const std::string& function, const Node& key, const Thing& thing) {
    const Node* const reverse = keyword_of(call, "reverse");
    if (reverse != nullptr && reverse->constant.ptr() != Py_True) return false;
    const bool greatest =
        reverse != nullptr || function == Operation::kHeapqNlargest || function == Operation::kMax;
    if (thing.part == kDict)
      return key.kind == Syntax::kAttribute && ranks_own_keys(key) && greatest;
    if (key.kind == Syntax::kCall) {
      return function_of(key) == Operation::kOperatorItemgetter && key.list("args").size() == 1 &&
             is_number(key.at("args"), 1) && greatest;
    }
    if (key.kind != Syntax::kLambda || signature_of(key).names.size() != 1) return false;
    const auto is_part = [name = signature_of(key).names[0]](const Node& node, int index) {
      const Node& part = without_minus(node);
      return part.kind == Syntax::kSubscript && part.at("value").is_name(name) &&
             is_number(part.at("slice"), index);
    };
    const Node* first = &key.at("body").at("value");
    if (const Nodes parts = first->list("elts"); first->kind == Syntax::kTuple) {
      if (parts.size() != 2 || !is_part(*parts[1], 0)) return false;
      leaders_.keeps_ties = true;
      first = parts[0];
    }
    return is_part(*first, 1) && (first == &without_minus(*first)) == greatest;
  }

  // Whether it is known how many. Null is one.
  bool takes_leaders(const Node* limit) {
    const py::object count = limit != nullptr ? call_->names.value_of(*limit) : py::int_(1);
    if (!count || !PyLong_CheckExact(count.ptr()) || count < py::int_(0) ||
        count > py::int_(kMostLeaders)) {
      return false;
    }
    leaders_.count = std::max({leaders_.count, count.cast<uint64_t>(), uint64_t{1}});
    return true;
  }

  bool has_plain_most_common() const {
    const py::object method = py::getattr(subject_.object, "most_common", py::none());
    return PyMethod_Check(method.ptr()) &&
           subject_.object.ptr() == PyMethod_GET_SELF(method.ptr()) &&
           library_name(PyMethod_GET_FUNCTION(method.ptr())) == "collections.Counter.most_common";
  }

  const Subject& subject_;
  const JobSource& source_;
  std::vector<py::object> functions_;  // Those that it has looked into, or knows.
  std::vector<py::object> modules_;    // What it has taken them from.
  bool trusts_spelling_ = false;       // Of the job's special methods.
  const Call* call_ = nullptr;
  bool order_ = false;
  bool values_ = false;
  bool entries_ = false;  // Others than the leaders.
  Leaders leaders_;
};

}  // namespace

Seen seen_after(const Node& loop, const std::string& name, py::handle frame, const Subject& subject,
                const JobSource& source) {
  return Proof(subject, source).after(loop, name, KnownNames(frame, loop, source));
}

bool is_last_reader(const Node& expression, const std::string& name, py::handle frame,
                    const JobSource& source) {
  const Node& function = expression.enclosing_scope();
  if (function.kind != Syntax::kFunctionDef || owner_of(name, expression) != &function ||
      function.scope->introspects || function.scope->escaping.contains(name) ||
      (expression.kind == Syntax::kGeneratorExp &&
       running_call(frame, source) != expression.parent)) {
    return false;
  }
  const Node* statement = &expression;
  for (; statement->parent != &function; statement = statement->parent) {
    if (statement->parent->is_loop()) return false;
  }
  bool is_read = false;
  for (const Node* later : function.list("body")) {
    if (later->id < statement->id) continue;
    walk(*later, [&](const Node& node) {
      is_read |= node.is_name(name) && node.word("ctx") != "Store";
      is_read |= node.kind == Syntax::kAugAssign && node.at("target").is_name(name);
      return &node != &expression;
    });
  }
  return !is_read;
}

Seen seen_of_result(py::handle frame, const Subject& subject, const JobSource& source) {
  const Node* const call = frame ? running_call(frame, source) : nullptr;
  if (call == nullptr) return {};
  const KnownNames names(frame, *call, source);
  // Its own hook is between the two frames, so no other code has the result.
  const bool is_direct = names.library_name_of(call->at("func")) == Operation::kCounter &&
                         call->list("args").size() == 1 && call->list("keywords").empty();
  return is_direct ? Proof(subject, source).of_result(names) : Seen();
}

}  // namespace chunkwise
