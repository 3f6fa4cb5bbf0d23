#include "driver/words/flow.h"

#include <algorithm>

#include "base/text.h"
#include "driver/words/calls.h"
#include "frontend/source/scopes.h"

namespace chunkwise::words {
namespace {

constexpr size_t kSpreadPlaces = 8;  // That `*items` is taken to fill, if their number is unknown.

bool has_base(const Node& type, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(type.list("bases"),
                             [&](const Node* base) { return among(last_name(*base), names); });
}

bool is_in_loop(const Node& node) {
  return node.is_loop() || (node.parent != nullptr && is_in_loop(*node.parent));
}

class Flow {
 public:
  Flow(const JobSource& source, Possible spellings)
      : source_(source), heap_(std::move(spellings)) {}

  Hints run(const Entry& entry, const Schema& schema) {
    const Node& module = source_.units().back()->tree->nodes.front();
    Arguments arguments{{table(module, "", schema)}, entry.parameters};
    for (const SecondTable& second : entry.second_tables) {
      arguments.named[second.parameter] = table(module, second.parameter, second.schema);
    }
    do {
      heap_.has_grown = false;
      heap_.hints = {};
      converted_.clear();
      calls_.call(module,
                  entry.definition != nullptr ? Possible::of(calls_.defined_by(*entry.definition))
                                              : calls_.variable(nullptr, entry.name),
                  arguments);
      for (const auto& unit : source_.units()) {
        visit_parts(unit->tree->nodes.front());
      }
    } while (heap_.has_grown);
    heap_.match_members();
    return heap_.hints;
  }

 private:
  Possible table(const Node& module, const std::string& parameter, const Schema& schema) {
    const Possible record = Possible::of(heap_.dict(module, parameter));
    for (const Column& column : schema.columns) {
      heap_.store(record, Possible::text(column.name), {kind_of(column.type)});
      heap_.columns |= kind_of(column.type);
    }
    return heap_.list(module, parameter, record);
  }

  Possible visit(const Node* node) { return node != nullptr ? visit(*node) : Possible(); }

  Possible visit_all(Nodes nodes) {
    Possible all;
    for (const Node* node : nodes) {
      all.add(visit(node));
    }
    return all;
  }

  Possible visit_parts(const Node& node) {
    Possible all;
    for (const Node::Field& field : node.fields) {
      all.add(visit_all(field.nodes));
    }
    return all;
  }

  Possible visit(const Node& node) {
    if (node.is_comprehension()) return comprehension(node);
    switch (node.kind) {
      case Syntax::kConstant:
        return Possible::literal(node.constant);
      case Syntax::kName:
        return read(node);
      case Syntax::kAttribute:
        return calls_.attribute(node, visit(node.at("value")), node.word("attr"));
      case Syntax::kSubscript:
        return subscript(node);
      case Syntax::kCall:
        return call(node);
      case Syntax::kCompare:
        return compare(node);
      case Syntax::kBinOp: {
        const Possible left = visit(node.at("left"));
        return heap_.compute(node, node.word("op"), left, visit(node.at("right")));
      }
      case Syntax::kUnaryOp: {
        const Possible operand = visit(node.at("operand"));
        if (node.word("op") == "Not") return {kBool};
        return operand.constants.contains("#inf") ? operand : Possible{operand.all_kinds()};
      }
      case Syntax::kBoolOp:
        return visit_parts(node);
      case Syntax::kIfExp:
        visit(node.at("test"));
        return visit(node.at("body")) | visit(node.at("orelse"));
      case Syntax::kFormattedValue: {
        const bool spells = visit_parts(node).has(kWord | kSpelling);
        return {spells && node.child("format_spec") == nullptr ? kSpelling : 0};
      }
      case Syntax::kJoinedStr:
        return {kText | visit_parts(node).kinds};
      case Syntax::kStarred:
        return heap_.items(visit(node.at("value")));
      case Syntax::kList:
      case Syntax::kTuple:
      case Syntax::kSet:
        return sequence(node);
      case Syntax::kDict:
        return dict(node);
      case Syntax::kLambda:
      case Syntax::kFunctionDef:
        return define_function(node);
      case Syntax::kNamedExpr: {
        const Possible value = visit(node.at("value"));
        assign(node.at("target"), value);
        return value;
      }
      default:
        run_statement(node);
        return {};
    }
  }

  void run_statement(const Node& node) {
    switch (node.kind) {
      case Syntax::kAssign:
      case Syntax::kAnnAssign: {
        const Possible value = visit(node.child("value"));
        for (const Node* target : node.list(node.kind == Syntax::kAssign ? "targets" : "target")) {
          assign(*target, value);
          note_conversion(*target, value);
        }
        return;
      }
      case Syntax::kAugAssign: {
        const Possible old = visit(node.at("target"));
        const Possible value = visit(node.at("value"));
        for (Box* box : old.has(kUnsure) ? std::set<Box*>() : old.boxes) {
          box->is_dict ? heap_.update(*box, value) : heap_.grow(box->items, heap_.items(value));
        }
        return assign(node.at("target"), heap_.compute(node, node.word("op"), old, value));
      }
      case Syntax::kFor:
        assign(node.at("target"), heap_.items(visit(node.at("iter"))));
        visit_all(node.list("body"));
        visit_all(node.list("orelse"));
        return;
      case Syntax::kReturn:
      case Syntax::kYield: {
        const Node& function = node.enclosing_scope();
        const Possible value = visit(node.child("value"));
        return heap_.grow(
            calls_.defined_by(function).result,
            node.kind == Syntax::kYield ? heap_.list(function, "yield", value) : value);
      }
      case Syntax::kRaise:
        return heap_.grow(raised_, visit(node.child("exc")));
      case Syntax::kExceptHandler:
        bind(node, raised_);
        break;
      case Syntax::kClassDef:
        return define_class(node);
      case Syntax::kMatch: {
        const Possible subject = visit(node.at("subject"));
        for (const Node* option : node.list("cases")) {
          match(option->at("pattern"), subject);
          visit(option->child("guard"));
          visit_all(option->list("body"));
        }
        return;
      }
      default:
        break;
    }
    if (node.type == "alias") {
      bind(node, calls_.library(node, node.word("name")) | Possible{kUnsure});
    } else if (node.type == "withitem" && node.child("optional_vars") != nullptr) {
      assign(node.at("optional_vars"), Heap::anything_in(visit(node.at("context_expr"))));
    } else {
      visit_parts(node);
    }
  }

  Possible& variable(const Node& place, std::string_view name) {
    return calls_.variable(owner_of(name, place.enclosing_scope()), std::string(name));
  }

  void bind(const Node& node, const Possible& value) {
    if (!bound_name(node).empty()) heap_.grow(variable(node, bound_name(node)), value);
  }

  Possible read(const Node& node) {
    const std::string& name = node.word("id");
    const Possible& known = variable(node, name);
    const auto binds = [&](const auto& unit) {
      return unit->tree->nodes.front().scope->locals.contains(name);
    };
    if (known.empty() && owner_of(name, node.enclosing_scope()) == nullptr &&
        std::ranges::none_of(source_.units(), binds) && !source_.declares_global(name)) {
      return calls_.library(node, name);
    }
    Possible value = known;
    if (converted_.contains(&known)) value.kinds &= ~kWord;
    return value;
  }

  // After `day = parse(day)`, the name no longer holds the word.
  void note_conversion(const Node& target, const Possible& value) {
    if (target.kind != Syntax::kName || value.has(kWord) || is_in_loop(target)) return;
    const Node* const given = target.parent->child("value");
    if (given == nullptr) return;
    walk(*given, [&](const Node& node) {
      if (node.is_name(target.word("id"))) converted_.insert(&variable(target, target.word("id")));
      return true;
    });
  }

  void assign(const Node& target, const Possible& value) {
    switch (target.kind) {
      case Syntax::kName:
        converted_.erase(&variable(target, target.word("id")));
        return bind(target, value);
      case Syntax::kAttribute:
        return heap_.store(visit(target.at("value")), Possible::text(target.word("attr")), value);
      case Syntax::kSubscript: {
        const Possible collection = visit(target.at("value"));
        if (target.at("slice").kind == Syntax::kSlice)
          return heap_.append(collection, heap_.items(value));
        const Possible key = visit(target.at("slice"));
        heap_.subscript(collection, key);
        return heap_.store(collection, key, value);
      }
      case Syntax::kStarred:
        return assign(target.at("value"), heap_.list(target, "rest", value));
      default:
        bool is_shifted = false;
        for (size_t i = 0; const Node* part : target.list("elts")) {
          is_shifted |= part->kind == Syntax::kStarred;
          assign(*part, is_shifted ? heap_.items(value) : part_of(value, i++));
        }
    }
  }

  Possible part_of(const Possible& sequence, size_t place) {
    heap_.hints.is_searched |= sequence.has(kWord) && !sequence.has(kUnsure);
    return Heap::entry(sequence, Possible::place(place));
  }

  void match(const Node& pattern, const Possible& subject) {
    if (pattern.kind == Syntax::kMatchValue)
      return heap_.compare(subject, visit(pattern.at("value")), true);
    bind(pattern, subject);
    const bool is_whole = pattern.kind == Syntax::kMatchAs || pattern.kind == Syntax::kMatchOr;
    for (const char* field : {"pattern", "patterns", "kwd_patterns"}) {
      for (const Node* part : pattern.list(field)) {
        match(*part, is_whole ? subject : Heap::anything_in(subject));
      }
    }
  }

  Possible subscript(const Node& node) {
    const Possible collection = visit(node.at("value"));
    const Node& key = node.at("slice");
    if (key.kind != Syntax::kSlice) return heap_.subscript(collection, visit(key));
    heap_.use_as(kInt, visit_parts(key));
    const Possible items = heap_.items(collection);
    if (collection.has(kUnsure)) return collection;
    const Possible scalars{collection.all_kinds()};
    return collection.boxes.empty() ? scalars : scalars | heap_.list(node, "slice", items);
  }

  Possible compare(const Node& node) {
    Possible left = visit(node.at("left"));
    for (size_t i = 0; const std::string& relation : node.words("ops")) {
      Possible right = visit(node.list("comparators")[i++]);
      if (relation.ends_with("In")) {
        heap_.search(right, left);
      } else if (relation.starts_with("Is")) {
        if (left.kinds == kBool || right.kinds == kBool) heap_.compare(left, right, true);
      } else {
        // Between collections, `<=` may ask for a subset.
        heap_.compare(left, right,
                      relation.ends_with("Eq") || (left.kinds == 0 && !left.boxes.empty()));
      }
      left = std::move(right);
    }
    return {kBool};
  }

  Possible sequence(const Node& node) {
    const Nodes parts = node.list("elts");
    const auto is_spread = [](const Node* part) { return part->kind == Syntax::kStarred; };
    if (node.kind == Syntax::kSet) return heap_.set(node, "", visit_all(parts));
    if (std::ranges::any_of(parts, is_spread)) return heap_.list(node, "", visit_all(parts));
    std::vector<Possible> values;
    for (const Node* part : parts) {
      values.push_back(visit(part));
    }
    return heap_.tuple(node, "", values);
  }

  Possible dict(const Node& node) {
    Box& made = heap_.dict(node, "");
    for (size_t i = 0; const Node* key : node.list("keys")) {
      const Possible value = visit(node.list("values")[i++]);
      key == nullptr ? heap_.update(made, value)
                     : heap_.store(Possible::of(made), visit(key), value);
    }
    return Possible::of(made);
  }

  Possible comprehension(const Node& node) {
    heap_.grow(calls_.variable(&node, ".0"), visit(node.at("iter")));
    visit_all(node.list("body"));
    const Possible& items = calls_.defined_by(node).result;
    if (node.kind == Syntax::kSetComp) return heap_.set(node, "", heap_.items(items));
    if (node.kind != Syntax::kDictComp) return items;
    heap_.update(heap_.dict(node, ""), items);
    return Possible::of(heap_.dict(node, ""));
  }

  Possible call(const Node& node) {
    const Node& function = node.at("func");
    Possible callee;
    if (function.kind == Syntax::kAttribute) {
      callee = calls_.method(function, visit(function.at("value")), function.word("attr"));
    } else if (function.is_name("super")) {
      return bases_of(node);
    } else {
      callee = visit(function);
    }
    Arguments arguments;
    for (const Node* given : node.list("args")) {
      if (given->kind != Syntax::kStarred) {
        arguments.given.push_back(visit(given));
        continue;
      }
      const Possible spread = visit(given->at("value"));
      for (size_t i = 0; i < kSpreadPlaces && !part_of(spread, i).empty(); ++i) {
        arguments.given.push_back(part_of(spread, i));
      }
    }
    for (const Node* keyword : node.list("keywords")) {
      const Possible value = visit(keyword->at("value"));
      if (!keyword->word("arg").empty()) {
        arguments.named[keyword->word("arg")].add(value);
        continue;
      }
      for (const Box* box : value.boxes) {
        arguments.named[""].add(box->items);
        for (const auto& [key, part] : box->entries) {
          arguments.named[key.substr(1)].add(part);
        }
      }
    }
    return calls_.call(node, callee, arguments);
  }

  Possible bases_of(const Node& inside) {
    if (inside.kind == Syntax::kClassDef) return visit_all(inside.list("bases"));
    return inside.parent != nullptr ? bases_of(*inside.parent) : Possible();
  }

  // A decorator gets the function, and is taken to return one that acts alike.
  Possible define_function(const Node& node) {
    Box& function = calls_.defined_by(node);
    const Signature signature = signature_of(node);
    const Node& parameters = node.at("args");
    size_t place = signature.positional - parameters.list("defaults").size();
    for (const char* field : {"defaults", "kw_defaults"}) {
      for (const Node* given : parameters.list(field)) {
        heap_.grow(calls_.variable(&node, signature.names[place++]), visit(given));
      }
    }
    if (node.parent->kind == Syntax::kClassDef && signature.positional > 0 &&
        !is_decorated(node, "staticmethod")) {
      heap_.grow(calls_.variable(&node, signature.names[0]),
                 Possible::of(calls_.defined_by(*node.parent)));
    }
    Possible decorators = visit_all(node.list("decorator_list"));
    decorators.kinds = 0;
    std::erase_if(decorators.boxes, [](const Box* box) { return box->definition == nullptr; });
    calls_.call(node, decorators, {.given = {Possible::of(function)}});
    const bool is_read = is_decorated(node, "property") || is_decorated(node, "cached_property");
    bind(node, is_read ? function.result : Possible::of(function));
    visit_all(node.list("body"));
    return Possible::of(function);
  }

  void define_class(const Node& node) {
    Box& type = calls_.defined_by(node);
    bind(node, Possible::of(type));
    if (has_base(node, {"Enum", "Flag", "IntEnum", "IntFlag", "StrEnum"})) return define_enum(node);
    type.is_dict = has_base(node, {"dict", "defaultdict", "Counter", "OrderedDict", "TypedDict"});
    type.has_factory = has_base(node, {"defaultdict"});
    type.fields.clear();
    // Its methods may run on what a subclass stores, and the other way round.
    for (Box* base : visit_all(node.list("bases")).boxes) {
      if (base == &type || !base->library.empty()) continue;
      std::ranges::copy(base->fields, std::back_inserter(type.fields));
      for (const auto& [from, to] : {std::pair(base, &type), std::pair(&type, base)}) {
        for (const auto& [key, value] : from->entries) {
          heap_.grow(to->entries[key], value);
        }
      }
    }
    for (const Node* statement : node.list("body")) {
      if (statement->kind == Syntax::kAnnAssign)
        type.fields.push_back(statement->at("target").word("id"));
      visit(statement);
      // Operators call these, which may compare or return anything of the object's.
      const std::string& name = statement->word("name");
      if (name.ends_with("__") &&
          !among(name, {"__init__", "__post_init__", "__repr__", "__str__"}))
        heap_.grow(type.items,
                   Heap::anything_in(Possible::of(type) | calls_.defined_by(*statement).result));
    }
  }

  // Its members equal their values only if it has another base, such as `str`.
  void define_enum(const Node& node) {
    Box& type = calls_.defined_by(node);
    const bool is_plain = node.list("bases").size() == 1 && has_base(node, {"Enum", "Flag"});
    for (const Node* statement : node.list("body")) {
      if (statement->kind != Syntax::kAssign) {
        visit(statement);
        continue;
      }
      const Possible value = visit(statement->at("value"));
      const Possible member = (is_plain ? Possible{kOther} : value) | Possible::of(type);
      heap_.store(Possible::of(type), Possible::text("value") | Possible::text("_value_"), value);
      heap_.store(Possible::of(type), Possible::text("name"), {kText});
      heap_.grow(type.result, member);
      assign(statement->at("targets"), member);
    }
  }

  const JobSource& source_;
  Heap heap_;
  Calls calls_{heap_};
  std::set<const Possible*> converted_;
  Possible raised_;
};

}  // namespace

Kinds kind_of(ColumnType type) {
  switch (type) {
    case ColumnType::kInt:
      return kInt;
    case ColumnType::kFloat:
      return kFloat;
    case ColumnType::kStr:
      return kText;
    case ColumnType::kBool:
      return kBool;
    case ColumnType::kTimestamp:
      return kTime;
    case ColumnType::kDecimal:
      return kDecimal;
    default:
      return kOther;
  }
}

Hints hints_for(const std::string& parameter, const Entry& entry, const JobSource& source,
                const Schema& schema) {
  Entry with_word = entry;
  Possible spellings = std::exchange(with_word.parameters[parameter], {kWord});
  return Flow(source, std::move(spellings)).run(with_word, schema);
}

}  // namespace chunkwise::words
