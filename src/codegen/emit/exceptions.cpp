// Which of the exceptions that native code knows are instances of a class.
#include "codegen/emit/emitters.h"
#include "codegen/emit/unsupported.h"

namespace chunkwise::codegen {
namespace {

uint32_t bit(Failure failure) {
  return 1U << static_cast<int>(failure);
}

// The failures that `except type` catches.
uint32_t failures_caught_by(const Value& type) {
  if (type.kind() == Kind::kTuple) {
    uint32_t all = 0;
    for (const Value& item : type.items())
      all |= failures_caught_by(item);
    return all;
  }
  if (!type.bound()) throw Unsupported("an `except` clause does not name its classes");
  if (type.kind() != Kind::kLibrary || !type.text().starts_with("builtins.")) return 0;
  const std::string_view name = type.text().substr(std::string_view("builtins.").size());
  if (name == "Exception" || name == "BaseException") return ~bit(Failure::kGiveUp);
  if (name == "LookupError") return bit(Failure::kKeyError) | bit(Failure::kIndexError);
  if (name == "ArithmeticError")
    return bit(Failure::kZeroDivisionError) | bit(Failure::kOverflowError);
  return bit(failure_named(name)) & ~bit(Failure::kGiveUp);
}

}  // namespace

uint32_t failures_of_class(Ref type) {
  if (!type->is_spread(Tag::kTuple)) return failures_caught_by(type->constant);
  uint32_t all = 0;
  for (const Ref item : type->items)
    all |= failures_of_class(item);
  return all;
}

Ref emit_exception_test(Flow& f, Ref exception, Ref type) {
  f.guard(f.CreateIsNotNull(exception->payload));
  return f.boolean(f.is_among(exception->payload, failures_of_class(type)));
}

}  // namespace chunkwise::codegen
