// The emitters of each family of operations. They call one another. Each does inline what is
// frequent and simple, and leaves the rest to apply().
#pragma once

#include <string_view>

#include "base/text.h"
#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// Splitting a value with more tags than this would cost more code than it saves time.
inline constexpr int kMostTagsToSplit = 6;

inline Instruction operation(Op op, const Name& name = {}) {
  return {.op = op, .name = name};
}

inline std::optional<int64_t> literal_int(Ref value) {
  return value->constant.kind() == Kind::kInt ? std::optional(value->constant.number())
                                              : std::nullopt;
}

// statements.cpp: inlines a function on its captures and parameters.
Ref emit_function(Flow& f, FunctionIndex function, const Refs& arguments);

// expressions.cpp: an instruction that has no blocks and does not jump. Null if it has no value.
Ref emit_expression(Flow& f, const Instruction& instruction, const Refs& arguments);

// exceptions.cpp: a bit for each Failure that is an instance of `type`; and isinstance().
uint32_t failures_of_class(Ref type);
Ref emit_exception_test(Flow& f, Ref exception, Ref type);

// fields.cpp
Ref emit_field(Flow& f, ColumnIndex column);

// apply.cpp: calls the machine. The first form works out the result's type, and what is stored
// where.
Ref apply(Flow& f, const Instruction& operation, const Refs& arguments);
Ref apply(Flow& f, const Instruction& operation, const Refs& arguments, StaticType result);

// results.cpp: the arguments are not spread.
StaticType infer_result(Flow& f, const Instruction& operation, const Refs& arguments);
// The part of a container that `key` leads to.
std::string part_for(Ref key);

// arithmetic.cpp
Ref emit_binary(Flow& f, const Name& name, Ref left, Ref right, bool in_place = false);
Ref emit_unary(Flow& f, const Name& name, Ref value);
// For operands that may be too many things to split: `on_numbers` gets them if both turn out to be
// ints or floats. Null for other operands.
Ref try_as_numbers(Flow& f, Ref left, Ref right, llvm::function_ref<Ref(Ref, Ref)> on_numbers,
                   Flow::Path otherwise);
// Python's // and % on words.
Wire floor_quotient(Flow& f, Wire dividend, Wire divisor);
Wire floor_remainder(Flow& f, Wire dividend, Wire divisor);

// wide_ints.cpp: null unless it is one that is likely to go beyond 64 bits, and is done inline.
Ref emit_wide_binary(Flow& f, const Name& name, Ref left, Ref right);

// decimals.cpp: null if it is not one that is done inline. `otherwise` is for unusual values.
Ref emit_decimal_binary(Flow& f, const Name& name, Ref left, Ref right);
Ref emit_decimal_unary(Flow& f, const Instruction& operation, Ref value);
// If `run` begins by dividing Decimals only to round or order the result, the pair that stands for
// it.
Ref put_off_quotient(Flow& f, std::span<const Instruction> run, const Liveness& liveness,
                     const Refs& arguments);
// `Decimal(str(x))` of a float, given `str`'s call.
Ref emit_decimal_of_float(Flow& f, const Instruction& to_text, Ref number);
// A call of quantize, round, int and the like.
Ref emit_decimal_rounding(Flow& f, const Instruction& call, const Refs& arguments);
Ref emit_quotient_order(Flow& f, const Name& name, Ref left, Ref right);
Wire emit_decimal_order(Flow& f, llvm::CmpInst::Predicate predicate, Ref left, Ref right,
                        Flow::Path otherwise);
// The double nearest to a Decimal or an int, if no other value of its length shares it; else NaN.
Wire decimal_as_double(Flow& f, Ref number);

// comparisons.cpp
Wire emit_truth(Flow& f, Ref value);
Ref emit_compare(Flow& f, const Name& name, Ref left, Ref right);
Ref emit_tag_test(Flow& f, Ref value, Tags tags);

// containers.cpp
Ref emit_get_item(Flow& f, Ref container, Ref key);
void emit_set_item(Flow& f, Ref container, Ref key, Ref value);
Ref emit_unpack(Flow& f, const Instruction& instruction, Ref iterable);
Ref emit_list(Flow& f, const Refs& items, int64_t least_room = 0);
// Null if it is not one that is done inline.
Ref emit_container_method(Flow& f, const Instruction& call, const Refs& arguments);

// sequences.cpp: null if it is not one that is done inline.
Ref emit_slice(Flow& f, Ref sequence, Ref slice);
Ref emit_concatenation(Flow& f, Ref left, Ref right);
// The number of a spread tuple that stands for a list, as the right side of one `+`.
inline constexpr int64_t kUnmadeList = -2;
// What a call of sorted() would put in its list, as a tuple.
Ref emit_sorted_items(Flow& f, const Instruction& call, const Refs& arguments);

// iteration.cpp: `turn` gets each item, and the join at which to go round again.
void emit_for_each(Flow& f, Ref iterable, Wanted at_head, Join& done,
                   llvm::function_ref<void(Ref, Join&)> turn);
// An iterator or a view that is not in memory, or null. Nothing may get it but one loop or
// reduction, or one call that `takes_walks` and whose result goes the same way.
Ref emit_walk(Flow& f, const Instruction& call, const Refs& arguments);
bool takes_walks(const Instruction& call);

// reductions.cpp: null if it is not one that is done inline. It is if it goes through a walk.
Ref emit_reduction(Flow& f, const Instruction& call, const Refs& arguments);
bool is_reduction(const Instruction& call);

// objects.cpp
Ref emit_make_object(Flow& f, const Instruction& instruction, const Refs& arguments);
Ref emit_type_of(Flow& f, const Instruction& call, Ref value);
Ref emit_get_attribute(Flow& f, const Instruction& instruction, Ref object);
void emit_set_attribute(Flow& f, const Instruction& instruction, Ref object, Ref value);
Ref emit_method_call(Flow& f, const Instruction& call, const Refs& arguments);
Ref emit_call(Flow& f, Ref callee, const Refs& arguments,
              const std::vector<std::string>& keywords = {});

// library.cpp
Ref emit_library_call(Flow& f, const Instruction& call, const Refs& arguments);
// list(map(function, iterable)).
Ref emit_mapped(Flow& f, Ref function, Ref iterable);
// A call with a `key` function. Null for any other.
Ref emit_keyed_call(Flow& f, const Instruction& call, const Refs& arguments);

// math.cpp: null if it is not one that is done inline.
Ref emit_math(Flow& f, const Instruction& call, const Refs& arguments);

// sinks.cpp
// While a kernel runs, the lengths of its lists of addends are in slots.
void load_addend_counts(Flow& f);
void store_addend_counts(Flow& f);
void emit_sink_call(Flow& f, SinkIndex sink, const Refs& arguments);

}  // namespace chunkwise::codegen
