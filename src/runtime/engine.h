// What runs a piece program over records: native code, or the Python engine. One thread each.
//
// An engine never undoes anything. When it meets a record that it cannot finish it says so, and
// its caller starts it again and stops short of that record. An engine that has thrown
// std::bad_alloc may only be destroyed.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/column_batch.h"
#include "runtime/calls.h"
#include "runtime/collector.h"

namespace chunkwise {

// The live values and options of one round.
struct EngineInputs {
  std::vector<Value> values;  // By variable: kConstant ones, and the carry at loop entry.
  std::vector<SinkOptions> sinks;

  CW_FIELDS(sinks, values)
};

// What a stretch of records came to.
struct Stretch {
  std::vector<CallTable> calls;  // By sink.
  std::vector<Value> carry;      // As Program::carry() lists it.
};

class Engine {
 public:
  virtual ~Engine() = default;

  // Forgets all calls and sets the carry. False if this engine cannot hold that carry. The batches
  // that follow come from a new cursor.
  virtual bool start(std::span<const Value> carry) = 0;

  // Whether run() takes ColumnView::decimal_words.
  virtual bool reads_decimal_words() const { return false; }

  // Columns that run() may well need for few rows, and takes from a batch's LateColumns.
  virtual std::vector<ColumnIndex> late_columns() const { return {}; }

  // Runs the body on rows [begin, end). Returns `end`, or the first row that it could not finish
  // exactly, for whatever reason; then only start() may follow. Throws FoldFailed.
  virtual size_t run(const ColumnBatch& batch, size_t begin, size_t end) = 0;

  // The addends that a sink has listed and still holds, if this engine keeps them as floats. Once
  // they are dropped, take() lists only later ones.
  virtual FloatAddends float_addends(SinkIndex /*sink*/) { return {}; }
  virtual void drop_addends(SinkIndex /*sink*/) {}

  // take() would give at least this many calls of the sink.
  virtual uint64_t least_calls(SinkIndex /*sink*/) const { return 0; }

  // About what each group of an int sum has come to so far. Empty if that is not at hand.
  virtual std::vector<int64_t> rough_totals(SinkIndex /*sink*/) { return {}; }

  // If it `hands_over_calls`: gives the calls that a sink has had so far, which it then forgets.
  // None if it could not do so exactly; then only start() may follow.
  virtual bool hands_over_calls() const { return false; }
  virtual std::optional<CallTable> take_calls(SinkIndex /*sink*/) { return std::nullopt; }
  // Later calls get no lower ticks.
  virtual void skip_to_tick(uint64_t /*tick*/) {}

  // Runs the program's Closing. False if it could not do so exactly; then only start() may follow.
  virtual bool close_group() = 0;

  // Runs the program's `finish` and hands over the calls made since the last start() or take().
  // run() may follow, and goes on from the same carry. None if it could not do so exactly.
  virtual std::optional<Stretch> take() = 0;
};

// CPython, for native code that needs a pure library function. None if the call raised, or its
// result is not plain data.
class Library {
 public:
  virtual ~Library() = default;

  // `call` is a kCallLibrary, kCallMethod, kGetAttribute, kFormat, kUnary, kBinary, kCompare or
  // kGetItem of the program.
  virtual std::optional<Value> evaluate(const Instruction& call,
                                        std::span<const Value> arguments) = 0;

  // The built-in exception that the last evaluate() raised, such as "ValueError"; else empty.
  virtual std::string last_raised() const = 0;

  // As cpython/decimal_context.h gives it.
  virtual Value decimal_context() const = 0;
};

}  // namespace chunkwise
