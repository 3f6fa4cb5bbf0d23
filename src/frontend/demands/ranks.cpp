#include "frontend/demands/ranks.h"

#include "base/optimisation.h"
#include "base/probe.h"
#include "frontend/demands/summaries.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/scoped.h"

namespace chunkwise {
namespace {

constexpr uint32_t kFirstBuckets = 2048;

// None if it has an item that is no number or time.
std::vector<Selection::Parts> summarise(py::handle list, const SummaryRequest& request) {
  const Scoped asking(current_run().summary_request, &request);
  const py::object summaries = Models::get().helper("summaries_of")(list);
  if (summaries.is_none()) return {};
  return {summaries_in(summaries, {}, request)};
}

std::shared_ptr<Remote> unchanged_entries(py::handle list) {
  return is_held_list(list) && !StandIn::of(list)->is_written() ? StandIn::of(list)->remote()
                                                                : nullptr;
}

}  // namespace

bool has_summary(py::handle list) {
  const std::shared_ptr<Remote> entries = unchanged_entries(list);
  if (!entries || !entries->ranks) return false;
  const Summary& summary = entries->ranks->summary();
  return summary.is_ranked && !(summary.has_zero && summary.has_negative_zero);
}

std::shared_ptr<RankedList> ranked_list(py::handle list) {
  const std::shared_ptr<Remote> entries = unchanged_entries(list);
  if (!entries || entries->ranks) return entries ? entries->ranks : nullptr;
  if (entries->is_in_driver() || !CW_OPTIMISE("selection")) return nullptr;
  const SummaryRequest request{.buckets = kFirstBuckets};
  std::vector<Selection::Parts> found = summarise(list, request);
  // The pass may have built or filled it.
  const std::shared_ptr<Remote> now = unchanged_entries(list);
  if (found.empty() || !now) return nullptr;
  return now->ranks =
             std::make_shared<RankedList>(std::make_shared<Selection>(std::move(found), request));
}

py::object items_at_ranks(py::handle list, std::span<const uint64_t> ranks, bool may_ask_more) {
  const std::shared_ptr<RankedList> ranked = ranked_list(list);
  if (!ranked) return {};
  const Selection::Scan by_model = [&](const auto& request) { return summarise(list, request); };
  const auto values = ranked->selection->select(
      ranked->index, ranks, ranked->scan ? ranked->scan : by_model, may_ask_more);
  if (const std::shared_ptr<Remote> now = unchanged_entries(list)) now->ranks = ranked;
  if (!values) return {};
  CW_PROBE("frontend.ranks_selected");
  py::list items;
  Definitions none;
  for (const Value& value : *values) {
    items.append(to_python(value, none));
  }
  return items;
}

bool takes_summary(const std::string& name) {
  return Models::get().helper("SUMMARISED").contains(name);
}

py::object reduce_by_summary(const std::string& name, py::handle function, py::handle list) {
  const std::shared_ptr<Remote> entries = unchanged_entries(list);
  if (!entries || !entries->ranks || entries->ranks->summary().count < 2) return {};
  const Summary& summary = entries->ranks->summary();
  const py::object ends = items_at_ranks(list, std::array{uint64_t{0}, summary.count - 1}, false);
  if (!ends) return {};
  const py::object sums = summary.is_summed ? py::object(exact_sums(summary)) : py::none();
  py::object result =
      Models::get().helper("from_summary")(name, function, summary.count, ends, sums);
  return result.is_none() ? py::object() : result;
}

}  // namespace chunkwise
