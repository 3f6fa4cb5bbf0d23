#include "driver/words/calls.h"

#include <algorithm>

#include "base/text.h"
#include "driver/words/library_call.h"
#include "frontend/source/scopes.h"

namespace chunkwise::words {
namespace {

constexpr int kMostDepth = 4;  // Of calls that the library makes, as for `map`.

// What of `object` has no attribute `name` that the job or the table gives it.
Possible lacking(Possible object, const std::string& name) {
  const size_t owners = std::erase_if(object.boxes, [&](const Box* box) {
    return !box->is_dict && box->entries.contains("'" + name);
  });
  return owners > 0 && object.has(kUnsure) ? Possible() : object;
}

}  // namespace

bool is_decorated(const Node& function, std::string_view name) {
  return std::ranges::any_of(function.list("decorator_list"),
                             [&](const Node* node) { return last_name(*node) == name; });
}

Possible Arguments::named_as(const std::string& name) const {
  const auto found = named.find(name);
  return found == named.end() ? Possible() : found->second;
}

Possible Arguments::from(size_t place) const {
  Possible all;
  for (; place < given.size(); ++place) {
    all.add(given[place]);
  }
  return all;
}

Possible& Calls::variable(const Node* scope, const std::string& name) {
  if (scope != nullptr && scope->kind == Syntax::kClassDef)
    return defined_by(*scope).entries["'" + name];
  return variables_[{scope, name}];
}

Box& Calls::defined_by(const Node& definition) {
  Box& box = heap_.box(definition, "definition");
  box.definition = &definition;
  return box;
}

Possible Calls::library(const Node& place, const std::string& name, const Possible& self) {
  Box& box = heap_.box(place, "library " + name);
  box.library = name;
  heap_.grow(box.self, self);
  return Possible::of(box);
}

Possible Calls::attribute(const Node& place, const Possible& object, const std::string& name) {
  if (name == "__dict__") return object;
  Possible own;
  bool is_of_library = object.all_kinds() != 0;
  for (const Box* box : object.boxes) {
    is_of_library |= !box->library.empty();
    if (const auto found = box->entries.find("'" + name); found != box->entries.end())
      own.add(found->second);
  }
  if (!own.empty()) return own;
  const Possible bound = method(place, object, name);
  if (!is_of_library) return bound;
  const bool may_be_a_time = !object.has(kUnsure) || object.has(kTime | kOther);
  if (among(name,
            {"year", "month", "week", "day", "days", "hour", "minute", "second", "seconds"}) &&
      may_be_a_time)
    return {kInt};
  if (among(name, {"inf", "nan"})) return {.constants = {"#" + name}};
  return bound | Heap::anything_in(object);
}

Possible Calls::method(const Node& place, const Possible& object, const std::string& name) {
  Possible found;
  for (const Box* box : object.boxes) {
    if (const auto own = box->entries.find("'" + name); !box->is_dict && own != box->entries.end())
      found.add(own->second);
  }
  const Possible rest = lacking(object, name);
  return rest.empty() ? found : found | library(place, name, rest);
}

Possible Calls::call(const Node& place, const Possible& callee, const Arguments& arguments) {
  if (depth_ == kMostDepth) return {};
  ++depth_;
  Possible result;
  bool is_known = false;
  for (Box* box : callee.boxes) {
    if (!box->library.empty()) {
      const std::optional<Possible> known = LibraryCall(*this, place, *box, arguments).result();
      result.add(known ? *known : call_unknown(place, box->self, arguments));
    } else if (is_class(*box) || !box->fields.empty()) {
      if (callee.has(kUnsure)) continue;
      result.add(construct(place, *box, arguments));
    } else if (box->definition != nullptr) {
      pass(*box->definition, arguments);
      result.add(box->result);
    } else {
      continue;
    }
    is_known = true;
  }
  if (!is_known && callee.has(kUnsure)) result = call_unknown(place, callee, arguments);
  --depth_;
  return result;
}

void Calls::pass(const Node& function, const Arguments& arguments) {
  const Signature signature = signature_of(function);
  size_t next = 0;
  if (function.parent->kind == Syntax::kClassDef && !is_decorated(function, "staticmethod"))
    next = std::min<size_t>(1, signature.positional);
  std::vector<Possible> rest;
  for (const Possible& given : arguments.given) {
    if (next == signature.positional) {
      rest.push_back(given);
    } else {
      heap_.grow(variable(&function, signature.names[next++]), given);
    }
  }
  const Possible others = Possible::of(heap_.dict(function, "keywords"));
  for (const auto& [name, given] : arguments.named) {
    bool is_taken = false;
    for (size_t i = next; i < signature.names.size(); ++i) {
      if (!name.empty() && signature.names[i] != name) continue;
      heap_.grow(variable(&function, signature.names[i]), given);
      is_taken = !name.empty();
    }
    if (!is_taken)
      heap_.store(others, name.empty() ? Possible{kText} : Possible::text(name), given);
  }
  heap_.grow(variable(&function, signature.rest), heap_.tuple(function, "rest", rest));
  heap_.grow(variable(&function, signature.rest_keywords), others);
}

Possible Calls::construct(const Node& place, Box& type, const Arguments& arguments) {
  const Possible object = Possible::of(type);
  const auto own = [&](const char* name) {
    const auto found = type.entries.find(name);
    return found == type.entries.end() ? Possible() : found->second;
  };
  if (const Possible values = own("'_value_"); !values.empty()) {
    heap_.compare(arguments[0], values, true);
    return type.result;
  }
  call(place, own("'__init__") | own("'__new__"), arguments);
  for (size_t i = 0; i < type.fields.size(); ++i) {
    const std::string& name = type.fields[i];
    heap_.store(object, Possible::text(name) | Possible::place(i),
                arguments[i] | arguments.named_as(name) | arguments.named_as(""));
  }
  return object | call(place, own("'__call__"), arguments);
}

// The library converts a word that it is given beside other things, or raises.
Possible Calls::call_unknown(const Node& place, const Possible& self, const Arguments& arguments) {
  // What takes only a function, as `cache` does, returns one that acts alike.
  const auto is_own = [](const Box* box) { return is_function(*box); };
  if (arguments.given.size() == 1 && std::ranges::any_of(arguments[0].boxes, is_own))
    return arguments[0];
  Possible all = self | arguments.from(0);
  for (const auto& [name, given] : arguments.named) {
    all.add(given);
  }
  const Possible part = Heap::anything_in(all);
  Possible functions{.boxes = all.boxes};
  std::erase_if(functions.boxes,
                [&](Box* box) { return part.boxes.contains(box) || self.boxes.contains(box); });
  const Possible returned = call(place, functions, {.given = {part, part}});
  all.kinds &= ~kWord | self.kinds | arguments[0].kinds;
  return Heap::anything_in(all | returned) | Possible{kUnsure};
}

}  // namespace chunkwise::words
