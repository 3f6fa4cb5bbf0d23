#include "collections/held/solo.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "codegen/native_engine.h"
#include "collections/held/held_remote.h"
#include "cpython/objects.h"
#include "cpython/python_engine.h"
#include "frontend/demands/spread.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/stand_in.h"
#include "frontend/uses/liveness.h"
#include "plan/write/solo.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

constexpr uint64_t kMostRoom = uint64_t{8} << 30;

struct Declined {
  std::string reason;  // Empty if it is not worth telling.
};

// Some models count on being told how their loops are run, and a `return` needs CPython.
bool may_run_whole(const Nest& nest) {
  const auto returns = [](const Node& loop) {
    bool found = false;
    walk(loop, [&](const Node& node) {
      found |= node.kind == Syntax::kReturn && &node.enclosing_scope() == &loop.enclosing_scope();
      return !found;
    });
    return found;
  };
  return !nest.empty() && !takes_sort_keys_early(nest) &&
         std::ranges::none_of(nest, [&](const NestedLoop& level) {
           const std::string& function = level.loop->enclosing_scope().word("name");
           return level.out_of_step != nullptr || returns(*level.loop) ||
                  (Models::get().holds(*level.loop) && function.ends_with("_with_keys"));
         });
}

// Other names for the object must see its new contents.
void refill(py::handle container, const Value& contents, Definitions& definitions) {
  PyObject* const raw = container.ptr();
  const std::span<const Value> items = contents.items();
  const auto item = [&](size_t i) { return to_python(items[i], definitions); };
  container.attr("clear")();
  if (PyDict_Check(raw)) {
    for (size_t i = 0; i + 1 < items.size(); i += 2) {
      checked(PyObject_SetItem(raw, item(i).ptr(), item(i + 1).ptr()));
    }
    return;
  }
  const py::object add = container.attr(PySet_Check(raw) ? "add" : "append");
  for (size_t i = 0; i < items.size(); ++i) {
    add(item(i));
  }
}

class Solo {
 public:
  Solo(const StreamContext& context, const Nest& nest, LiveLoop loop)
      : context_(context), nest_(nest), loop_(std::move(loop)) {}

  void run(uint64_t turns) {
    require_worth(turns);
    note_dead_collections();
    auto planned = plan_solo(loop_.lowered);
    if (auto* reason = std::get_if<std::string>(&planned)) throw Declined{std::move(*reason)};
    plan_ = std::get<SoloPlan>(std::move(planned));
    require_sole_copies();
    for (const auto& [index, result] : plan_.results) {
      std::string reason = result.in_place ? loop_.why_not_refilled(index) : "";
      if (!reason.empty()) throw Declined{std::move(reason)};
    }
    commit(execute());
    CW_PROBE("driver.solo");
    for (const auto& [index, copy] : plan_.copies) {
      note_collection(plan_.program.variables[index].name,
                      "is read by the driver, for a loop that it runs alone in native code");
    }
  }

 private:
  void require_worth(uint64_t turns) const {
    uint64_t entries = 0;
    for (const auto& [index, stand_in] : loop_.stand_ins) {
      if (!loop_.lowered.facts[index].held || !HeldRemote::of(stand_in)->fits_in_driver()) {
        throw Declined{};
      }
    }
    for (const VariableFacts& facts : loop_.lowered.facts) {
      entries = std::max(entries, facts.held ? facts.held->size : facts.value.items().size() / 2);
      if (!facts.value.items().empty() && holds_nan(facts.value)) throw Declined{"it keeps a NaN"};
    }
    if (turns < entries / Spreader::kEntriesPerSoloTurn) throw Declined{};
  }

  // What the loop does to a held collection need not be kept if its one variable is not read again.
  void note_dead_collections() {
    for (const auto& [index, stand_in] : loop_.stand_ins) {
      const auto spot = loop_.spots.find(index);
      if (nest_.size() > 1 || spot == loop_.spots.end() || spot->second.holders() > 1) continue;
      const auto& [frame, loop, stage] = nest_.front();
      const std::string& name = loop_.lowered.program.variables[index].name;
      const Scope& scope = *loop->enclosing_scope().scope;
      if (!scope.locals.contains(name) || scope.introspects || scope.escaping.contains(name) ||
          loop_.closed_over.contains(loop_.places[index]) ||
          Place::in_frame(frame, name) != loop_.places[index]) {
        continue;
      }
      VariableFacts& facts = loop_.lowered.facts[index];
      facts.used_after = read_after(*loop, name);
      facts.layout_seen &= facts.used_after;
    }
    for (const auto& [index, stand_in] : loop_.stand_ins) {
      loop_.lowered.facts[index].elements_escape = false;
    }
  }

  // The loop's copy of an element must be the only one that it sees, or that outlives a change.
  void require_sole_copies() {
    std::vector<const Kinship*> others;
    for (const auto& [index, copy] : plan_.copies) {
      const HeldRemote::Ptr remote = HeldRemote::of(loop_.stand_ins.at(index));
      const Kinship& kin = remote->kin();
      const bool leaves =
          plan_.results.contains(index) || std::ranges::count(plan_.changes_elements, index) > 0;
      if ((leaves && (kin.is_shared() || kin.has_loans() || kin.has_repeats())) ||
          kin.has_lent(loop_.mutables) ||
          std::ranges::any_of(others, [&](const Kinship* other) { return kin.overlaps(*other); })) {
        throw Declined{fmt::format("the elements of `{}` are also reached in another way",
                                   plan_.program.variables[index].name)};
      }
      others.push_back(&kin);
    }
  }

  // Returns the carry.
  std::vector<Value> execute() {
    const Program& program = plan_.program;
    const Bytes object = context_.table.machine_code(encode(program));
    if (object.empty()) throw Declined{"it does not compile"};
    EngineInputs inputs{.values = std::move(plan_.values)};
    for (const auto& [index, copy] : plan_.copies) {
      const HeldCollection::Ptr held = HeldRemote::of(loop_.stand_ins.at(index))->whole();
      inputs.values[index] = Value::of_text(Kind::kBytes, read_copy(held, copy));
    }
    PythonEngine library(program);
    auto carry = NativeCode(program, object)
                     .run_once(inputs, library, std::min(Holding::driver_memory / 4, kMostRoom));
    if (!carry) throw Declined{"native code met something that only CPython does"};
    if (std::ranges::any_of(*carry, holds_nan)) throw Declined{"it keeps a NaN"};
    return std::move(*carry);
  }

  void commit(const std::vector<Value>& carry) {
    const CollectorPaused paused;
    const std::vector<VariableIndex> carried = plan_.program.carry();
    for (size_t i = 0; i < carried.size(); ++i) {
      const auto result = plan_.results.find(carried[i]);
      if (result == plan_.results.end()) continue;
      const Place& place = loop_.places[carried[i]];
      if (!result->second.in_place) {
        place.set(carry[i].bound() ? to_python(carry[i], loop_.definitions) : py::object());
      } else if (carry[i].bound()) {
        if (StandIn* stand_in = StandIn::of(place.get())) {
          stand_in->require_all_keys();
          stand_in->replace(nullptr);
        }
        refill(real_object(place.get(), ""), carry[i], loop_.definitions);
      }
    }
    loop_.finish();
  }

  const StreamContext& context_;
  const Nest& nest_;
  LiveLoop loop_;
  SoloPlan plan_;
};

}  // namespace

bool run_solo(const StreamContext& context, const Nest& nest, const RestOfLoop& rest,
              uint64_t turns) {
  TableRun& run = current_run();
  if (!may_run_whole(nest) || run.never_solo.contains(nest.front().loop)) return false;
  const UnguardedReads own;
  try {
    auto lowered = lower_rest(nest, context.source, context.records, rest);
    if (const auto* failure = std::get_if<NotLowered>(&lowered)) throw Declined{failure->reason};
    Solo(context, nest, std::get<LiveLoop>(std::move(lowered))).run(turns);
    return true;
  } catch (const Declined& declined) {
    if (declined.reason.empty()) return false;
    run.never_solo.insert(nest.front().loop);
    note_collection(fmt::format("the loop at line {}", nest.front().loop->line),
                    "is run by CPython: " + declined.reason);
    return false;
  }
}

}  // namespace chunkwise
