#include "codegen/native_engine.h"

#include <algorithm>

#include "base/codec.h"
#include "codegen/loader.h"
#include "codegen/machine/session.h"
#include "runtime/progress.h"

namespace chunkwise {
namespace codegen {
namespace {

struct Entries {
  Kernel body = nullptr;
  Kernel finish = nullptr;
};

class NativeEngine : public Engine {
 public:
  NativeEngine(const Program& program, const Manifest& manifest, Entries entries,
               const EngineInputs& inputs, Library& library)
      : entries_(entries), carry_(program.carry()), session_(program, manifest, inputs, library) {}

  bool fits(VariableIndex variable) const {
    return Tags::of_bits(session_.manifest.variable_tags[variable])
        .has(session_.variables[variable].tag);
  }

  bool start(std::span<const Value> carry) override {
    session_.clear_calls();
    session_.dictionaries.begin_cursor();
    if (session_.machine.heap().collection_due()) session_.collect_garbage();
    try {
      for (size_t i = 0; i < carry_.size(); ++i) {
        session_.variables[carry_[i]] = session_.machine.to_cell(carry[i]);
      }
    } catch (const Raised&) {
      return false;
    }
    return std::ranges::all_of(carry_, [&](VariableIndex variable) { return fits(variable); });
  }

  size_t run(const ColumnBatch& batch, size_t begin, size_t end) override {
    session_.dictionaries.begin_batch(batch);
    Frame& frame = session_.frame;
    Selection& selection = session_.selection;
    for (size_t base = begin; base < end; base += kBlockRows) {
      frame.base = static_cast<int64_t>(base);
      selection.begin_block(frame, std::min(kBlockRows, end - base), session_.manifest.has_filter);
      int64_t position = 0;
      do {
        position = call(entries_.body, position, selection.size());
        if (position < 0) return base + frame.selection[~position];
      } while (position < selection.size());
    }
    return end;
  }

  FloatAddends float_addends(SinkIndex sink) override {
    return session_.sinks[sink].addends().floats();
  }
  void drop_addends(SinkIndex sink) override { session_.sinks[sink].addends().clear(); }

  std::optional<Stretch> take() override {
    if (entries_.finish != nullptr && call(entries_.finish, 0, 1) < 0) return std::nullopt;
    Stretch stretch;
    try {
      for (NativeSink& sink : session_.sinks)
        stretch.calls.push_back(sink.take());
      std::vector<Cell> carry;
      for (const VariableIndex variable : carry_)
        carry.push_back(session_.variables[variable]);
      for (const Cell cell : carry)
        stretch.carry.push_back(session_.machine.to_value(cell));
      session_.machine.require_trees(carry);
    } catch (const Raised&) {
      return std::nullopt;
    }
    session_.clear_calls();
    return stretch;
  }

 private:
  // UBSan would look for a signature in front of the kernel.
  [[clang::no_sanitize("function")]] int64_t call(Kernel kernel, int64_t begin, int64_t end) {
    if (session_.machine.heap().collection_due()) session_.collect_garbage();
    session_.frame.end = end;
    const int64_t reached = kernel(&session_.frame, begin);
    note_progress();
    if (session_.fold_failure) std::rethrow_exception(session_.fold_failure);
    for (NativeSink& sink : session_.sinks)
      sink.addends().settle();
    return reached;
  }

  const Entries entries_;
  const std::vector<VariableIndex> carry_;
  Session session_;
};

}  // namespace
}  // namespace codegen

struct NativeCode::Loaded {
  const Program& program;
  const codegen::Manifest manifest;
  const codegen::LoadedObject object{manifest.machine_code};
};

NativeCode::NativeCode(const Program& program, std::string_view object)
    : loaded_(new Loaded{program, decode<codegen::Manifest>(object)}) {}

NativeCode::~NativeCode() = default;

std::unique_ptr<Engine> NativeCode::make_engine(const EngineInputs& inputs,
                                                Library& library) const {
  using namespace codegen;  // NOLINT(google-build-using-namespace)
  const Program& program = loaded_->program;
  const Entries entries{reinterpret_cast<Kernel>(loaded_->object.symbol(kBodySymbol)),
                        reinterpret_cast<Kernel>(loaded_->object.symbol(kFinishSymbol))};
  try {
    auto engine =
        std::make_unique<NativeEngine>(program, loaded_->manifest, entries, inputs, library);
    for (VariableIndex i = 0; i < program.variables.size(); ++i) {
      if (program.variables[i].role == Role::kConstant && !engine->fits(i)) return nullptr;
    }
    return engine;
  } catch (const Raised&) {
    return nullptr;
  }
}

}  // namespace chunkwise
