#include "frontend/hooks/scoring.h"

#include "base/error.h"
#include "base/optimisation.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/packages.h"
#include "frontend/demands/spread.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/scoped.h"
#include "frontend/source/rare_features.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

bool is_scoring_method(std::string_view name) {
  return among(name, {"decision_function", "predict", "predict_proba", "score_samples"});
}

// It gives nothing: what the pass leaves undone is scored whole.
class PartStream : public RecordStream {
 public:
  explicit PartStream(py::list parts) : parts_(std::move(parts)) {}

  py::object next(const Asker& asker) override {
    current_run().spreader->run(asker, parts_, parts_, "the rows to score");
    return {};
  }

 private:
  py::list parts_;
};

// Null if the call is to be made as it stands, which also gives any error its own words.
py::object score_in_parts(py::handle method, py::handle rows) try {
  const py::object model = method.attr("__self__");
  const py::object name = method.attr("__name__");
  if (py::len(rows) <= current_run().spreader->least_work() || !is_scoring_method(text_of(name)))
    return {};
  const py::list parts = [&] {
    const Scoped looking(splitter_is_looking, true);
    return library_object("_packages.parts_to_score")(model, rows);
  }();
  if (parts.empty() || !CW_OPTIMISE("scored_in_parts")) return {};
  const py::list scores =
      Models::get().helper("scored_parts")(library_object("_packages.score_part"), model, name,
                                           iterator_over(std::make_unique<PartStream>(parts)));
  if (scores.size() != parts.size()) return {};
  return library_object("_packages.join_scores")(scores);
} catch (const py::error_already_set& error) {
  if (job_interrupted() || !error.matches(PyExc_Exception)) throw;
  return {};
}

}  // namespace

bool may_score_rows(const Node& call) {
  return has_packages() && call.at("func").kind == Syntax::kAttribute &&
         is_scoring_method(last_name(call.at("func"))) && call.list("args").size() == 1 &&
         call.at("args").kind != Syntax::kStarred && call.list("keywords").empty();
}

PyObject* hook_score(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  CW_CHECK(count == 2);
  return for_python([&] {
    const bool may_split = running() != nullptr && !running()->rare_feature &&
                           PyMethod_Check(arguments[0]) && is_package_class(Py_TYPE(arguments[1]));
    py::object scores = may_split ? score_in_parts(arguments[0], arguments[1]) : py::object();
    return scores
               ? scores
               : py::reinterpret_steal<py::object>(PyObject_CallOneArg(arguments[0], arguments[1]));
  });
}

}  // namespace chunkwise
