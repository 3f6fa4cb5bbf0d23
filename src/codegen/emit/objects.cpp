// Records, the job's own objects and functions, and calls whose target is a value.
#include "machine/objects.h"

#include <algorithm>

#include "codegen/emit/compared_forms.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/tables.h"
#include "codegen/emit/times.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kInstances = Tag::kObject | kFixedFields;
constexpr int kMaxBases = 16;

using Members = std::map<std::string, FunctionIndex> Class::*;

std::optional<FunctionIndex> find_member(const Program& program, int64_t number, Members members,
                                         const std::string& name) {
  std::vector<int64_t> classes = {number};
  for (size_t i = 0; i < classes.size() && i < kMaxBases; ++i) {
    if (static_cast<size_t>(classes[i]) >= program.classes.size()) continue;
    const Class& type = program.classes[classes[i]];
    if (const auto found = (type.*members).find(name); found != (type.*members).end())
      return found->second;
    for (const Value& base : type.bases) {
      if (base.kind() == Kind::kInt) classes.push_back(base.number());
    }
  }
  return std::nullopt;
}

// Emits `path` for each class or function that `value` may be of, and gives up on any other.
Ref by_number(Flow& f, Ref value, llvm::function_ref<Ref(int64_t)> path) {
  if (value->spread) return path(value->spread->number);
  if (value->constant.kind() == Kind::kObject) return path(value->constant.number());
  const TypeGraph::Node& node = f.types.node(value->type.node);
  const std::set<int64_t>& known = value->is(Tag::kFunction) ? node.functions : node.classes;
  const std::vector<int64_t> numbers(known.begin(), known.end());
  const Wire actual = emit_number_of(f, value);
  Join join(f);
  for (const int64_t number : numbers) {
    f.when(
        f.CreateICmpEQ(actual, f.word(number)),
        [&] {
          join.arrive(path(number));
          throw DeadEnd();
        },
        Odds::kLikely);
  }
  join.take([&]() -> Ref { f.give_up(); });
  return join.finish();
}

Ref item_at(Flow& f, Ref aggregate, size_t position) {
  if (aggregate->spread) {
    if (position >= aggregate->items.size()) f.give_up();
    return aggregate->items[position];
  }
  f.guard(f.CreateICmpUGT(f.size_of(aggregate), f.getInt64(position)));
  return f.load_cell(f.item_address(aggregate, f.getInt64(position)),
                     f.types.load(aggregate->type.node, part_at(position)));
}

Ref field_of_record(Flow& f, Ref record, const std::string& name) {
  const auto& columns = f.program.record_columns;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (f.program.record_schema().columns[columns[i]].name == name) return item_at(f, record, i);
  }
  f.give_up();
}

Ref attribute_of_instance(Flow& f, const Instruction& instruction, Ref object, int64_t number) {
  const std::string& name = instruction.name;
  const Class& type = f.program.classes[number];
  if (const auto getter = find_member(f.program, number, &Class::properties, name)) {
    return emit_function(f, *getter, {object});
  }
  const auto class_constant = [&] {
    const auto found = type.constants.find(name);
    if (found == type.constants.end()) f.give_up();
    return f.literal(found->second);
  };
  if (object->is(kFixedFields)) {
    const auto field = std::ranges::find(type.fields, name);
    return field == type.fields.end() ? class_constant()
                                      : item_at(f, object, field - type.fields.begin());
  }
  const std::span<const Value> given = object->constant.items();
  for (size_t i = 0; !type.is_mutable() && i + 1 < given.size(); i += 2) {
    if (given[i].text() == name) return f.literal(given[i + 1]);
  }
  const StaticType held = f.types.load(object->type.node, part_named(name));
  if (object->invariant && !type.constants.contains(name))
    return apply(f, instruction, {object}, held);
  const Wire address = emit_lookup(f, object, f.literal(Value::str(name)));
  return f.choose(
      f.CreateIsNotNull(address), [&] { return f.load_cell(address, held); }, class_constant,
      Odds::kLikely);
}

Ref call_function(Flow& f, Ref function, const Refs& arguments) {
  return by_number(f, function, [&](int64_t number) {
    Refs all;
    for (size_t i = 0; i < f.program.functions[number].captures; ++i)
      all.push_back(item_at(f, function, i));
    all.insert(all.end(), arguments.begin(), arguments.end());
    return emit_function(f, number, all);
  });
}

Ref call_library_value(Flow& f, Ref callee, Instruction call, const Refs& arguments) {
  const std::set<std::string> names = callee->constant.bound()
                                          ? std::set{std::string(callee->constant.text())}
                                          : f.types.node(callee->type.node).libraries;
  Join join(f);
  for (const std::string& name : names) {
    call.name = name;
    const Wire matches =
        callee->constant.bound()
            ? f.getTrue()
            : f.CreateICmpEQ(callee->payload, f.literal(Value::library(name))->payload);
    if (matches == f.getTrue()) return emit_library_call(f, call, arguments);
    f.when(matches, [&] {
      join.arrive(emit_library_call(f, call, arguments));
      throw DeadEnd();
    });
  }
  join.take([&]() -> Ref { f.give_up(); });
  return join.finish();
}

// operator.itemgetter(...) and attrgetter(...), as key functions.
Ref call_getter(Flow& f, const Value& getter, Ref argument) {
  Refs parts;
  for (const Value& item : getter.items()) {
    parts.push_back(
        getter.text() == "operator.itemgetter"
            ? emit_get_item(f, argument, f.literal(item))
            : emit_get_attribute(f, operation(Op::kGetAttribute, item.text()), argument));
  }
  return parts.size() == 1 ? parts[0] : f.aggregate({}, std::move(parts));
}

Ref bit_length(Flow& f, Ref number) {
  const Wire size = f.CreateBinaryIntrinsic(llvm::Intrinsic::abs, number->payload, f.getFalse());
  return f.integer(
      f.CreateSub(f.word(64), f.CreateBinaryIntrinsic(llvm::Intrinsic::ctlz, size, f.getFalse())));
}

}  // namespace

Ref emit_make_object(Flow& f, const Instruction& instruction, const Refs& arguments) {
  const Class& type = f.program.classes[instruction.index];
  if (type.kind == ClassKind::kException) return f.make({Tag::kException}, f.word(0));
  if (type.kind == ClassKind::kEnum) f.give_up();
  if (type.has_fixed_fields()) {
    f.types.note_number(f.types.node_at(f.site), tag_of_instances(type), instruction.index);
    Refs fields;
    for (const std::string& field : type.fields) {
      const auto given = std::ranges::find(instruction.keywords, field);
      if (given == instruction.keywords.end()) f.give_up();
      fields.push_back(arguments[given - instruction.keywords.begin()]);
    }
    return f.aggregate({tag_of_instances(type), instruction.index}, std::move(fields));
  }
  return emit_table(f, Tag::kObject, instruction.index, instruction.keywords, arguments);
}

Ref emit_type_of(Flow& f, const Instruction& call, Ref value) {
  constexpr Tags kOwn = Tag::kObject | Tag::kNamedTuple;
  static constexpr std::pair<Tag, const char*> kPlain[] = {
      {Tag::kInt, "builtins.int"}, {Tag::kFloat, "builtins.float"}, {Tag::kStr, "builtins.str"}};
  return f.split(value, {kOwn, Tag::kInt, Tag::kFloat, Tag::kStr}, [&](Ref one) {
    for (const auto& [tag, name] : kPlain) {
      if (one->is(tag)) return f.literal(Value::library(name));
    }
    if (!one->is(kOwn)) return apply(f, call, {one});
    return by_number(f, one->tags().count() == 1 ? one : f.boxed(one), [&](int64_t number) {
      return f.literal(Value::of_text(Kind::kBuilt, "class", {Value::integer(number)}));
    });
  });
}

Ref emit_get_attribute(Flow& f, const Instruction& instruction, Ref object) {
  if (object->tags().count() > kMostTagsToSplit) {
    return f.split(object, {Tag::kObject, Tag::kTimestamp, Tag::kTimedelta}, [&](Ref one) {
      return one->tags().count() == 1 ? emit_get_attribute(f, instruction, one)
                                      : apply(f, instruction, {one});
    });
  }
  return f.split(
      object,
      {Tag::kRecord, Tag::kObject, Tag::kNamedTuple, Tag::kSecondRecord, Tag::kNone,
       Tag::kTimestamp, Tag::kTimedelta, Tag::kDatetime},
      [&](Ref one) {
        if (one->is(Tag::kNone) && !instruction.name.text().starts_with("__"))
          f.raise(Failure::kAttributeError);
        if (one->is(Tag::kRecord)) return field_of_record(f, one, instruction.name);
        if (one->is(kInstances)) {
          return by_number(f, one, [&](int64_t number) {
            return attribute_of_instance(f, instruction, one, number);
          });
        }
        if (one->is(Tag::kDeque) && instruction.name == Operation::kMaxlen) {
          const Wire most = f.load_word(one->payload, offsetof(Object, number));
          return f.select(f.CreateICmpSLT(most, f.word(0)), f.none(), f.integer(most));
        }
        if (one->is(kDicts) && among(instruction.name, {Operation::kGet, Operation::kGetItem})) {
          return f.aggregate({Tag::kMethod, instruction.name == Operation::kGet ? 1 : 0}, {one});
        }
        const Ref member = emit_time_attribute(f, instruction.name, one);
        return member != nullptr ? member : apply(f, instruction, {one});
      });
}

void emit_set_attribute(Flow& f, const Instruction& instruction, Ref object, Ref value) {
  object = f.expect(object, Tag::kObject);
  value = f.boxed(value);
  f.types.store(object->type.node, part_named(instruction.name), value->type);
  by_number(f, object, [&](int64_t number) -> Ref {
    const Class& type = f.program.classes[number];
    if (type.frozen || type.kind == ClassKind::kEnum) f.give_up();
    if (find_member(f.program, number, &Class::properties, instruction.name)) {
      f.leave_to_python("the property " + instruction.name.text() + " is assigned to");
    }
    return nullptr;
  });
  f.store_cell(value, emit_place(f, object, f.literal(Value::str(instruction.name))));
}

Ref emit_method_call(Flow& f, const Instruction& call, const Refs& arguments) {
  const auto on_instance = [&](const Refs& all, int64_t number) {
    const auto method = find_member(f.program, number, &Class::methods, call.name);
    if (method && !call.keywords.empty())
      f.leave_to_python(call.name.text() + " is called with keywords");
    if (method) return emit_function(f, *method, all);
    if (all[0]->is(kFixedFields)) return apply(f, call, all);
    const Ref callee =
        attribute_of_instance(f, operation(Op::kGetAttribute, call.name), all[0], number);
    return emit_call(f, callee, {all.begin() + 1, all.end()}, call.keywords);
  };
  const auto on = [&](Ref self) {
    Refs all = arguments;
    all[0] = self;
    if (self->is(Tag::kNone) && !call.name.text().starts_with("__"))
      f.raise(Failure::kAttributeError);
    if (self->is(kInstances))
      return by_number(f, self, [&](int64_t number) { return on_instance(all, number); });
    if (call.name == Operation::kStrftime && all.size() == 2)
      all[0] = coarsened_for(f, self, all[1]);
    Ref result = emit_time_method(f, call, all);
    if (result == nullptr) result = emit_decimal_rounding(f, call, all);
    if (all.size() == 1 && among(call.name, {Operation::kCopyNegate, Operation::kCopyAbs}))
      result = emit_decimal_unary(f, call, self);
    if (all.size() == 1 && call.name == "bit_length" && self->is(Tag::kInt))
      result = bit_length(f, self);
    if (result == nullptr) result = emit_container_method(f, call, all);
    if (result == nullptr) result = emit_keyed_call(f, call, all);
    return result != nullptr ? result : apply(f, call, all);
  };
  if (arguments[0]->tags().count() > kMostTagsToSplit)
    return f.split(arguments[0], {Tag::kObject, Tag::kTimedelta}, on);
  return f.split(arguments[0],
                 {Tag::kObject, Tag::kNamedTuple, Tag::kSecondRecord, Tag::kList, Tag::kDeque,
                  Tag::kNone, Tag::kTimestamp, Tag::kTimedelta, Tag::kDatetime},
                 on);
}

Ref emit_call(Flow& f, Ref callee, const Refs& arguments,
              const std::vector<std::string>& keywords) {
  return f.split(callee, {Tag::kFunction, Tag::kLibrary}, [&](Ref one) {
    if (one->is(Tag::kLibrary)) {
      return call_library_value(f, one, {.op = Op::kCallLibrary, .keywords = keywords}, arguments);
    }
    if (!keywords.empty()) f.leave_to_python("a function value is called with keywords");
    if (one->is(Tag::kFunction)) return call_function(f, one, arguments);
    if (one->is_spread(Tag::kMethod) && arguments.size() == 1) {
      if (one->spread->number == 0) return emit_get_item(f, one->items[0], arguments[0]);
      return emit_method_call(f, operation(Op::kCallMethod, "get"), {one->items[0], arguments[0]});
    }
    if (arguments.size() == 1 && one->is(Tag::kBuilt) &&
        among(one->constant.text(), {"operator.itemgetter", "operator.attrgetter"})) {
      return call_getter(f, one->constant, arguments[0]);
    }
    f.give_up();
  });
}

}  // namespace chunkwise::codegen
