// Library objects that pieces cannot have: a seeded generator, a csv reader, and the functions that
// call the job's code or go by a computed name.
#include <algorithm>

#include "base/optimisation.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"
#include "program/own_functions.h"

namespace chunkwise {
namespace {

constexpr size_t kMostFields = 24;

bool is_builtin_str(const Operand& callee) {
  return callee.form == Form::kLive && callee.object.is(py::type::of(py::str()));
}

bool has_plain_csv_format(const Arguments& arguments) {
  static const Names options = {"delimiter", "quotechar", "escapechar", "skipinitialspace"};
  constexpr int kUsualLimit = 128 << 10;
  return std::ranges::all_of(arguments.names, [](auto& name) { return options.contains(name); }) &&
         library_object("_csv.field_size_limit")().equal(py::int_(kUsualLimit));
}

}  // namespace

std::optional<Operand> Lowerer::call_stand_in(const std::string& name, const Arguments& arguments) {
  const std::vector<Operand>& given = arguments.positional;
  if (name == "csv.reader" && given.size() == 1 && call_site_ != nullptr &&
      call_site_->child("args") != nullptr && call_site_->at("args").list("elts").size() == 1 &&
      call_site_->at("args").kind != Syntax::kSet &&
      call_site_->at("args").at("elts").kind != Syntax::kStarred &&
      has_plain_csv_format(arguments)) {
    Arguments line = arguments;
    line.positional = {subscript(given[0], Operand::constant(py::int_(0)))};
    Operand row;
    // The reader itself raises only when it is asked for the row.
    stop_on("builtins.Exception",
            [&] { row = emit_call(Op::kCallLibrary, std::string(kCsvRow), line); });
    return emit(Op::kCallLibrary, {Operand::tuple({row})}, "builtins.iter");
  }
  if (!arguments.names.empty()) return std::nullopt;
  if (name == "builtins.str.maketrans") return translation_table(given);
  if (name == Operation::kStatisticsMode && given.size() == 1)
    return call_helper("commonest", given);
  if (name == Operation::kStatisticsMultimode && given.size() == 1)
    return call_helper("all_commonest", given);
  if (name == Operation::kStringCapwords && given.size() == 1)
    return call_helper("capitalise_words", given);
  if (name == Operation::kReSub && given.size() == 3 && definition(given[1]) != nullptr) {
    const Operand matches = emit(Op::kCallLibrary, {given[0], given[2]}, "re.finditer");
    return call_helper("substitute", {matches, given[1], given[2]});
  }
  if (name == Operation::kGetattr && given.size() == 2) return attribute_by_name(given, false);
  if (name == Operation::kSetattr && given.size() == 3) return attribute_by_name(given, true);
  return std::nullopt;
}

// One that is made of constants, only for `translate` to read, is a constant too.
std::optional<Operand> Lowerer::translation_table(const std::vector<Operand>& arguments) {
  const Node* const user = call_site_ != nullptr ? call_site_->parent : nullptr;
  if (user == nullptr || user->kind != Syntax::kCall || call_site_->role != "args" ||
      last_name(user->at("func")) != "translate" || user->at("func").kind != Syntax::kAttribute ||
      !program_.classes.empty() || arguments.size() < 2 || arguments.size() > 3) {
    return std::nullopt;
  }
  py::list texts;
  for (const Operand& argument : arguments) {
    const auto text = settled_value(argument);
    if (!text || !PyUnicode_CheckExact(text->ptr())) return std::nullopt;
    texts.append(*text);
  }
  if (py::len(texts[0]) != py::len(texts[1])) return std::nullopt;
  return read_object(library_object("builtins.str.maketrans")(*texts), "a table for translate");
}

// `random.Random(seed).method(...)`, which is a pure function of the seed.
std::optional<Operand> Lowerer::draw_once(const Node& call) {
  static const Names methods = {"random", "uniform", "gauss", "randrange", "randint", "choice"};
  const Node& making = call.at("func").at("value");
  const std::string& method = call.at("func").word("attr");
  if (making.kind != Syntax::kCall || last_name(making.at("func")) != "Random" ||
      !methods.contains(method)) {
    return std::nullopt;
  }
  const Operand type = expression(making.at("func"));
  if (type.form != Form::kLive || library_name(type.object) != "random.Random")
    throw Unsupported{"a class of the job's that is called Random"};
  const Arguments seed = arguments_of(making);
  Arguments given = arguments_of(call);
  if (seed.positional.size() != 1 || !seed.names.empty() || !seed.starred.empty() ||
      !given.names.empty() || !given.starred.empty()) {
    throw Unsupported{"these arguments for a random generator"};
  }
  call_helper("require_seed", seed.positional);
  const auto draw = [&](const std::string& name, std::vector<Operand> arguments) {
    arguments.insert(arguments.begin(), {seed.positional[0], Operand::constant(py::str(name))});
    return emit(Op::kCallLibrary, arguments, std::string(kSeededDraw));
  };
  if (method != "choice") return draw(method, given.positional);
  if (given.positional.size() != 1) throw Unsupported{"these arguments for choice"};
  const Operand size = call_helper("count_choices", given.positional);
  return subscript(given.positional[0], draw("randrange", {size}));
}

// The head of a datetime's text is that of the start of its day or hour, which is made less often.
std::optional<Operand> Lowerer::head_of_time_text(const Node& node) {
  constexpr int kDayLength = 10;
  constexpr int kHourLength = 13;
  const Node& call = node.at("value");
  const Node& slice = node.at("slice");
  if (call.kind != Syntax::kCall || slice.kind != Syntax::kSlice ||
      slice.child("step") != nullptr || !call.list("keywords").empty()) {
    return std::nullopt;
  }
  const auto is_at_most = [](const Node* bound, int most) {
    return bound != nullptr && bound->kind == Syntax::kConstant &&
           PyLong_CheckExact(bound->constant.ptr()) && bound->constant <= py::int_(most);
  };
  const Node& function = call.at("func");
  const bool is_method = function.kind == Syntax::kAttribute &&
                         function.word("attr") == Operation::kIsoformat &&
                         call.list("args").empty();
  const bool is_str = function.is_name("str") && call.list("args").size() == 1;
  if ((!is_method && !is_str) || !is_at_most(slice.child("upper"), kHourLength) ||
      (slice.child("lower") != nullptr && !is_at_most(slice.child("lower"), kHourLength))) {
    return std::nullopt;
  }
  const Node& read = is_method ? function.at("value") : call.at("args");
  if (read.kind != Syntax::kAttribute || read.at("value").kind != Syntax::kName)
    return std::nullopt;
  const auto column = column_of_attribute(program_.schema, read.word("attr"));
  if (!column || program_.schema.columns[*column].type != ColumnType::kTimestamp ||
      expression(read.at("value")).form != Form::kRecord ||
      (is_str && !is_builtin_str(expression(function))) || !CW_OPTIMISE("heads_of_times")) {
    return std::nullopt;
  }
  const Operand moment = expression(read);
  const Operand separator = Operand::constant(py::str(is_str ? " " : "T"));
  const Operand text = choose(
      compare("is", moment, Operand::none()),
      [&] {
        return is_str ? Operand::constant(py::str("None"))
                      : emit(Op::kCallMethod, {moment}, "isoformat");
      },
      [&] {
        return is_at_most(slice.child("upper"), kDayLength)
                   ? call_helper("day_text", {moment})
                   : call_helper("hour_text", {moment, separator});
      });
  return subscript(text, expression(slice));
}

Operand Lowerer::call_generator(const py::object& generator, const std::string& method,
                                Arguments arguments) {
  static const Names modelled = {"random",    "uniform", "expovariate", "getrandbits",
                                 "randrange", "randint", "choice"};
  if (!modelled.contains(method) || !CW_OPTIMISE("counted_draws"))
    throw Unsupported{"a random generator's " + method};
  arguments.prepend(Operand::live(generator));
  const py::object model = Models::get().helper(("draw_" + method).c_str());
  return call_function(Operand::live(model), std::move(arguments));
}

// The count is a running total like any other.
Operand Lowerer::next_word(const py::object& generator) {
  const Place place = Place::draws(generator);
  const py::object& state =
      generator_states_.try_emplace(generator.ptr(), py::bytes(place.name())).first->second;
  const char* const name = "the count of random numbers";
  const Operand count = read_place(place, name);
  write_place(place, name, emit(Op::kBinary, {count, Operand::constant(py::int_(1))}, "+"));
  return emit(Op::kCallLibrary, {read_object(state, "a generator"), count},
              std::string(kRandomWord));
}

// getattr and setattr on a dataclass, with the name of any of its fields.
std::optional<Operand> Lowerer::attribute_by_name(const std::vector<Operand>& arguments,
                                                  bool sets) {
  const auto use = [&](const Operand& object, const std::string& name) {
    if (!sets) return attribute(object, name, call_site_);
    return set_attribute(object, name, arguments[2], call_site_), Operand::none();
  };
  const Operand& owner = arguments[0];
  if (const auto name = settled_value(arguments[1]); name && PyUnicode_CheckExact(name->ptr()))
    return use(owner, name->cast<std::string>());
  const auto by_field = [&](const Operand& object) {
    const py::object type =
        object.form == Form::kInstance ? py::type::of(object.object) : object.object;
    const std::vector<FieldOfClass> fields = fields_of(type);
    if (fields.empty() || fields.size() > kMostFields)
      throw Unsupported{"an attribute with a computed name"};
    const std::function<Operand(size_t)> from = [&](size_t i) {
      if (i == fields.size()) return out_->stop(""), Operand::none();
      return choose(
          compare("==", arguments[1], Operand::constant(py::str(fields[i].name))),
          [&] { return use(object, fields[i].name); }, [&] { return from(i + 1); });
    };
    return from(0);
  };
  if (owner.form == Form::kInstance) return by_field(owner);
  if (owner.form != Form::kRegister) return std::nullopt;
  return dispatch(owner, "__dataclass_fields__", nullptr, by_field, [&](const Operand& other) {
    // A record's column, or a name that the specialiser comes to know, needs no class.
    const bool is_of_fields =
        sets || (call_site_ != nullptr && mentions(call_site_->enclosing_scope(), "setattr"));
    if (is_of_fields) return of_unknown_class(other, "it uses an attribute with a computed name");
    return emit(Op::kCallLibrary, {other, arguments[1]}, "builtins.getattr");
  });
}

}  // namespace chunkwise
