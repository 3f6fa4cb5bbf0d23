#include "driver/put_off_dicts.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "driver/loop_runner.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/inputs.h"
#include "frontend/remote/stand_in.h"
#include "frontend/uses/entry_uses.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

// Each reads the table again, which costs about a fifth of building the dicts.
constexpr int kMostLoopsAtLeadingKey = 4;

// The name under which a loop's being put off is banned, like a model.
std::string ban_of(const LoweredLoop& loop) {
  return fmt::format("<put off {}:{}>", loop.program.files.front(), loop.line.line);
}

// Follows the dicts out of the functions that only return them.
std::optional<EntryLoops> later_loops(const Nest& nest, const Names& dicts, bool is_model_result) {
  std::optional<EntryLoops> found;
  if (is_model_result) found = {.returns = true};
  auto frame = nest.back().frame;
  for (; !frame.is_none() && (!found || found->returns); frame = frame.attr("f_back")) {
    const Node* const function = current_run().source.definition_of(frame.attr("f_code"));
    if (function == nullptr) return std::nullopt;
    if (Models::get().holds(*function)) continue;
    found = found ? find_entry_loops_of_result(*function, frame.attr("f_lineno").cast<uint32_t>())
                  : find_entry_loops(*function, nest.back().loop->end_line, dicts);
    if (!found) return std::nullopt;
  }
  return found && !found->returns ? found : std::nullopt;
}

// Whether a table with the dicts' keys for its own has them in Python's order.
bool can_sort_keys(const BuiltDicts& built) {
  return !built.has_tuple_keys && std::ranges::all_of(built.shapes, [](const HeldShape& shape) {
    // A stage that does meet None fails, so the job starts again.
    const Type key = without_none(shape.key);
    return is_totally_ordered(key) && (is_plain_type(key) || !Grouping::for_keys(key).by_identity);
  });
}

// A loop that was put off, with its variables as they were at its entry.
class SkippedLoop {
 public:
  SkippedLoop(const StreamContext& context, const LiveLoop& loop, BuiltDicts built, KeySet keys)
      : context(context),
        keys(std::move(keys)),
        lowered(loop.lowered),
        built(std::move(built)),
        definitions(loop.definitions),
        code_(loop, Inputs::kCodeOnly) {
    current_run().put_off_loops.insert(ban_of(lowered));
  }

  [[noreturn]] void give_up() const {
    CW_PROBE("driver.put_off_given_up");
    give_up_model(ban_of(lowered));
  }

  void require_fresh() {
    if (is_spent || !code_.unchanged()) give_up();
  }

  // The loop would not have raised.
  void note_run() {
    if (std::exchange(has_run_, true)) return;
    auto& waiting = current_run().put_off_loops;
    waiting.erase(waiting.find(ban_of(lowered)));
  }

  const StreamContext& context;
  const KeySet keys;
  const LoweredLoop lowered;
  const BuiltDicts built;
  Definitions definitions;
  bool is_spent = false;  // A reader has changed the dicts, or kept a part that could change.

 private:
  Inputs code_;
  bool has_run_ = false;
};

class PutOffDict : public Remote {
 public:
  PutOffDict(std::shared_ptr<SkippedLoop> builder, size_t index)
      : builder(std::move(builder)), index(index) {}

  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    builder->give_up();
  }
  py::object fill(py::handle /*collection*/) override { builder->give_up(); }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  bool can_stream() const override { return true; }
  bool sorts_keys() const override { return can_sort_keys(builder->built); }
  std::unique_ptr<RecordStream> open(const StandInView& view) override;

  std::optional<uint64_t> size() override {
    if (builder->is_spent) builder->give_up();
    if (!size_) size_ = Models::get().helper("length")(stand_in).cast<uint64_t>();
    return size_;
  }

  const std::shared_ptr<SkippedLoop> builder;
  const size_t index;   // Among those that it builds.
  py::handle stand_in;  // Which holds this.

 private:
  std::optional<uint64_t> size_;
};

class FusedStream : public RecordStream, PutOffSource {
 public:
  FusedStream(const PutOffDict& dict, StandInView view)
      : builder_(dict.builder),
        index_(dict.index),
        view_(std::move(view)),
        runner_(builder_->context, nullptr, this) {}

  py::object next(const Asker& asker) override {
    if (std::exchange(has_run_, true)) return {};
    builder_->require_fresh();
    runner_.take_asker(asker);
    const auto result = runner_.run(asker, builder_->keys);
    const auto* const outcome = std::get_if<PassOutcome>(&result);
    if (outcome == nullptr || outcome->stop) give_up();
    builder_->note_run();
    builder_->is_spent = spends_;
    return {};
  }

 private:
  [[noreturn]] void give_up() const override { builder_->give_up(); }

  std::vector<uint32_t> classes_in(Definitions& definitions) const {
    std::vector<uint32_t> classes;
    for (const py::object& type : builder_->definitions.classes) {
      const auto known = std::ranges::find_if(
          definitions.classes, [&](const py::object& each) { return each.is(type); });
      classes.push_back(known != definitions.classes.end() ? known - definitions.classes.begin()
                                                           : definitions.add_class(type));
    }
    return classes;
  }

  EntrySource for_lowering() override {
    return {view_.owner, view_.part, [this](Definitions& definitions) {
              HeldShape shape = builder_->built.shapes[index_];
              shape.classes = classes_in(definitions);
              shape.key = renumber_classes(shape.key, shape.classes);
              shape.value = renumber_classes(shape.value, shape.classes);
              return shape;
            }};
  }

  void fuse_into(LiveLoop& reader) override {
    const BuiltDicts& built = builder_->built;
    const std::vector<uint32_t> classes = reader.lowered.source->classes;
    Seam seam{.classes = classes, .sorts_keys = view_.is_sorted, .source = built.variables[index_]};
    for (const auto& [variable, object] : std::map(reader.stand_ins)) {
      const StandIn* const own = StandIn::of(object);
      const auto* const dict =
          own != nullptr ? dynamic_cast<const PutOffDict*>(own->remote().get()) : nullptr;
      if (dict == nullptr || dict->builder != builder_) continue;
      seam.shared.emplace_back(variable, built.variables[dict->index]);
      reader.lowered.facts[variable] = {.value = Value::none()};
      reader.stand_ins.erase(variable);
      reader.spots.erase(variable);
    }
    spends_ = !fuse(reader.lowered, builder_->lowered, built, seam) || reader.sets_entries;
    reader.entry_value = kNoRegister;
    for (const VariableFacts& facts : builder_->lowered.facts) {
      reader.places.push_back(Place::fixed(to_python(facts.value, builder_->definitions)));
    }
    reader.places.push_back(Place::fixed(Py_False));
  }

  const std::shared_ptr<SkippedLoop> builder_;
  const size_t index_;
  const StandInView view_;
  LoopRunner runner_;
  bool has_run_ = false;
  bool spends_ = false;
};

std::unique_ptr<RecordStream> PutOffDict::open(const StandInView& view) {
  return std::make_unique<FusedStream>(*this, view);
}

}  // namespace

std::optional<BuiltDicts> find_dicts_to_put_off(const Nest& nest, const LiveLoop& loop) {
  const LoweredLoop& lowered = loop.lowered;
  if (loop.writes.log || !loop.shortlists.empty() || lowered.grouper ||
      current_run().banned.contains(ban_of(lowered))) {
    return std::nullopt;
  }
  std::vector<VariableIndex> dicts;
  Names names;
  bool is_model_result = false;
  for (const auto& [variable, spot] : loop.spots) {
    const VariableFacts& facts = lowered.facts[variable];
    if (!facts.used_after || facts.value.kind() < Kind::kDict || facts.value.items().size() > 1) {
      continue;
    }
    if (!facts.may_hold || facts.leaders.count > 0 || spot.holders() > 1) return std::nullopt;
    dicts.push_back(variable);
    names.insert(spot.name());
    is_model_result = Models::get().holds(*nest.back().loop);
  }
  const auto loops = dicts.empty() ? std::nullopt : later_loops(nest, names, is_model_result);
  if (!loops || loops->count > kMostLoopsAtLeadingKey) return std::nullopt;
  std::optional<BuiltDicts> built = find_built_dicts(lowered);
  if (!built || built->variables != dicts || (loops->sorts_keys && !can_sort_keys(*built))) {
    return std::nullopt;
  }
  const bool gains = built->at_leading_key ? CW_OPTIMISE("fused_at_leading_key")
                                           : loops->count == 1 && !loops->sorts &&
                                                 CW_OPTIMISE("fused_after_regrouping");
  return gains ? built : std::nullopt;
}

void put_off(const StreamContext& context, const LiveLoop& loop, BuiltDicts built,
             const KeySet& keys, size_t receipt) {
  CW_PROBE("driver.put_off");
  const auto builder = std::make_shared<SkippedLoop>(context, loop, std::move(built), keys);
  for (size_t index = 0; index < builder->built.variables.size(); ++index) {
    const auto dict = std::make_shared<PutOffDict>(builder, index);
    const py::object stand_in = loop.spots.at(builder->built.variables[index]).install(dict);
    dict->stand_in = stand_in;
    note_collection(StandIn::of(stand_in)->name(),
                    "is never built: a loop over it takes each entry as it is completed");
  }
  context.receipts[receipt].mode = "parallel";
  context.receipts[receipt].engine = "native";
}

}  // namespace chunkwise
