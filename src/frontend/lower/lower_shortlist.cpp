// Appends to a list of which only the best few items matter (shortlist.h). They go, each with its
// sort key, to a list that the analysis may cut short; the driver then moves the items over.
#include <algorithm>

#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/shortlist.h"
#include "program/operations.h"

namespace chunkwise {

// The whole list is sorted later, so the pass must see all of it: it is empty, and held once.
std::optional<Operand> Lowerer::append_to_shortlist(const Node& call) {
  const Node& receiver = call.at("func").at("value");
  if (call.at("func").word("attr") != Operation::kAppend || receiver.kind != Syntax::kName ||
      rest_ != nullptr || here_->loop == nullptr || here_->more_may_follow ||
      Models::get().holds(call) || current_run().banned.contains(kShortlists)) {
    return std::nullopt;
  }
  const std::string& name = receiver.word("id");
  const auto [owner, local] = find_local(name);
  if (owner != here_ || local == nullptr || !local->place) return std::nullopt;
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
  std::vector<PyObject*> leaves;  // The tree and the frame keep them.
  for (const Node* leaf : shortlist->head->leaves) {
    leaves.push_back(leaf->kind == Syntax::kConstant
                         ? leaf->constant.ptr()
                         : Place::in_frame(here_->frame, leaf->word("id"))->get().ptr());
  }
  const int64_t end = end_of_head(shortlist->head->steps, leaves);
  if (end == 0) return std::nullopt;

  Operand item = expression(call.at("args"));
  // A part that may be None seldom is one here, but would make the keys seem unordered.
  const bool is_key = shortlist->sorts_all && shortlist->key == nullptr;
  for (const Operand& part : is_key ? item.items : std::vector<Operand>()) {
    if (part.form != Form::kRegister) continue;
    when(compare("is", part, Operand::none()), [&] { out_->stop(""); });
  }
  if (item.form == Form::kTuple) item.reg = reg(item);
  const Operand key =
      shortlist->key != nullptr ? this->call(closure(*shortlist->key), {{item}}) : item;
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
  // In a cell of its own, so that the program is the same whichever small ints are one object.
  const Place limit = Place::in_cell(checked(PyCell_New(py::int_(end).ptr())));
  best_only_[index] = {variable(limit, "limit", nullptr), shortlist->greatest,
                       shortlist->sorts_all};
  return emit(Op::kCallMethod, {read_object(pairs, name), Operand::tuple({key, item})}, "append");
}

}  // namespace chunkwise
