#include "frontend/demands/lazy_sort.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "cpython/decimal_context.h"
#include "frontend/demands/by_position.h"
#include "frontend/demands/ranks.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/nest_review.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/inputs.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/later_uses.h"
#include "frontend/scoped.h"
#include "program/sort_key.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

// Every node sends as many items as a pass keeps, so a longer end is better had from a sort.
constexpr uint64_t kEndsInLongestList = 2;
// What a pass keeps at least: for a subscript, and when the job has not said how many it wants.
constexpr uint64_t kShortestEnd = 16;
constexpr uint64_t kGuessedEnd = 512;
constexpr uint64_t kGrowthOfEnds = 32;
constexpr int kMostPasses = 3;
constexpr size_t kMostSelectedRanks = 128;

Py_ssize_t longest_end() {
  return static_cast<Py_ssize_t>(
      std::max(JobTable::longest_built_list / kEndsInLongestList, kShortestEnd));
}

struct Unsorted {
  py::object items;  // A stand-in, or its view.
  SortOptions options;
  bool paired = false;
  bool has_mutables = false;
  bool are_numbers = false;  // Or times, and they are their own keys.
  bool has_floats = false;
  std::shared_ptr<Inputs> inputs;  // Of the key function.
  Value decimal_context;           // If its keys may be Decimals.
};

class LazySort final : public Remote, public std::enable_shared_from_this<LazySort> {
 public:
  LazySort(Unsorted unsorted, std::string name)
      : unsorted_(std::move(unsorted)), name_(std::move(name)) {}

  static py::object make(Unsorted unsorted, bool may_raise, const std::string& name) {
    if (!CW_OPTIMISE("lazy_sorts")) return {};
    const auto sort = std::make_shared<LazySort>(std::move(unsorted), name);
    if (sort->unsorted_.are_numbers) sort->numbers_ = StandIn::of(sort->items())->remote()->ranks;
    if (may_raise && !(sort->numbers_ && sort->numbers_->summary().is_ranked)) {
      sort->assumption_ = current_run().assumptions.add(
          kLazySorts, [sort] { return sort->take_end(1, false), true; });
    }
    return StandIn::make(py::list(), sort, name);
  }

  static std::shared_ptr<LazySort> of(py::handle list) {
    const StandIn* const owner = StandIn::of(list);
    return owner != nullptr && !owner->is_written()
               ? std::dynamic_pointer_cast<LazySort>(owner->remote())
               : nullptr;
  }

  const Unsorted& unsorted() const { return unsorted_; }
  const py::list& head() const { return ends_[0]; }
  // A second pass would make second copies.
  bool may_pass() const { return passes_ < (unsorted_.has_mutables ? 1 : kMostPasses); }

  bool is_lazy() const override { return true; }
  bool can_stream() const override { return true; }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  py::object fill(py::handle /*collection*/) override { give_up_model(kLazySorts); }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    return std::nullopt;
  }
  std::unique_ptr<RecordStream> open(const StandInView& view) override;

  uint64_t rough_size() override {
    const StandIn* const source = stand_in_behind(items());
    return size_ ? *size_ : source != nullptr ? source->remote()->rough_size() : py::len(items());
  }

  // If that takes a pass, the pass also does what is likely to be wanted next.
  std::optional<uint64_t> size() override {
    const StandIn* const source = stand_in_behind(items());
    if (!size_ && (source == nullptr || !source->remote()->is_lazy())) size_ = py::len(items());
    if (!size_ && summarise()) size_ = numbers_->summary().count;
    if (!size_) take_end(kGuessedEnd, false);
    return size_;
  }

  py::object subscript(py::handle index) override {
    const bool is_slice = PySlice_Check(index.ptr());
    Py_ssize_t start = 0;
    Py_ssize_t stop = 0;
    Py_ssize_t step = 1;
    if (is_slice ? !is_plain_slice(index) : !PyLong_CheckExact(index.ptr())) return {};
    if (is_slice) {
      checked(PySlice_Unpack(index.ptr(), &start, &stop, &step));
    } else {
      start = std::min(PyNumber_AsSsize_t(index.ptr(), nullptr), PY_SSIZE_T_MAX - 1);
      stop = start == -1 ? PY_SSIZE_T_MAX : start + 1;
    }
    if (!size_ && !numbers_) expect_end(start, stop, step);
    const Py_ssize_t count =
        PySlice_AdjustIndices(static_cast<Py_ssize_t>(*size()), &start, &stop, step);
    if (count > std::max<Py_ssize_t>(longest_end(), std::ssize(head()))) return {};
    std::vector<uint64_t> indexes;
    for (Py_ssize_t i = 0; i < count; ++i) {
      indexes.push_back(start + i * step);
    }
    const py::object found = count > 0 ? items_at(indexes) : py::list();
    return !found || is_slice ? found : found[count > 0 ? py::int_(0) : py::handle(index)];
  }

  void build(StandIn& owner) override {
    std::shared_ptr<Remote> entries =
        entries_of(size_ == head().size() ? py::object(head()) : sort_now());
    owner.adopt(std::move(entries), false);
    note_checked();
  }

  // False if it is too long, or there have been too many passes.
  bool reach_end(uint64_t length, bool is_tail) {
    const uint64_t known = ends_[is_tail ? 1 : 0].size();
    if (length <= known) return true;
    if (std::cmp_greater(length, longest_end()) || !may_pass()) return false;
    take_end(std::max({length, kShortestEnd, std::min(known * kGrowthOfEnds, kGuessedEnd)}),
             is_tail);
    return true;
  }

  py::object count_before(py::handle bound, bool with_equals) {
    const bool is_number = PyLong_CheckExact(bound.ptr()) ||
                           (PyFloat_CheckExact(bound.ptr()) && !std::isnan(bound.cast<double>()));
    if (!is_number || unsorted_.options.reverse || !may_pass() || !summarise() ||
        numbers_->summary().kind > Kind::kFloat) {
      return {};
    }
    ++passes_;
    return Models::get().helper("count_before")(items(), bound, with_equals);
  }

  // Whether its items are ordered numbers or times.
  bool summarise() {
    if (unsorted_.are_numbers && !numbers_) numbers_ = ranked_list(items());
    if (!numbers_ || !numbers_->summary().is_ranked) return false;
    note_checked();
    return true;
  }

 private:
  py::handle items() const { return unsorted_.items; }

  static bool is_plain_slice(py::handle slice) {
    return std::ranges::all_of(std::array{"start", "stop", "step"}, [&](const char* part) {
      return slice.attr(part).is_none() || PyLong_CheckExact(slice.attr(part).ptr());
    });
  }

  // The pass that finds the length can then find these items too.
  void expect_end(Py_ssize_t start, Py_ssize_t stop, Py_ssize_t step) {
    if (step > 0 && start >= 0 && stop > 0) reach_end(stop, false);
    const Py_ssize_t first = step > 0 ? start : stop;
    if (first < 0 && first >= -longest_end()) reach_end(-first, true);
  }

  py::object items_at(std::vector<uint64_t> indexes) {
    const auto [first, last] = std::ranges::minmax(indexes);
    const bool is_tail = last >= head().size() && *size_ - first < last + 1;
    const uint64_t length = is_tail ? *size_ - first : last + 1;
    const py::list& end = ends_[is_tail ? 1 : 0];
    if (length > end.size() && (numbers_ || length > kMostSelectedRanks) &&
        indexes.size() <= kMostSelectedRanks && summarise()) {
      std::vector<uint64_t> ranks = indexes;
      for (uint64_t& rank : ranks) {
        if (unsorted_.options.reverse) rank = *size_ - 1 - rank;
      }
      if (py::object selected = items_at_ranks(items(), ranks, true)) return selected;
    }
    if (!reach_end(length, is_tail)) return {};
    py::list found;
    for (const uint64_t index : indexes) {
      found.append(end[is_tail ? index - (*size_ - end.size()) : index]);
    }
    return found;
  }

  void take_end(uint64_t length, bool is_tail) {
    CW_PROBE("frontend.end_of_sorted");
    const uint64_t limit = std::min<uint64_t>(length, longest_end());
    const bool greatest = unsorted_.options.reverse != is_tail;
    const Models& models = Models::get();
    const py::tuple found = as_in_its_turn([&] {
      return unsorted_.paired
                 ? models.helper("end_of_sorted_pairs")(limit, items(), greatest, is_tail)
                 : models.helper("end_of_sorted")(limit, items(), unsorted_.options.key, greatest,
                                                  is_tail);
    });
    ++passes_;
    ends_[is_tail ? 1 : 0] = found[0];
    size_ = found[1].cast<uint64_t>();
    note_collection(name_, fmt::format("is not sorted: a pass keeps its {} {} items",
                                       is_tail ? "last" : "first", limit));
    note_checked();
  }

  py::object sort_now() const {
    if (unsorted_.has_mutables && passes_ > 0) give_up_model(kLazySorts);
    return as_in_its_turn(
        [&] { return sort_eagerly(items(), unsorted_.options, unsorted_.paired, name_); });
  }

  py::object as_in_its_turn(const std::function<py::object()>& work) const {
    if (const UnguardedReads own; unsorted_.inputs && !unsorted_.inputs->unchanged())
      give_up_model(kLazySorts);
    if (unsorted_.decimal_context.bound() && unsorted_.decimal_context != current_decimal_context())
      give_up_model(kLazySorts);
    const Scoped busy(current_run().assumptions.is_busy, true);
    try {
      return work();
    } catch (const py::error_already_set& error) {
      if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
      give_up_model(kLazySorts);
    }
  }

  // It is now known that the sort would not have raised.
  void note_checked() { current_run().assumptions.remove(assumption_); }

  const Unsorted unsorted_;
  const std::string name_;
  std::shared_ptr<RankedList> numbers_;
  std::optional<uint64_t> size_;
  std::array<py::list, 2> ends_;  // Its first items, and its last.
  int passes_ = 0;
  AssumptionLedger::Entry assumption_;
};

// A loop that may be left early is run by the driver on the first items. Any other, or the rest of
// that one, goes through the sorted list.
class SortedStream final : public RecordStream {
 public:
  SortedStream(std::shared_ptr<LazySort> sort, StandInView view)
      : sort_(std::move(sort)), view_(std::move(view)) {}

  py::object next(const Asker& asker) override {
    if (sort_) {
      if (LazySort::of(view_.owner) == sort_ && has_next_at_hand(asker))
        return sort_->head()[given_++];
      open_rest();
      if (!rest_) review_nest(asker.nest(current_run().source), nullptr, nullptr);
    }
    if (rest_) return rest_->next(asker);
    return py::reinterpret_steal<py::object>(PyIter_Next(real_.ptr()));
  }

 private:
  bool has_next_at_hand(const Asker& asker) {
    if (std::exchange(asker_, asker.identity()) != asker.identity()) {
      const Nest nest = asker.nest(current_run().source);
      if (!nest.empty() && (!may_end_early(nest) || needs_a_pass(nest))) return false;
    }
    if (given_ == 0 && sort_->head().empty())
      sort_->reach_end(std::min<uint64_t>(kGuessedEnd, longest_end()), false);
    return given_ < sort_->head().size();
  }

  void open_rest() {
    const std::shared_ptr<LazySort> ended = std::move(sort_);
    if (const HeldEntries::Ptr entries = HeldEntries::of(view_.owner)) {
      rest_ = given_ == 0 ? entries->open(view_)
                          : stream_of_copy(entries->slice(given_, *entries->size()), view_.owner,
                                           kLazySorts);
      return;
    }
    real_ = py::iter(real_object(view_.owner, "a loop over it"));
    real_.attr("__setstate__")(given_);
  }

  std::shared_ptr<LazySort> sort_;  // Null once one of the next two is set.
  std::unique_ptr<RecordStream> rest_;
  py::object real_;
  const StandInView view_;
  uint64_t asker_ = 0;
  uint64_t given_ = 0;
};

std::unique_ptr<RecordStream> LazySort::open(const StandInView& view) {
  return std::make_unique<SortedStream>(shared_from_this(), view);
}

// Gives no item, but lowers the loop that asks for one.
class Rehearsal final : public RecordStream {
 public:
  Rehearsal(StandInView view, std::shared_ptr<Inputs>& inputs)
      : view_(std::move(view)), inputs_(inputs) {}

  py::object next(const Asker& asker) override {
    const HeldEntries::Ptr entries = HeldEntries::of(view_.owner);
    const auto shape = [&](Definitions& definitions) { return entries->shape(definitions); };
    const JobSource& source = current_run().source;
    const auto lowered = lower_nest(asker.nest(source), source, entries->records(),
                                    EntrySource{view_.owner, view_.part, shape});
    const auto* const loop = std::get_if<LiveLoop>(&lowered);
    if (loop != nullptr && changes_nothing(*loop)) inputs_ = std::make_shared<Inputs>(*loop);
    return {};
  }

 private:
  static bool changes_nothing(const LiveLoop& loop) {
    const auto is_opaque = [](const VariableFacts& facts) { return !facts.opaque.empty(); };
    if (loop.writes.log || !loop.stand_ins.empty() ||
        std::ranges::any_of(loop.lowered.facts, is_opaque)) {
      return false;
    }
    bool stops = false;
    for (const Function& function : loop.lowered.program.functions) {
      for_each_instruction(function.body, [&](auto& step) { stops |= step.op == Op::kStop; });
    }
    const analysis::Survey survey(loop.lowered);
    const analysis::Inference& inference = survey.inference;
    return !stops && !inference.has_refusals() && inference.written.empty() &&
           std::ranges::none_of(inference.mutated,
                                [&](uint32_t id) { return inference.heap[id].is_copy; });
  }

  const StandInView view_;
  std::shared_ptr<Inputs>& inputs_;
};

bool may_be_lazy() {
  const Names& banned = current_run().banned;
  return !banned.contains(kLazySorts) && !banned.contains(kSortedHead) &&
         !current_run().holds_any_size;
}

// Whether comparing such keys runs none of the job's code, and asks no Decimal context.
bool compare_by_themselves(const Type& keys, std::span<const py::object> classes) {
  const auto has = [&](Kind kind) {
    return has_shape(keys, [&](const Shape& shape) { return shape.kind == kind; });
  };
  const auto has_own_order = [&](const Shape& shape) {
    return shape.kind > Kind::kObject ||
           (shape.kind == Kind::kObject && !compares_as_tuple(classes[shape.number]));
  };
  return !has_shape(keys, has_own_order) &&
         !(has(Kind::kDecimal) && current_run().source.names_decimal_context());
}

bool is_number_or_time(const Shape& shape) {
  return shape.kind <= Kind::kTimedelta && shape.kind != Kind::kStr && shape.kind != Kind::kBytes;
}

}  // namespace

py::object sort_lazily(py::handle items, bool paired, bool reverse, const std::string& name) {
  const StandIn* const source = StandIn::of(items);
  if (source == nullptr || source->is_written() || !may_be_lazy()) return {};
  Unsorted unsorted{py::reinterpret_borrow<py::object>(items), {.reverse = reverse}, paired};
  if (const auto& ranked = source->remote()->ranks; ranked && ranked->summary().is_ranked) {
    unsorted.are_numbers = true;
    return LazySort::make(std::move(unsorted), false, name);
  }
  const std::optional<ItemType> type = source->remote()->item_type();
  if (!type) return {};
  Type keys = paired ? Type() : type->type;
  for (const Shape& pair : paired ? type->type.shapes : std::vector<Shape>()) {
    if (pair.kind != Kind::kTuple || pair.parts.empty()) return {};
    std::ranges::copy(pair.parts[0].shapes, std::back_inserter(keys.shapes));
  }
  if (!compare_by_themselves(keys, type->classes)) return {};
  unsorted.has_mutables = type->may_change;
  unsorted.are_numbers = !paired && std::ranges::all_of(keys.shapes, is_number_or_time);
  unsorted.has_floats = std::ranges::count(keys.shapes, Kind::kFloat, &Shape::kind) > 0;
  if (has_shape(keys, [](const Shape& shape) { return shape.kind == Kind::kDecimal; }))
    unsorted.decimal_context = current_decimal_context();
  const bool may_raise = !is_totally_ordered(keys) || unsorted.decimal_context.bound();
  return LazySort::make(std::move(unsorted), may_raise, name);
}

py::object sort_lazily(py::handle held, const SortOptions& options, const std::string& name) {
  const StandIn* const source = stand_in_behind(held);
  if (source == nullptr || !source->remote() || source->remote()->is_lazy() || !may_be_lazy())
    return {};
  const HeldEntries::Ptr entries = HeldEntries::of(held);
  if (!entries || PySet_Check(source->original().ptr())) return {};
  StandInView view = NativeType<StandInView>::is(held.ptr())
                         ? NativeType<StandInView>::of(held.ptr())
                         : StandInView();
  const py::object empty = source->original().attr("copy")();
  view = {StandIn::make(empty, entries->copy(empty), source->name()), view.part};
  Unsorted unsorted{NativeType<StandInView>::make(view), options};
  Models::get().helper("take_keys")(
      iterator_over(std::make_unique<Rehearsal>(view, unsorted.inputs)), options.key);
  if (!unsorted.inputs) return {};
  const UnguardedReads own;
  unsorted.inputs->add(options.key);
  unsorted.has_mutables = entries->item_type()->may_change &&
                          (PyList_Check(empty.ptr()) || view.part != EntryPart::kKeys);
  return LazySort::make(std::move(unsorted), true, name);
}

py::object place_by_counting(py::handle list, py::handle item, bool with_equals) {
  const std::shared_ptr<LazySort> sort = LazySort::of(list);
  return sort ? sort->count_before(item, with_equals) : py::object();
}

py::object in_any_order(py::handle list, bool is_for_sum) {
  std::shared_ptr<LazySort> sort = LazySort::of(list);
  if (sort && is_for_sum && sort->unsorted().has_floats) sort.reset();
  return sort && sort->summarise() && has_summary(sort->unsorted().items)
             ? sort->unsorted().items
             : py::reinterpret_borrow<py::object>(list);
}

}  // namespace chunkwise
