#include "collections/lazy/group_lists.h"

#include <algorithm>
#include <ranges>

#include "base/optimisation.h"
#include "base/probe.h"
#include "collections/held/held_remote.h"
#include "collections/plan_cache.h"
#include "frontend/demands/ranks.h"
#include "frontend/demands/summaries.h"
#include "frontend/hooks/table_object.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"
#include "pass/outlets.h"

namespace chunkwise {
namespace {

// The name under which they are banned, like a model.
constexpr const char* kGroupLists = "<group lists>";

constexpr uint32_t kFirstBuckets = 8192;

bool is_dict(const Shape& shape) {
  return shape.kind == Kind::kDict || shape.kind == Kind::kDefaultDict;
}

bool are_lists_of_numbers(const Type& values, size_t depth) {
  const auto is_number = [](const Shape& item) {
    return item.kind <= Kind::kTimedelta && item.kind != Kind::kStr && item.kind != Kind::kBytes;
  };
  return depth > 0 && !values.shapes.empty() &&
         std::ranges::all_of(values.shapes, [&](const Shape& shape) {
           if (is_dict(shape)) return are_lists_of_numbers(shape.parts.at(1), depth - 1);
           return shape.kind == Kind::kList &&
                  std::ranges::all_of(shape.parts.at(0).shapes, is_number);
         });
}

// Calls `visit` on each list in a dict, or in its dicts, in their order.
void for_each_list(py::handle value, const std::function<void(py::handle)>& visit) {
  if (PyList_Check(value.ptr())) return visit(value);
  for (const auto [key, inner] : py::reinterpret_borrow<py::dict>(value)) {
    for_each_list(inner, visit);
  }
}

// Whether nothing but summaries, and what makes their lists, goes to these variables.
bool only_summarises(const Plan& plan, const analysis::IndexSet& variables) {
  return std::ranges::all_of(variables, [&](VariableIndex variable) {
    const auto log = std::ranges::find(plan.logs, std::vector{variable}, &Log::variables);
    return log != plan.logs.end() && std::ranges::all_of(log->sinks, [&](SinkIndex index) {
             const Sink& sink = plan.program.sinks[index];
             return sink.fold == Fold::kSummary || (sink.fold == Fold::kFirst && !sink.limit);
           });
  });
}

}  // namespace

class GroupLists : public std::enable_shared_from_this<GroupLists> {
 public:
  explicit GroupLists(Recipe::Ptr recipe) : recipe_(std::move(recipe)), form_(recipe_->loop()) {
    for (const LazyResult& result : results()) {
      form_.facts[result.variable].is_summarised = true;
    }
  }

  bool start() {
    if (!only_summarises(*cached_plan(form_), recipe_->results().variables())) return false;
    const SummaryRequest request{.buckets = kFirstBuckets};
    first_ = run(request);
    if (!first_) return false;
    std::vector<Selection::Parts> lists = parts_in(*first_, request);
    const size_t count = lists.size();
    selection_ = std::make_shared<Selection>(std::move(lists), request);
    return std::ranges::all_of(std::views::iota(size_t{0}, count),
                               [&](size_t list) { return selection_->summary(list).is_ranked; });
  }

  void install(const LiveLoop& loop) {
    size_t next = 0;
    for (const LazyResult& result : results()) {
      const StandInSpot& spot = loop.spots.at(result.variable);
      const py::object dict = std::move(first_->variables[result.variable]);
      const size_t first = next;
      put_stand_ins(dict, spot.name(), next);
      checked(PyDict_Update(loop.places[result.variable].get().ptr(), dict.ptr()));
      spot.install_groups();
      recipe_->note(result,
                    fmt::format("has {} lists that are not built: histograms give their ranks",
                                next - first));
    }
    first_.reset();
    recipe_->note_checked();
  }

  // All are built at once. Unless each can have a table of its own, a loop over the dict is better
  // run as a pass, and so the job starts again.
  std::shared_ptr<Remote> take_built(size_t list) {
    if (built_.empty()) build();
    return std::move(built_.at(list));
  }

 private:
  const std::vector<LazyResult>& results() const { return recipe_->results().lazy; }

  std::optional<PassResult> run(const SummaryRequest& request) {
    const Scoped asking(current_run().summary_request, &request);
    return recipe_->run(form_, KeySet::all(), [](auto /*logs*/) { return false; });
  }

  std::vector<Selection::Parts> parts_in(const PassResult& outcome,
                                         const SummaryRequest& request) const {
    std::vector<Selection::Parts> lists;
    for (const LazyResult& result : results()) {
      for_each_list(outcome.variables[result.variable], [&](py::handle list) {
        lists.push_back(summaries_in(list, fmt::format("the driver's {}", lists.size()), request));
      });
    }
    return lists;
  }

  void put_stand_ins(py::handle dict, const std::string& name, size_t& next);

  void build() {
    CW_PROBE("driver.group_lists_built");
    auto outcome = recipe_->run(recipe_->loop(), KeySet::all(), [](std::span<const LargeLog> logs) {
      return std::ranges::all_of(logs, [](auto& large) { return large.route->groups != nullptr; });
    });
    if (!outcome || !outcome->held.empty()) give_up_model(kGroupLists);
    std::map<PyObject*, HeldCollection::Ptr> held;
    for (const auto& [variable, keys, collection, is_in_family] : outcome->groups) {
      if (is_in_family) give_up_model(kGroupLists);
      py::object value = outcome->variables[variable];
      for (const py::handle key : keys) {
        value = value[key];
      }
      held[value.ptr()] = collection;
    }
    for (size_t index = 0; index < results().size(); ++index) {
      for_each_list(outcome->variables[results()[index].variable], [&](py::handle list) {
        const auto found = held.find(list.ptr());
        built_.push_back(found == held.end() ? entries_of(list)
                                             : HeldRemote::make(recipe_->context(), found->second,
                                                                recipe_->name_of(index)));
      });
    }
  }

  const Recipe::Ptr recipe_;
  LoweredLoop form_;  // The recipe's, with summaries in place of items.
  std::optional<PassResult> first_;
  std::shared_ptr<Selection> selection_;
  std::vector<std::shared_ptr<Remote>> built_;
};

namespace {

class GroupList final : public Remote {
 public:
  GroupList(std::shared_ptr<GroupLists> lists, RankedList own) : lists_(std::move(lists)) {
    ranks = std::make_shared<RankedList>(std::move(own));
  }

  bool is_lazy() const override { return true; }
  bool can_stream() const override { return true; }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  std::optional<uint64_t> size() override { return ranks->summary().count; }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    return std::nullopt;
  }

  void build(StandIn& owner) override { owner.adopt(built(), false); }
  py::object fill(py::handle collection) override { return built()->fill(collection); }
  std::unique_ptr<RecordStream> open(const StandInView& view) override {
    build(*StandIn::of(view.owner));
    return built()->open(view);
  }

 private:
  std::shared_ptr<Remote> built() {
    if (!built_) built_ = lists_->take_built(ranks->index);
    built_->ranks = ranks;
    return built_;
  }

  const std::shared_ptr<GroupLists> lists_;
  std::shared_ptr<Remote> built_;
};

}  // namespace

void GroupLists::put_stand_ins(py::handle dict, const std::string& name, size_t& next) {
  const Selection::Scan scan = [self = shared_from_this()](const SummaryRequest& request) {
    const std::optional<PassResult> outcome = self->run(request);
    return outcome ? self->parts_in(*outcome, request) : std::vector<Selection::Parts>();
  };
  for (const auto [key, value] : py::reinterpret_borrow<py::dict>(dict)) {
    const std::string own = fmt::format("{}[{}]", name, text_of(py::repr(key)));
    if (!PyList_Check(value.ptr())) {
      put_stand_ins(value, own, next);
      dict[key] = StandIn::of_groups(py::reinterpret_borrow<py::object>(value), own);
      continue;
    }
    const RankedList ranked{selection_, next++, scan};
    const py::object list =
        StandIn::make(py::list(), std::make_shared<GroupList>(shared_from_this(), ranked), own);
    const std::vector<uint64_t> all(std::min<uint64_t>(ranked.summary().count, 2));
    dict[key] = all.size() < 2 ? items_at_ranks(list, all, false) : list;
  }
}

bool suits_group_lists(const LiveLoop& loop, const LazyResult& result) {
  return !result.is_list() && !result.is_set() && !result.at_leading_key &&
         loop.spots.at(result.variable).seems_ranked() &&
         !current_run().banned.contains(kGroupLists) &&
         are_lists_of_numbers(result.shape.value, loop.lowered.facts[result.variable].held_depth);
}

std::shared_ptr<GroupLists> summarise_groups(Recipe::Ptr recipe) {
  auto lists = std::make_shared<GroupLists>(std::move(recipe));
  return CW_OPTIMISE("group_lists") && lists->start() ? lists : nullptr;
}

void install_groups(GroupLists& lists, const LiveLoop& loop) {
  CW_PROBE("driver.group_lists");
  lists.install(loop);
}

}  // namespace chunkwise
