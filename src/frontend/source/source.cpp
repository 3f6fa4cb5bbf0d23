#include "frontend/source/source.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/schema.h"
#include "frontend/hooks/models.h"
#include "frontend/source/rewrite.h"
#include "frontend/source/shared_scans.h"
#include "frontend/uses/heads.h"
#include "frontend/uses/queues.h"

namespace chunkwise {
namespace {

using Header = std::pair<uint32_t, std::string>;  // A code object's first line and name.

Header header_of(const Node& function) {
  if (function.kind == Syntax::kLambda) return {function.line, "<lambda>"};
  const Nodes decorators = function.list("decorator_list");
  return {decorators.empty() ? function.line : decorators.front()->line, function.word("name")};
}

void index_code(py::handle code, const std::map<Header, const Node*>& functions,
                CompiledUnit& unit) {
  for (py::handle inner : code.attr("co_consts")) {
    if (!PyCode_Check(inner.ptr())) continue;
    const Header header{inner.attr("co_firstlineno").cast<uint32_t>(),
                        inner.attr("co_name").cast<std::string>()};
    const auto found = functions.find(header);
    if (header.second == "<lambda>" && header.first >= kLambdaLineBase) {
      unit.definitions[inner.ptr()] = &unit.tree->nodes[header.first - kLambdaLineBase];
    } else if (header.second == "<genexpr>") {
      unit.definitions[inner.ptr()] = &unit.tree->nodes.front();
    } else if (found != functions.end()) {
      unit.definitions[inner.ptr()] = found->second;
    }
    index_code(inner, functions, unit);
  }
}

// The name of the class, if `object` is the `self` of one of its methods.
std::string class_of_self(const Node& object) {
  const Node& method = object.enclosing_scope();
  if (!object.is_name("self") || method.kind != Syntax::kFunctionDef) return "";
  return method.enclosing_scope().kind == Syntax::kClassDef ? method.enclosing_scope().word("name")
                                                            : "";
}

// What may be an attribute is also added after a dot.
void add_words(const Node& node, Names& words) {
  const auto add_attribute = [&](const std::string& name) { words.insert({name, "." + name}); };
  if (node.kind == Syntax::kName) words.insert(node.word("id"));
  if (node.type == "alias") words.insert(node.word("name"));
  if (node.kind == Syntax::kAttribute) add_attribute(node.word("attr"));
  std::ranges::for_each(node.words("kwd_attrs"), add_attribute);
  if (node.kind != Syntax::kConstant || !PyUnicode_Check(node.constant.ptr())) return;
  if (PyUnicode_IsIdentifier(node.constant.ptr()) == 1 && py::len(node.constant) <= kMaxNameBytes) {
    add_attribute(node.constant.cast<std::string>());
  }
}

// A decorator may keep what it decorates, so that counts as other code.
void index_words(CompiledUnit& unit) {
  for (const Node* statement : unit.tree->nodes.front().list("body")) {
    const bool registered =
        statement->kind == Syntax::kFunctionDef && statement->child("decorator_list") != nullptr;
    Names& words = unit.words[registered ? "" : statement->word("name")];
    walk(*statement, [&](const Node& node) {
      add_words(node, words);
      return true;
    });
  }
}

py::object compile_part(const SourceUnit& part, py::handle source, int flags) {
  try {
    return py::module_::import("builtins")
        .attr("compile")(source, part.filename, "exec", flags, true);
  } catch (const py::error_already_set& error) {
    throw NotPython{part, error};
  }
}

void index_attributes(CompiledUnit& unit) {
  for (const Node& node : unit.tree->nodes) {
    unit.uses_getattr = unit.uses_getattr || node.is_name("getattr");
    if (node.kind == Syntax::kAttribute && node.word("ctx") != "Load") {
      unit.assigned_attributes.emplace(node.word("attr"), class_of_self(node.at("value")));
    }
  }
}

std::map<Header, const Node*> functions_in(Nodes statements) {
  std::map<Header, const Node*> functions;
  for (const Node* statement : statements) {
    walk(*statement, [&](const Node& node) {
      if (node.kind == Syntax::kFunctionDef || node.kind == Syntax::kLambda) {
        functions[header_of(node)] = &node;
      }
      return true;
    });
  }
  return functions;
}

}  // namespace

std::shared_ptr<const CompiledUnit> compile_unit(const std::vector<SourceUnit>& parts,
                                                 const Names& modelled, bool has_job) {
  const py::object make_module = py::module_::import("ast").attr("Module");
  py::list body;
  std::vector<size_t> firsts;  // Each part's first statement, and then the end.
  for (const SourceUnit& part : parts) {
    firsts.push_back(body.size());
    body.attr("extend")(compile_part(part, py::str(part.text), PyCF_ONLY_AST).attr("body"));
  }
  firsts.push_back(body.size());

  const py::object module = make_module(body, py::list());
  auto unit = std::make_shared<CompiledUnit>();
  std::unordered_map<PyObject*, const Node*> origins;
  unit->tree = convert_syntax(module, origins);
  const auto convert_again = [&] {
    origins.clear();
    unit->tree = convert_syntax(module, origins);
  };
  for (const auto normalise : {rewrite_queue_loops, join_sorted_heads}) {
    if (!modelled.empty() && normalise(origins)) convert_again();
  }
  if (has_job && share_scans(*unit->tree, origins)) convert_again();
  const Nodes statements = unit->tree->nodes.front().list("body");
  unit->tree->files[0] = parts.back().filename;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (firsts[i] < firsts[i + 1]) unit->tree->files[statements[firsts[i]]->id] = parts[i].filename;
  }
  // The models name no others, and take care of stand-ins themselves.
  if (!modelled.empty()) unit->flow = CollectionFlow(*unit->tree, modelled);
  rewrite(module, *unit->tree, unit->flow, origins, modelled);

  for (size_t i = 0; i < parts.size(); ++i) {
    const size_t count = firsts[i + 1] - firsts[i];
    const py::object own =
        body[py::slice(static_cast<ssize_t>(firsts[i]), static_cast<ssize_t>(firsts[i + 1]), 1)];
    unit->code.push_back(compile_part(parts[i], make_module(own, py::list()), 0));
    index_code(unit->code.back(), functions_in(statements.subspan(firsts[i], count)), *unit);
  }
  index_attributes(*unit);
  index_words(*unit);
  return unit;
}

void JobSource::compile(const std::vector<SourceUnit>& sources) {
  // A process that runs one job after another often sees the same source again.
  constexpr size_t kMostUnits = 64;
  static auto& compiled = *new std::map<Bytes, std::shared_ptr<const CompiledUnit>>;
  if (compiled.size() >= kMostUnits) compiled.clear();
  std::map<std::string, std::vector<size_t>> modules;
  for (size_t i = 0; i < sources.size(); ++i) {
    modules[sources[i].module].push_back(i);
  }
  code_.resize(sources.size());
  for (const auto& [name, indexes] : modules) {
    std::vector<SourceUnit> parts;
    for (const size_t i : indexes) {
      parts.push_back(sources[i]);
    }
    const bool has_job = name == sources.back().module;
    auto& unit = compiled[encode(std::pair(parts, has_job))];
    if (!unit) unit = compile_unit(parts, Models::get().last_names(), has_job);
    units_.push_back(unit);
    for (size_t i = 0; i < indexes.size(); ++i) {
      code_[indexes[i]] = unit->code[i];
    }
  }
}

const Node* JobSource::definition_of(py::handle code) const {
  const auto find_in = [&](const CompiledUnit& unit) -> const Node* {
    const auto found = unit.definitions.find(code.ptr());
    return found == unit.definitions.end() ? nullptr : found->second;
  };
  for (const auto& unit : units_) {
    if (const Node* node = find_in(*unit)) return node;
  }
  return find_in(Models::get().unit());
}

bool JobSource::is_spread() const {
  return std::ranges::count_if(units_,
                               [](const auto& unit) { return !unit->definitions.empty(); }) > 1;
}

bool JobSource::uses_getattr() const {
  return std::ranges::any_of(units_, [](const auto& unit) { return unit->uses_getattr; });
}

bool JobSource::assigns_attribute(py::handle type, const std::string& name) const {
  Names classes = {""};
  for (py::handle base : type.attr("__mro__")) {
    classes.insert(base.attr("__name__").cast<std::string>());
  }
  return std::ranges::any_of(units_, [&](const auto& unit) {
    const auto [begin, end] = unit->assigned_attributes.equal_range(name);
    return std::any_of(begin, end,
                       [&](const auto& entry) { return classes.contains(entry.second); });
  });
}

std::vector<ColumnIndex> JobSource::columns_named(const Schema& schema,
                                                  const std::string& function) const {
  Names reached = {"", function};
  for (std::vector<std::string> waiting(reached.begin(), reached.end()); !waiting.empty();) {
    const std::string name = std::move(waiting.back());
    waiting.pop_back();
    for (const auto& unit : units_) {
      const auto found = unit->words.find(name);
      if (found == unit->words.end()) continue;
      std::ranges::copy_if(found->second, std::back_inserter(waiting),
                           [&](const std::string& word) { return reached.insert(word).second; });
    }
  }
  std::vector<ColumnIndex> columns = schema.all_columns();
  std::erase_if(columns, [&](ColumnIndex column) {
    return !reached.contains("." + schema.columns[column].name);
  });
  return columns;
}

bool JobSource::owns_file(std::string_view filename) const {
  return std::ranges::any_of(units_, [&](const auto& unit) {
    return std::ranges::any_of(unit->tree->files,
                               [&](const auto& file) { return file.second == filename; });
  });
}

}  // namespace chunkwise
