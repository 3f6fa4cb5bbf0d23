#include "codegen/emit/compared_forms.h"

#include "codegen/emit/emitters.h"
#include "codegen/emit/tables.h"
#include "machine/order.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostFields = 8;

std::optional<int64_t> only_class_of(Flow& f, Ref value) {
  if (!value->is(Tag::kObject) || f.types.is_unknown(value->type.node)) return std::nullopt;
  const std::set<int64_t>& classes = f.types.node(value->type.node).classes;
  return classes.size() == 1 ? std::optional(*classes.begin()) : std::nullopt;
}

void expect_class(Flow& f, Ref value, int64_t number) {
  f.guard(f.CreateICmpEQ(emit_number_of(f, value), f.word(number)));
}

bool expect_member(Flow& f, Ref value, MemberEquality equality) {
  const std::optional<int64_t> number = only_class_of(f, value);
  if (!number || f.program.classes[*number].kind != ClassKind::kEnum ||
      equality_of_members(f.program.classes[*number]) != equality)
    return false;
  expect_class(f, value, *number);
  return true;
}

}  // namespace

Wire emit_number_of(Flow& f, Ref value) {
  if (value->constant.kind() == Kind::kObject) return f.word(value->constant.number());
  const auto load = [&] { return f.load_word(value->payload, offsetof(Object, number)); };
  // The vector loops can then use it.
  const Ref root = value->root();
  const bool is_there = root->invariant && root->unchecked_tag == nullptr && root->is(Tag::kObject);
  return is_there && root->payload == value->payload ? f.hoist(load) : load();
}

bool expect_unique_member(Flow& f, Ref value) {
  return expect_member(f, value, MemberEquality::kIdentity);
}

Ref emit_member_value(Flow& f, Ref value) {
  if (!expect_member(f, value, MemberEquality::kValue)) return nullptr;
  return emit_get_attribute(f, operation(Op::kGetAttribute, "value"), value);
}

std::optional<int64_t> dataclass_of(Flow& f, Ref value) {
  const std::optional<int64_t> number = only_class_of(f, value);
  if (!number) return std::nullopt;
  const Class& type = f.program.classes[*number];
  const auto is_plain = [&](const std::string& field) {
    return f.types.load(value->type.node, part_named(field)).tags.within(kImmediates | Tag::kStr);
  };
  const bool suits = type.kind == ClassKind::kDataclass && type.equality &&
                     type.fields.size() <= kMostFields &&
                     std::ranges::all_of(type.fields, is_plain);
  return suits ? number : std::nullopt;
}

Ref emit_compared_fields(Flow& f, Ref instance) {
  const int64_t number = dataclass_of(f, instance).value();
  expect_class(f, instance, number);
  Refs fields;
  for (const std::string& name : f.program.classes[number].fields) {
    const Wire address = emit_lookup(f, instance, f.literal(Value::str(name)));
    f.guard(f.CreateIsNotNull(address));
    fields.push_back(f.load_cell(address, f.types.load(instance->type.node, part_named(name))));
  }
  return f.aggregate({}, std::move(fields));
}

}  // namespace chunkwise::codegen
