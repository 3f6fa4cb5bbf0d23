#include "frontend/lower/twins.h"

#include <map>
#include <set>

#include "analysis/edit.h"
#include "base/text.h"
#include "frontend/interrupt.h"
#include "program/op_traits.h"
#include "program/operations.h"
#include "program/packages.h"
#include "transform/normalize/package_numbers.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using namespace analysis;

// Null if it gives None, or raises as the step itself would.
template <class... Arguments>
py::object ask(const char* function, Arguments&&... arguments) {
  try {
    const py::object answer =
        py::module_::import("_packages").attr(function)(std::forward<Arguments>(arguments)...);
    return answer.is_none() ? py::object() : answer;
  } catch (const py::error_already_set& error) {
    if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    return {};
  }
}

py::set classes_in(const Abstract& value) {
  static const std::map<Kinds, const char*> names = {
      {kNone, "NoneType"},
      {kBool, "bool"},
      {kInt, "int"},
      {kFloat, "float"},
      {kStr, "str"},
      {kinds_of(Kind::kTimestamp, Kind::kDatetime), "datetime"},
      {kTimedelta, "timedelta"}};
  py::set classes;
  Kinds named = 0;
  for (const auto& [kinds, name] : names) {
    if ((value.kinds & kinds) != 0) classes.add(name);
    named |= kinds;
  }
  if (!value.only(named) || value.empty()) classes.add("object");
  return classes;
}

bool has_class(py::handle object, std::string_view name) {
  return Py_TYPE(object.ptr())->tp_name == name;
}

// NumPy drops the NULs at a text's end, and pandas may refuse a span of centuries.
void stop_if_odd(Register value, Kinds kind, Builder& out) {
  constexpr int64_t kMostDays = 100'000;
  const Register type =
      out.constant(Value::library(kind == kStr ? "builtins.str" : "datetime.timedelta"));
  const auto is_odd = [&] {
    if (kind == kStr)
      return out.call_method("endswith", {value, out.constant(Value::str(std::string(1, '\0')))});
    const Register days =
        out.value({.op = Op::kGetAttribute, .arguments = {value}, .name = "days"});
    return out.compare(out.call("builtins.abs", {days}), ">",
                       out.constant(Value::integer(kMostDays)));
  };
  out.branch(out.call("builtins.isinstance", {value, type}),
             [&] { out.branch(is_odd(), [&] { out.stop(); }); });
}

class Twins {
 public:
  explicit Twins(LiveLoop& loop)
      : loop_(loop),
        survey_(loop.lowered),
        body_(loop.lowered.program.functions[loop.lowered.program.body]),
        definitions_(sole_definitions(body_)),
        types_(survey_.registers_of(loop.lowered.program.body)) {}

  void run() {
    visit(body_.body, false);
    if (changes_.empty()) return;
    rewrite(body_, body_.body, [&](Instruction& step, Builder& out) {
      const auto change = changes_.find(&step);
      if (change != changes_.end()) change->second(step, out);
      return change != changes_.end();
    });
    // What the driver has just worked out cannot raise.
    for (bool dropped = true; std::exchange(dropped, false);) {
      IndexSet used;
      for_each_instruction(body_.body,
                           [&](const Instruction& step) { used.merge(IndexSet(step.arguments)); });
      rewrite(body_, body_.body, [&](const Instruction& step, Builder&) {
        return fixed_.contains(step.result) && !used.contains(step.result) && (dropped = true);
      });
    }
    drop_idle_variables();
  }

 private:
  // They would still be sent to the pieces, and keep the loop from being specialised.
  void drop_idle_variables() {
    IndexSet used;
    for (const Function& function : loop_.lowered.program.functions) {
      for_each_instruction(function.body, [&](const Instruction& step) {
        if (traits_of(step.op).index == IndexUse::kVariable) used.insert(step.index);
      });
    }
    for (VariableIndex index = 0; index < loop_.lowered.facts.size(); ++index) {
      VariableFacts& facts = loop_.lowered.facts[index];
      if (used.contains(index) || !holds_package_value(facts.value) || !facts.shares_with.empty() ||
          loop_.spots.contains(index)) {
        continue;
      }
      facts = {.value = Value::none()};
      loop_.places[index] = Place::fixed(py::none());
    }
  }

  using Change = std::function<void(Instruction&, Builder&)>;

  void visit(const Block& block, bool may_be_caught) {
    for (const Instruction& step : block) {
      if (step.result != kNoRegister && definitions_[step.result] == &step) {
        if (py::object value = evaluate(step)) fixed_[step.result] = std::move(value);
      }
      if (!fixed_.contains(step.result)) find_change(step, may_be_caught);
      for (const Block& inner : step.blocks) {
        visit(inner, may_be_caught || step.op == Op::kTry);
      }
    }
  }

  // Each of these is null if the register has no such value.
  py::object fixed(Register reg) const {
    return fixed_.contains(reg) ? fixed_.at(reg) : py::object();
  }
  py::object constant(Register reg) const {
    const Instruction* const source = definitions_[reg];
    const bool is_one =
        source != nullptr && source->op == Op::kConstant && source->constant.kind() < Kind::kTuple;
    return is_one ? to_python(source->constant, loop_.definitions) : py::object();
  }

  // The package's value that the step gives for every record, if that is known.
  py::object evaluate(const Instruction& step) const {
    if (step.op == Op::kLoad) {
      const VariableFacts& facts = loop_.lowered.facts[step.index];
      const bool is_steady = !survey_.inference.written.contains(step.index) &&
                             facts.shares_with.empty() && holds_package_value(facts.value);
      return is_steady ? loop_.places[step.index].get() : py::object();
    }
    if (step.op == Op::kCallLibrary && step.name.text().starts_with("pandas.Time")) {
      py::list positional;
      py::dict keywords;
      const size_t first_keyword = step.arguments.size() - step.keywords.size();
      for (size_t i = 0; i < step.arguments.size(); ++i) {
        const py::object value = constant(step.arguments[i]);
        if (!value) return {};
        i < first_keyword ? positional.append(value)
                          : void(keywords[step.keywords[i - first_keyword].c_str()] = value);
      }
      return ask("fixed_time", step.name.text(), *positional, **keywords);
    }
    const py::object owner = step.arguments.empty() ? py::object() : fixed(step.arguments[0]);
    if (!owner) return {};
    if (step.op == Op::kMove) return owner;
    if (step.op == Op::kGetAttribute) return ask("fixed_part", owner, step.name.text(), py::none());
    const py::object key = step.op == Op::kGetItem ? constant(step.arguments[1]) : py::object();
    return key ? ask("fixed_part", owner, py::none(), key) : py::object();
  }

  VariableIndex add_variable(const py::object& twin) {
    LoweredLoop& lowered = loop_.lowered;
    lowered.facts.push_back({.value = to_value(twin, loop_.definitions)});
    lowered.program.variables.push_back({.name = "a plain twin"});
    loop_.places.push_back(Place::fixed(twin));
    return lowered.facts.size() - 1;
  }

  // Whether the step's operand at `position` has a twin, which it is then given.
  template <class... More>
  bool replace(const Instruction& step, size_t position, const char* purpose, Register other,
               const More&... more) {
    const py::object value = fixed(step.arguments[position]);
    const py::object twin =
        value ? ask(purpose, value, classes_in(types_[other]), more...) : py::object();
    if (!twin) return false;
    const Kinds doubtful = types_[other].kinds & (has_class(twin, "datetime.timedelta") ? kTimedelta
                                                  : has_class(value, "numpy.ndarray")   ? kStr
                                                                                        : 0);
    changes_[&step] = [=, variable = add_variable(twin)](Instruction& own, Builder& out) {
      if (doubtful != 0) stop_if_odd(other, doubtful, out);
      own.arguments[position] = out.load(variable);
      out.keep(std::move(own));
    };
    return true;
  }

  // A handler could tell the errors of a lookup apart.
  void find_change(const Instruction& step, bool may_be_caught) {
    const std::vector<Register>& given = step.arguments;
    if (!step.keywords.empty() || given.empty()) return;
    if (step.op == Op::kCompare && step.name.has(kSearches)) {
      replace(step, 1, "twin_to_search", given[0]);
    } else if (step.op == Op::kForEach) {
      replace(step, 0, "twin_to_walk", given[0]);
    } else if (step.op == Op::kCallMethod && step.name == Operation::kGet && given.size() > 1) {
      if (const py::object series = fixed(given[0]); series && py::hasattr(series, "get"))
        replace(step, 0, "twin_to_get", given[1]);
    } else if (step.op == Op::kCallLibrary && given.size() == 1) {
      test_for_missing(step);
    } else if (may_be_caught) {
      return;
    } else if (step.op == Op::kCompare && step.name.has(kOrders | kEquates)) {
      if (!replace(step, 1, "twin_to_compare", given[0]))
        replace(step, 0, "twin_to_compare", given[1]);
    } else if (step.op == Op::kGetItem) {
      const Instruction* const key = definitions_[given[1]];
      const bool is_pair =
          key != nullptr && key->op == Op::kMakeTuple && key->arguments.size() == 2;
      const py::object column = is_pair ? constant(key->arguments[1]) : py::object();
      column && !column.is_none() ? replace(step, 0, "twin_to_get", key->arguments[0], column)
                                  : replace(step, 0, "twin_to_get", given[1]);
    } else if (step.op == Op::kCallLibrary && step.name == "numpy.digitize" && given.size() == 2) {
      find_bin(step);
    }
  }

  void test_for_missing(const Instruction& step) {
    const bool asks_missing = among(step.name.text(), {"pandas.isna", "pandas.isnull"});
    if ((!asks_missing && !among(step.name.text(), {"pandas.notna", "pandas.notnull"})) ||
        !types_[step.arguments[0]].only(kNone | kNumbers | kStr | kMoments | kTimedelta)) {
      return;
    }
    const bool may_be_nan = (types_[step.arguments[0]].kinds & kFloat) != 0;
    changes_[&step] = [=](Instruction& own, Builder& out) {
      const Register value = own.arguments[0];
      const Register is_none =
          out.compare(value, asks_missing ? "is" : "is not", out.constant(Value::none()));
      out.move(own.result, may_be_nan
                               ? out.binary(is_none, asks_missing ? "|" : "&",
                                            out.compare(value, asks_missing ? "!=" : "==", value))
                               : is_none);
    };
  }

  void find_bin(const Instruction& step) {
    const Instruction* const source = definitions_[step.arguments[1]];
    py::object edges = fixed(step.arguments[1]);
    if (!edges && source != nullptr && source->op == Op::kLoad &&
        !survey_.inference.written.contains(source->index) &&
        loop_.lowered.facts[source->index].shares_with.empty()) {
      edges = loop_.places[source->index].get();
    }
    if (edges) edges = ask("twin_of_edges", edges, classes_in(types_[step.arguments[0]]));
    if (!edges) return;
    changes_[&step] = [variable = add_variable(edges)](Instruction& own, Builder& out) {
      const Register bin = out.call("bisect.bisect_right", {out.load(variable), own.arguments[0]});
      out.move(own.result, out.call("numpy.int64", {bin}));
    };
  }

  LiveLoop& loop_;
  const Survey survey_;
  Function& body_;
  const std::vector<const Instruction*> definitions_;
  const std::vector<Abstract> types_;
  std::map<Register, py::object> fixed_;
  std::map<const Instruction*, Change> changes_;
};

}  // namespace

void use_plain_twins(LiveLoop& loop) {
  if (packages_are_loaded && analysis::meets_package_values(Loop(loop.lowered))) Twins(loop).run();
}

}  // namespace chunkwise
