// A call's arguments. The length of a starred one is not known, so the call is lowered for each
// length that could fit, and the driver runs a record that has another.
#include <algorithm>

#include "base/probe.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

constexpr size_t kMostStarredItems = 6;  // Where the callee sets no limit.

bool has_no_effect(const Node* argument) {
  if (argument->kind == Syntax::kStarred || argument->role == "keywords") {
    argument = argument->child("value");
  }
  return argument->kind == Syntax::kName || argument->kind == Syntax::kConstant;
}

// CPython spreads a starred argument at once, but one that is alone only after the keywords.
bool may_change_before_the_call(const Node& argument) {
  const Nodes all = argument.parent->list("args");
  return all.size() > 1 &&
         !(std::all_of(std::ranges::find(all, &argument) + 1, all.end(), has_no_effect) &&
           std::ranges::all_of(argument.parent->list("keywords"), has_no_effect));
}

}  // namespace

// Those that may yet be given by name. None if the callee is not known, or takes any others too.
std::vector<std::string> Lowerer::parameters_left(const Operand& callee,
                                                  const Arguments& given) const {
  const auto with_self = [&](const Operand& method) {
    Arguments all = given;
    all.prepend({});
    return parameters_left(method, all);
  };
  if (callee.form == Form::kBound) return with_self(callee.items[1]);
  std::vector<std::string> names;
  if (const Node* function = definition(callee)) {
    const Signature signature = signature_of(*function);
    if (signature.rest_keywords.empty()) names = signature.names;
  } else if (callee.form == Form::kLive && is_job_class(callee.object)) {
    std::ranges::transform(fields_of(callee.object), std::back_inserter(names),
                           &FieldOfClass::name);
    if (const Operand init = Operand::live(callee.object.attr("__init__"));
        definition(init) != nullptr)
      return with_self(init);
  }
  names.erase(names.begin(),
              names.begin() + std::min(std::ssize(names), std::ssize(given.positional)));
  std::erase_if(names, [&](auto& name) { return std::ranges::count(given.names, name) > 0; });
  return names;
}

// A dict is taken to have the keys that it was made with, or else the `expected` ones in any order.
// The driver runs a record for which it has others.
Operand Lowerer::as_keywords(const Operand& mapping, std::vector<std::string> expected) {
  const std::vector<std::string> made_with = likely_keys(mapping);
  Operand keywords{.form = Form::kKeywords, .names = std::move(expected)};
  if (!made_with.empty()) keywords.names = made_with;
  if (keywords.names.empty()) return mapping;
  CW_PROBE("frontend.spread_keywords");
  const auto text = [](const std::string& name) { return Operand::constant(py::str(name)); };
  if (mapping.form != Form::kRecord) {
    const auto count = static_cast<uint32_t>(keywords.names.size());
    require_dict(mapping);
    require(compare("==", length(mapping), Operand::constant(py::int_(count))), {Op::kStop});
    const std::vector<Operand> keys =
        made_with.empty() ? std::vector<Operand>() : unpack(mapping, count);
    for (size_t i = 0; i < count; ++i) {
      const Operand name = text(keywords.names[i]);
      require(keys.empty() ? compare("in", name, mapping) : compare("==", name, keys[i]),
              {Op::kStop});
    }
  }
  for (const std::string& name : keywords.names) {
    keywords.items.push_back(subscript(mapping, text(name)));
  }
  return keywords;
}

Arguments Lowerer::arguments_of(const Node& call) {
  auto [arguments, starred] = starred_arguments(call, {});
  if (!starred.empty()) throw Unsupported{"a call with these *arguments"};
  return std::move(arguments);
}

// With the positions of those that have yet to be spread.
std::pair<Arguments, std::vector<size_t>> Lowerer::starred_arguments(const Node& call,
                                                                     const Operand& callee) {
  Arguments arguments;
  std::vector<size_t> starred;
  for (const Node* argument : call.list("args")) {
    if (argument->kind != Syntax::kStarred) {
      arguments.positional.push_back(expression(*argument));
      continue;
    }
    Operand many = expression(argument->at("value"));
    if (many.form == Form::kTuple) {
      std::ranges::copy(many.items, std::back_inserter(arguments.positional));
      continue;
    }
    const bool runs_now = many.form == Form::kGenerator && call.list("args").size() > 1;
    for (const size_t index : runs_now ? starred : std::vector<size_t>()) {
      arguments.positional[index] = listed(arguments.positional[index]);
    }
    if (runs_now || may_change_before_the_call(*argument)) many = listed(many);
    starred.push_back(arguments.positional.size());
    arguments.positional.push_back(std::move(many));
  }
  for (const Node* keyword : call.list("keywords")) {
    const Node& given = keyword->at("value");
    const std::string& name = keyword->word("arg");
    Operand value = name.empty()    ? keywords_in(given)
                    : name == "key" ? key_function(given)
                                    : expression(given);
    if (!name.empty()) value = {.form = Form::kKeywords, .items = {value}, .names = {name}};
    if (value.form == Form::kRecord || value.form == Form::kRegister)
      value = as_keywords(value, parameters_left(callee, arguments));
    if (value.form != Form::kKeywords) throw Unsupported{"a call with **keywords"};
    if (std::ranges::find_first_of(value.names, arguments.names) != value.names.end()) {
      throw Unsupported{"a keyword that is given twice"};
    }
    arguments.names.insert(arguments.names.end(), value.names.begin(), value.names.end());
    arguments.values.insert(arguments.values.end(), value.items.begin(), value.items.end());
  }
  for (const size_t index : starred) {
    Operand& many = arguments.positional[index];
    if (many.form == Form::kGenerator) many = listed(many);
  }
  return {std::move(arguments), std::move(starred)};
}

Operand Lowerer::listed(const Operand& starred) {
  Operand items;
  stop_on("builtins.TypeError", [&] { items = call_helper("to_list", {starred}); });
  return items;
}

// How many arguments it may take by position, at least and at most, if that is known.
std::optional<std::pair<size_t, size_t>> Lowerer::arity_of(const Operand& callee) const {
  const auto without_self = [&](const Operand& method) {
    auto arity = arity_of(method);
    if (arity)
      arity = {std::max<size_t>(arity->first, 1) - 1, std::max<size_t>(arity->second, 1) - 1};
    return arity;
  };
  if (callee.form == Form::kBound) return without_self(callee.items[1]);
  if (const Node* function = definition(callee)) {
    const Signature signature = signature_of(*function);
    return std::pair(signature.positional - function->at("args").list("defaults").size(),
                     signature.positional + (signature.rest.empty() ? 0 : kMostStarredItems));
  }
  if (callee.form != Form::kLive || !is_job_class(callee.object)) return std::nullopt;
  const std::vector<FieldOfClass> fields = fields_of(callee.object);
  if (fields.empty()) return without_self(Operand::live(callee.object.attr("__init__")));
  const auto is_needed = [](const FieldOfClass& field) {
    return field.by_position && !field.value && !field.factory;
  };
  return std::pair(std::ranges::count_if(fields, is_needed),
                   std::ranges::count(fields, true, &FieldOfClass::by_position));
}

// Several starred arguments are taken to be equally long, as two points are.
Operand Lowerer::with_arguments(const Node& call, const Operand& callee, const Caller& caller) {
  auto [given, starred] = starred_arguments(call, callee);
  if (starred.empty()) return caller(std::move(given));

  const size_t plain = given.positional.size() - starred.size();
  const auto [least, most] = arity_of(callee).value_or(std::pair(0, plain + kMostStarredItems));
  std::vector<uint32_t> lengths;
  for (uint32_t length = arity_of(callee) ? 0 : 1; plain + length * starred.size() <= most;
       ++length) {
    if (plain + length * starred.size() + given.names.size() >= least) lengths.push_back(length);
  }
  const auto call_with = [&](uint32_t length) {
    Arguments spread = given;
    spread.positional.clear();
    for (size_t i = 0; i < given.positional.size(); ++i) {
      std::vector<Operand> items = {given.positional[i]};
      if (std::ranges::count(starred, i) > 0) {
        stop_on("builtins.Exception", [&] { items = unpack(given.positional[i], length); });
      }
      std::ranges::move(items, std::back_inserter(spread.positional));
    }
    return caller(std::move(spread));
  };
  if (lengths.size() == 1) return call_with(lengths.front());

  Operand& first = given.positional[starred.front()];
  stop_on("builtins.TypeError", [&] {
    if (first.form != Form::kRegister) first = Operand::in(reg(first));
    first = emit(Op::kCallLibrary, {first}, "builtins.tuple");
  });
  const Operand actual = emit(Op::kCallLibrary, {first}, "builtins.len");
  const Register result = out_->new_register();
  const Label whole = out_->new_label();
  bool fits = false;
  out_->block(whole, [&] {
    for (const uint32_t length : lengths) {
      try {
        out_->atomically([&] {
          when(compare("==", actual, Operand::constant(py::int_(length))), [&] {
            out_->move(result, reg(call_with(length)));
            out_->jump(out_->exit(Op::kLeave, whole));
          });
        });
        fits = true;
      } catch (const Unsupported&) {  // NOLINT(bugprone-empty-catch): another length may do.
      }
    }
    out_->stop("");
  });
  if (!fits) throw Unsupported{"a call with these *arguments"};
  return Operand::in(result);
}

}  // namespace chunkwise
