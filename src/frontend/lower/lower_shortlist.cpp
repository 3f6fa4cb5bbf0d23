// Appends to a list of which only the best few items matter (shortlist.h). They go, each with its
// sort key, to a list that the analysis may cut short; the driver then moves the items over.
#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/shortlist.h"
#include "program/operations.h"

namespace chunkwise {

namespace {

// Whether an instance's sort key, or how that compares, may depend on its class.
bool has_say(py::handle type, const Class& outline, const Node* key) {
  bool says = std::ranges::any_of(outline.methods, [](const auto& method) {
    return !among(method.first, {"__repr__", "__str__", "__format__"});
  });
  if (key == nullptr) return says;
  walk(*key, [&](const Node& node) {
    const auto member =
        node.kind == Syntax::kAttribute ? find_member(type, node.word("attr")) : std::nullopt;
    if (!member || member->is_field || !is_job_class(member->owner)) return true;
    const bool is_slot =
        Py_TYPE(member->value.ptr())->tp_descr_get != nullptr && !is_behaviour(member->value);
    says |= !is_slot;
    return true;
  });
  return says;
}

}  // namespace

// The whole list is sorted later, so the pass must see all of it: it is empty, and held once.
std::optional<Operand> Lowerer::append_to_shortlist(const Node& call) {
  const Node& receiver = call.at("func").at("value");
  if (call.at("func").word("attr") != Operation::kAppend || receiver.kind != Syntax::kName ||
      rest_ != nullptr || here_->loop == nullptr || here_->more_may_follow ||
      Models::get().holds(call) || assumptions_.keeps_all_items ||
      current_run().banned.contains(kShortlists)) {
    return std::nullopt;
  }
  const std::string& name = receiver.word("id");
  const auto [owner, local] = find_local(name);
  if (owner != here_ || local == nullptr || !local->place ||
      assumptions_.closed_over.contains(*local->place))
    return std::nullopt;
  const py::object list = local->place->get();
  if (!list || !PyList_CheckExact(list.ptr()) || py::len(list) > 0 || list.ref_count() > 2) {
    return std::nullopt;
  }
  const auto shortlist = find_shortlist(
      *here_->loop, name, [&](const Node& callee) { return library_callee(*here_, callee); });
  const auto is_hooked = [&](const Node* length) {
    return std::ranges::any_of(source_.units(), [&](const auto& unit) {
      return unit->flow.hook_of(length->at("func")) == FlowHook::kCallee;
    });
  };
  if (!shortlist || !std::ranges::all_of(shortlist->lengths, is_hooked)) return std::nullopt;
  const Node& written = *shortlist->limit;
  const Place limit = written.kind == Syntax::kConstant
                          ? Place::fixed(written.constant)
                          : *Place::in_frame(here_->frame, written.word("id"));
  if (!PyLong_CheckExact(limit.get().ptr()) || limit.get() <= py::int_(0)) return std::nullopt;

  Operand item = expression(call.at("args"));
  // A variable that starts as None seldom is one here, but would make the keys seem unordered.
  const bool is_key = shortlist->sorts_all && shortlist->key == nullptr;
  for (const Operand& part : is_key ? item.items : std::vector<Operand>()) {
    if (part.form != Form::kRegister || !part.place) continue;
    when(compare("is", part, Operand::none()), [&] { out_->stop(""); });
  }
  if (item.form == Form::kTuple) item.reg = reg(item);
  Operand key = item;
  // CPython raises at the sort, if it gets there, where this loop's handlers do not apply.
  if (shortlist->key != nullptr)
    stop_on("builtins.Exception", [&] { key = this->call(closure(*shortlist->key), {{item}}); });
  if (!shortlist->lengths.empty()) {
    const Place fresh = Place::in_cell(checked(PyCell_New(py::int_(0).ptr())));
    const Place length = result_.shortlist_lengths.try_emplace(*local->place, fresh).first->second;
    const std::string label = "len(" + name + ")";
    write_place(
        length, label,
        emit(Op::kBinary, {read_place(length, label), Operand::constant(py::int_(1))}, "+"));
  }
  const py::object pairs = result_.shortlists.try_emplace(*local->place, py::list()).first->second;
  const VariableIndex index = variable(Place::fixed(pairs), name, nullptr);
  best_only_[index] = {variable(limit, "limit", nullptr), shortlist->greatest,
                       shortlist->sorts_all};
  // A generator of the job's could go on to change what it has yielded.
  const auto only_yields = [](const NestedLoop& level) {
    return level.loop->enclosing_scope().is_comprehension() || Models::get().holds(*level.loop);
  };
  shortlist_appends_.push_back(
      {index, shortlist->key,
       ends_turn(*call.parent, *here_->loop) &&
           std::all_of(nest_.begin(), nest_.begin() + static_cast<ptrdiff_t>(level_),
                       only_yields)});
  return emit(Op::kCallMethod, {read_object(pairs, name), Operand::tuple({key, item})}, "append");
}

// Whether each key is at the sort what it is at the append: it reads only its item's own data, and
// nothing but the list reaches any part of the item that could change.
bool Lowerer::has_steady_keys(const ShortlistAppend& append,
                              const analysis::Inference& inference) const {
  const analysis::Heap& heap = inference.heap;
  const analysis::Abstract pairs =
      heap.everything_in(heap.iterated(inference.variables[append.pairs]));
  if ((pairs.kinds & analysis::kDecimal) != 0 && source_.names_decimal_context()) return false;
  const auto is_steady = [&](uint32_t id) {
    const analysis::Object& object = heap[id];
    if (object.kind == Kind::kObject && has_say(result_.definitions.classes[object.index],
                                                program_.classes[object.index], append.key))
      return false;
    if (!object.is_mutable) return true;
    const bool changes = inference.mutated.contains(id);
    for (VariableIndex other = 0; other < result_.lowered.facts.size(); ++other) {
      if (other != append.pairs && inference.reach[other].contains(id) &&
          (changes || result_.lowered.facts[other].used_after))
        return false;
    }
    return !object.at_entry && !object.is_copy && (!changes || append.ends_turn);
  };
  return std::ranges::all_of(pairs.objects, is_steady);
}

}  // namespace chunkwise
