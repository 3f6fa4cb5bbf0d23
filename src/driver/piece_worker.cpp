#include "driver/piece_worker.h"

#include <algorithm>
#include <list>

#include "base/checksum.h"
#include "base/codec.h"
#include "codegen/native_engine.h"
#include "cpython/decimal_context.h"
#include "cpython/package_calls.h"
#include "cpython/python_engine.h"
#include "driver/guard/client_python.h"
#include "frontend/client.h"
#include "frontend/scoped.h"
#include "runtime/piece_runner.h"

namespace chunkwise {
namespace {

// As objects they take several times as much, so a worker keeps few programs that have them.
constexpr size_t kLargeArguments = 1 << 20;
constexpr int kMostLargePrograms = 2;

// Most compiled programs never need the Python engine, and making one costs as much as a short
// piece.
class LazyPythonEngine final : public Engine, public Library {
 public:
  explicit LazyPythonEngine(const Program& program) : program_(program) {}

  void set_inputs(const EngineInputs& inputs) {
    inputs_ = &inputs;
    if (engine_) engine_->set_inputs(inputs);
  }
  uint64_t take_records_run() { return engine_ ? engine_->take_records_run() : 0; }

  bool start(std::span<const Value> carry) override { return made().start(carry); }
  size_t run(const ColumnBatch& batch, size_t begin, size_t end) override {
    return made().run(batch, begin, end);
  }
  uint64_t least_calls(SinkIndex sink) const override { return made().least_calls(sink); }
  bool close_group() override { return made().close_group(); }
  std::optional<Stretch> take() override { return made().take(); }

  std::optional<Value> evaluate(const Instruction& call,
                                std::span<const Value> arguments) override {
    return made().evaluate(call, arguments);
  }
  std::string last_raised() const override { return made().last_raised(); }
  Value decimal_context() const override { return current_decimal_context(); }

 private:
  PythonEngine& made() const {
    if (!engine_) engine_.emplace(program_).set_inputs(*inputs_);
    return *engine_;
  }

  const Program& program_;
  const EngineInputs* inputs_ = nullptr;
  mutable std::optional<PythonEngine> engine_;
};

// A program with its engines, set up for the round that last used it.
class LoadedProgram {
 public:
  LoadedProgram(Bytes bytes, std::string_view object)
      : bytes_(std::move(bytes)), program_(load_program(bytes_)), python_(program_) {
    if (!object.empty()) code_.emplace(program_, object);
  }

  bool is(const PieceCode& code, std::string_view object) const {
    return code_.has_value() != object.empty() && code.program == bytes_;
  }

  void prepare(const Bytes& arguments, std::string_view whole) {
    if (arguments == argument_bytes_) return follow_client(arguments_.client);
    native_.reset();
    argument_bytes_.clear();
    arguments_ = decode<RoundArguments>(whole);
    follow_client(arguments_.client);
    is_large_ = whole.size() > kLargeArguments;
    if (arguments_.inputs.values.size() != program_.variables.size() ||
        arguments_.inputs.sinks.size() != program_.sinks.size()) {
      throw Error(ErrorCode::kCorrupt, "a round's arguments do not fit its program");
    }
    python_.set_inputs(arguments_.inputs);
    if (code_) native_ = code_->make_engine(arguments_.inputs, python_);
    argument_bytes_ = arguments;
    name_ = checksum(arguments, checksum(bytes_));
  }

  // Its dataclasses compare as those of the client that was followed when they were made.
  bool is_for_another_client() const { return arguments_.client.minor != client_minor_; }

  bool has_large_arguments() const { return is_large_; }

  const Value& decimal_context() const { return arguments_.decimal_context; }

  PartialResult run(const Piece& piece, RecordSource& source, RunWriter* writer, Keeping keeping) {
    keeping.name ^= name_;
    PartialResult result = run_piece(program_, arguments_, {native_.get(), python_, take_warnings},
                                     piece, source, writer, keeping);
    result.costs.python_records = python_.take_records_run();
    if (native_) NativeCode::add_costs(*native_, result.costs);
    return result;
  }

 private:
  const Bytes bytes_;
  const Program program_;
  const uint32_t client_minor_ = followed_client.minor;
  Bytes argument_bytes_;
  RoundArguments arguments_;
  bool is_large_ = false;
  uint64_t name_ = 0;  // Of the program and its arguments.
  LazyPythonEngine python_;
  std::optional<NativeCode> code_;
  std::unique_ptr<Engine> native_;
};

}  // namespace

class PieceWorker::Cache {
 public:
  LoadedProgram& load(const PieceCode& code, std::string_view object, std::string_view arguments) {
    const auto found = std::ranges::find_if(
        programs_, [&](const auto& loaded) { return loaded.is(code, object); });
    if (found == programs_.end()) {
      programs_.emplace_front(code.program, object);
      if (programs_.size() > kMaxPrograms) programs_.pop_back();
    } else {
      programs_.splice(programs_.begin(), programs_, found);
    }
    LoadedProgram& loaded = programs_.front();
    if (arguments.size() > kLargeArguments) {
      int large = 1;
      programs_.remove_if([&](const LoadedProgram& other) {
        return &other != &loaded && other.has_large_arguments() && ++large > kMostLargePrograms;
      });
    }
    loaded.prepare(code.arguments, arguments);
    if (loaded.is_for_another_client()) {
      programs_.pop_front();
      return load(code, object, arguments);
    }
    if (loaded.decimal_context() != decimal_context_) {
      decimal_context_ = loaded.decimal_context();
      set_decimal_context(decimal_context_);
    }
    return loaded;
  }

  void clear() { programs_.clear(); }

 private:
  static constexpr size_t kMaxPrograms = 64;

  std::list<LoadedProgram> programs_;  // The most recently used first.
  Value decimal_context_;
};

PieceWorker::PieceWorker() : cache_(std::make_unique<Cache>()) {}
PieceWorker::~PieceWorker() = default;

auto PieceWorker::with_program(const PieceCode& code, std::string_view object,
                               std::string_view broadcast, auto use) {
  const Scoped leaving(on_new_character, OnNewCharacter::kRaise);
  try {
    return use(cache_->load(code, object, broadcast.empty() ? code.arguments : broadcast));
  } catch (const std::bad_alloc&) {
    cache_->clear();
    throw Error(ErrorCode::kOutOfMemory,
                "a piece of the job ran out of memory; keep less state, or raise job_memory_bytes");
  }
}

PartialResult PieceWorker::run(const PieceCode& code, std::string_view object, const Piece& piece,
                               RecordSource& source, RunWriter* writer, Keeping keeping,
                               std::string_view broadcast) {
  return with_program(code, object, broadcast, [&](LoadedProgram& program) {
    return program.run(piece, source, writer, keeping);
  });
}

void PieceWorker::load(const PieceCode& code, std::string_view object, std::string_view broadcast) {
  with_program(code, object, broadcast, [](const LoadedProgram&) {});
}

}  // namespace chunkwise
