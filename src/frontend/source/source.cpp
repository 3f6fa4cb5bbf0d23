#include "frontend/source/source.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/codec.h"
#include "base/schema.h"
#include "cpython/convert.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/texts.h"
#include "frontend/source/rewrite.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"
#include "frontend/uses/queues.h"

namespace chunkwise {
namespace {

using Header = std::pair<uint32_t, std::string>;  // A code object's first line and name.

Header header_of(const Node& function) {
  if (function.kind == Syntax::kLambda) return {function.line, "<lambda>"};
  const Nodes decorators = function.list("decorator_list");
  return {decorators.empty() ? function.line : decorators.front()->line, function.word("name")};
}

// A hooked comprehension runs as a generator expression, which would show in the name.
void restore_qualified_name(py::handle code, const Node& lambda) {
  auto name = code.attr("co_qualname").cast<std::string>();
  if (name.find("<genexpr>") == std::string::npos) return;
  std::string inner = "<lambda>";
  for (const Node* scope = &lambda.enclosing_scope();
       scope->is_comprehension() || scope->kind == Syntax::kLambda;
       scope = &scope->enclosing_scope()) {
    if (scope->kind == Syntax::kLambda) inner.insert(0, "<lambda>.<locals>.");
    if (scope->kind == Syntax::kGeneratorExp) inner.insert(0, "<genexpr>.");
    if (PY_MINOR_VERSION >= 12) continue;  // The others are inlined.
    if (scope->kind == Syntax::kListComp) inner.insert(0, "<listcomp>.");
    if (scope->kind == Syntax::kSetComp) inner.insert(0, "<setcomp>.");
    if (scope->kind == Syntax::kDictComp) inner.insert(0, "<dictcomp>.");
  }
  size_t start = name.find('<');
  while (name.compare(start, 8, "<locals>") == 0) {
    start = name.find('<', start + 1);
  }
  Py_SETREF(reinterpret_cast<PyCodeObject*>(code.ptr())->co_qualname,
            py::str(name.substr(0, start) + inner).release().ptr());
}

void index_code(py::handle code, const std::map<Header, const Node*>& functions,
                CompiledUnit& unit) {
  const auto outer = unit.homes.find(code.ptr());
  const Node* const outer_home = outer != unit.homes.end() ? outer->second : nullptr;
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
    const auto own = unit.definitions.find(inner.ptr());
    if (own != unit.definitions.end() && own->second->kind == Syntax::kLambda)
      restore_qualified_name(inner, *own->second);
    const Node* const home =
        outer_home != nullptr || own == unit.definitions.end() ? outer_home : home_of(*own->second);
    if (home != nullptr) unit.homes[inner.ptr()] = home;
    index_code(inner, functions, unit);
  }
}

// What may be an attribute is also added after a dot.
void add_words(const Node& node, Names& words) {
  const auto add_attribute = [&](const std::string& name) { words.insert({name, "." + name}); };
  if (node.kind == Syntax::kName) words.insert(node.word("id"));
  if (node.type == "alias") words.insert(node.word("name"));
  if (node.kind == Syntax::kFunctionDef && is_special(node.word("name")))
    words.insert(node.word("name"));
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

// A module between its parsing and its compiling, for which the whole job's flow must be known.
class ParsedModule {
 public:
  ParsedModule(std::vector<SourceUnit> parts, bool is_jobs) : parts_(std::move(parts)) {
    for (const SourceUnit& part : parts_) {
      firsts_.push_back(body_.size());
      body_.attr("extend")(compile_part(part, py::str(part.text), PyCF_ONLY_AST).attr("body"));
    }
    firsts_.push_back(body_.size());
    module_ = module_of(body_);
    unit_->tree = convert_syntax(module_, origins_);
    if (is_jobs && rewrite_queue_loops(origins_)) {
      origins_.clear();
      unit_->tree = convert_syntax(module_, origins_);
    }
    unit_->tree->files[0] = parts_.back().filename;
    for (size_t i = 0; i < parts_.size(); ++i) {
      if (!statements_of(i).empty())
        unit_->tree->files[statements_of(i)[0]->id] = parts_[i].filename;
    }
  }

  const SyntaxTree* tree() const { return unit_->tree.get(); }

  std::shared_ptr<const CompiledUnit> compile(const CollectionFlow& flow, const Names& modelled) {
    rewrite(module_, *unit_->tree, flow, origins_, modelled);
    for (size_t i = 0; i < parts_.size(); ++i) {
      const py::object own = body_[py::slice(static_cast<ssize_t>(firsts_[i]),
                                             static_cast<ssize_t>(firsts_[i + 1]), 1)];
      unit_->code.push_back(compile_part(parts_[i], module_of(own), 0));
      index_code(unit_->code.back(), functions_in(statements_of(i)), *unit_);
    }
    index_attributes(*unit_);
    index_words(*unit_);
    return unit_;
  }

 private:
  static py::object module_of(py::handle body) {
    return py::module_::import("ast").attr("Module")(body, py::list());
  }

  Nodes statements_of(size_t part) const {
    return tree()->nodes.front().list("body").subspan(firsts_[part],
                                                      firsts_[part + 1] - firsts_[part]);
  }

  std::vector<SourceUnit> parts_;
  py::list body_;
  std::vector<size_t> firsts_;  // Each part's first statement, and then the end.
  py::object module_;
  std::unordered_map<PyObject*, const Node*> origins_;
  std::shared_ptr<CompiledUnit> unit_ = std::make_shared<CompiledUnit>();
};

}  // namespace

std::shared_ptr<const CompiledUnit> compile_unit(const SourceUnit& source) {
  const Names none;
  ParsedModule module({source}, false);
  return module.compile(CollectionFlow({module.tree()}, {source.module}, none), none);
}

void JobSource::compile(const std::vector<SourceUnit>& sources) {
  // A process that runs one job after another often sees the same source again.
  constexpr size_t kMostJobs = 64;
  static auto& compiled = *new std::map<Bytes, JobSource>;
  Bytes key = encode(sources);
  if (const auto found = compiled.find(key); found != compiled.end()) {
    *this = found->second;
    return;
  }
  std::map<std::string, std::vector<SourceUnit>> parts;
  for (const SourceUnit& source : sources) {
    parts[source.module].push_back(source);
  }
  std::vector<std::string> names;
  std::vector<ParsedModule> modules;
  SyntaxTrees trees;
  for (auto& [name, own] : parts) {
    names.push_back(name);
    trees.push_back(modules.emplace_back(std::move(own), true).tree());
  }
  const Names& modelled = Models::get().last_names();
  flow_ = std::make_shared<CollectionFlow>(std::move(trees), names, modelled);
  for (ParsedModule& module : modules) {
    units_.push_back(module.compile(*flow_, modelled));
  }
  std::vector<size_t> taken(names.size());
  for (const SourceUnit& source : sources) {
    const size_t module = std::ranges::lower_bound(names, source.module) - names.begin();
    code_.push_back(units_[module]->code[taken[module]++]);
  }
  if (compiled.size() >= kMostJobs) compiled.clear();
  compiled.emplace(std::move(key), *this);
}

const Node* JobSource::definition_of(py::handle code) const {
  const auto find_in = [&](const CompiledUnit& unit) -> const Node* {
    const auto found = unit.definitions.find(code.ptr());
    return found == unit.definitions.end() ? nullptr : found->second;
  };
  for (const auto& unit : units_) {
    if (const Node* node = find_in(*unit)) return node;
  }
  const Node* const model = find_in(Models::get().unit());
  return model != nullptr ? model : lambda_from_text(code);
}

bool JobSource::uses_getattr() const {
  return std::ranges::any_of(units_, [](const auto& unit) { return unit->uses_getattr; });
}

bool JobSource::has_word(std::string_view word) const {
  const auto has_it = [&](const auto& part) { return part.second.contains(word); };
  return std::ranges::any_of(
      units_, [&](const auto& unit) { return std::ranges::any_of(unit->words, has_it); });
}

bool JobSource::declares_global(const std::string& name) const {
  return std::ranges::any_of(
      units_, [&](const auto& unit) { return chunkwise::declares_global(*unit->tree, name); });
}

bool JobSource::assigns_outer_names() const {
  const auto declares = [](const Node& node) {
    return node.kind == Syntax::kGlobal || node.kind == Syntax::kNonlocal;
  };
  return std::ranges::any_of(
      units_, [&](const auto& unit) { return std::ranges::any_of(unit->tree->nodes, declares); });
}

bool JobSource::names_decimal_context() const {
  return has_word("getcontext") || has_word("setcontext") || has_word("localcontext");
}

const Node* JobSource::home_of(py::handle frame) const {
  const py::object code = checked(
      reinterpret_cast<PyObject*>(PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
  for (const auto& unit : units_) {
    if (const auto found = unit->homes.find(code.ptr()); found != unit->homes.end())
      return found->second;
  }
  return nullptr;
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
