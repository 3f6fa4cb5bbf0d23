// The Python engine: runs a piece program on CPython's own objects, in a worker. It also answers
// native code's calls to the library.
#pragma once

#include <array>
#include <vector>

#include "cpython/interpreter.h"
#include "runtime/engine.h"

namespace chunkwise {

class PythonEngine : public Engine, public Library {
 public:
  // `program` must outlive the engine.
  explicit PythonEngine(const Program& program);

  // Comes before start(). `inputs` must stay valid until the next call. They are converted only if
  // the engine is started, which for a compiled program is rare.
  void set_inputs(const EngineInputs& inputs);

  bool start(std::span<const Value> carry) override;
  size_t run(const ColumnBatch& batch, size_t begin, size_t end) override;
  size_t least_calls(SinkIndex sink) const override { return collectors_[sink].least_size(); }
  bool close_group() override;
  std::optional<Stretch> take() override;

  // How many it has run since the last time.
  uint64_t take_records_run() { return std::exchange(records_run_, 0); }

  std::optional<Value> evaluate(const Instruction& call, std::span<const Value> arguments) override;
  std::string last_raised() const override { return last_raised_; }
  Value decimal_context() const override;

 private:
  // False if `body` met something that the driver must deal with.
  template <class Body>
  bool attempt(Body body);
  // Unbound unless it is one.
  Value simple_value(PyObject* object, bool in_tuple = false);
  void emit(SinkIndex index, std::span<PyObject* const> arguments);
  void collect(SinkIndex sink, std::span<PyObject* const> arguments);
  void set_constants();
  void forget_groups();
  const Step& step_for(const Instruction& call, size_t arguments);
  py::object argument_for(const Value& value);

  const Program& program_;
  const std::vector<VariableIndex> carried_;
  const RecordClass records_;
  Arrivals arrivals_;
  Definitions definitions_;
  std::vector<py::object> variables_;
  Interpreter interpreter_;

  const EngineInputs* inputs_ = nullptr;
  bool constants_set_ = false;
  std::vector<Collector> collectors_;
  std::vector<py::dict> groups_;  // By sink: the numbers of some of a sum's groups.
  std::vector<Value> emitted_;
  std::array<std::pair<py::object, Value>, 61> recent_texts_;  // By address.
  uint64_t tick_ = 0;
  uint64_t records_run_ = 0;
  std::string last_raised_;
  struct Crossings;
  std::shared_ptr<Crossings> crossings_;
};

}  // namespace chunkwise
