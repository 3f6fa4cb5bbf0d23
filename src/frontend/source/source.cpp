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
#include "frontend/place.h"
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

}  // namespace

std::shared_ptr<const CompiledUnit> compile_unit(const std::vector<SourceUnit>& parts,
                                                 const Names& modelled) {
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
  if (!modelled.empty() && rewrite_queue_loops(origins)) {
    origins.clear();
    unit->tree = convert_syntax(module, origins);
  }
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
    auto& unit = compiled[encode(parts)];
    if (!unit) unit = compile_unit(parts, Models::get().last_names());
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
  const Node* const model = find_in(Models::get().unit());
  return model != nullptr ? model : lambda_from_text(code);
}

bool JobSource::is_spread() const {
  return std::ranges::count_if(units_,
                               [](const auto& unit) { return !unit->definitions.empty(); }) > 1;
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

const Node* JobSource::call_by_name(py::handle frame) const {
  const auto code_of_frame = [](py::handle each) {
    return checked(
        reinterpret_cast<PyObject*>(PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(each.ptr()))));
  };
  const py::object caller = caller_of(frame);
  if (!caller) return nullptr;
  const py::object code = code_of_frame(caller);
  const Node* const function = definition_of(code_of_frame(frame));
  const Node* const around = definition_of(code);
  if (function == nullptr || around == nullptr || around->tree != function->tree) return nullptr;
  auto* const raw = reinterpret_cast<PyCodeObject*>(code.ptr());
  int start = 0;
  int line = 0;
  int column = 0;
  PyCode_Addr2Location(raw, PyFrame_GetLasti(reinterpret_cast<PyFrameObject*>(caller.ptr())),
                       &start, &start, &line, &column);
  const auto call = std::ranges::find_if(function->tree->nodes, [&](const Node& node) {
    return node.kind == Syntax::kCall && std::cmp_equal(node.end_line, line) &&
           std::cmp_equal(node.end_column, column) &&
           last_name(node.at("func")) == function->word("name") &&
           node.filename() == text_of(raw->co_filename);
  });
  return call != function->tree->nodes.end() ? &*call : nullptr;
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
