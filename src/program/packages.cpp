#include "program/packages.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text.h"

namespace chunkwise {
namespace {

constexpr std::string_view kMethods =
    // Of arrays.
    " all any argmax argmin argpartition argsort astype clip copy cumprod cumsum diagonal dot"
    " flatten item max mean min nonzero prod ravel repeat reshape round searchsorted squeeze std "
    "sum"
    " take tolist trace transpose var is_integer"
    // Of frames and series, and their groups and windows.
    " abs add agg aggregate assign autocorr between corr count cov cummax cummin describe diff div"
    " drop drop_duplicates dropna duplicated eq ewm expanding ffill bfill fillna first ge get "
    "groupby"
    " gt head idxmax idxmin interpolate isin isna isnull kurt last le lt median mode mul ne "
    "nlargest"
    " notna notnull nsmallest nunique pct_change quantile rank reindex resample reset_index rolling"
    " sem set_index shift size skew sort_index sort_values sub tail to_frame to_list to_numpy"
    " total_seconds unique value_counts"
    // Of distributions.
    " cdf entropy interval isf logcdf logpdf logpmf logsf pdf pmf ppf sf"
    // Of fitted models.
    " decision_function inplace_predict inverse_transform kneighbors mahalanobis predict"
    " predict_log_proba predict_proba score_samples toarray transform ";

constexpr std::string_view kAttributes =
    " T at classes_ cluster_centers_ coef_ columns correlation dt dtype empty iat iloc imag index"
    " intercept intercept_ is_monotonic_increasing loc mean_ ndim offset_ pvalue real rvalue scale_"
    " shape size slope statistic stderr values day dayofweek days hour minute month year ";

bool is_listed(std::string_view list, std::string_view name) {
  for (size_t at = list.find(name); !name.empty() && at != list.npos;
       at = list.find(name, at + 1)) {
    if (at > 0 && list[at - 1] == ' ' && list.substr(at + name.size()).starts_with(' '))
      return true;
  }
  return false;
}

}  // namespace

bool is_package_name(std::string_view name) {
  return among(name.substr(0, name.find('.')),
               {"_packages", "numpy", "pandas", "scipy", "xgboost"});
}

bool is_package_value(const Value& value) {
  return (value.kind() == Kind::kBuilt || value.kind() == Kind::kLibrary) &&
         is_package_name(value.text());
}

bool holds_package_value(const Value& value, bool only_pickled) {
  if (is_package_value(value)) return !only_pickled || value.text() == kPickledValue;
  return std::ranges::any_of(
      value.items(), [&](const Value& item) { return holds_package_value(item, only_pickled); });
}

bool holds_package_value(const Type& type) {
  return has_shape(type, [](const Shape& shape) {
    return (shape.kind == Kind::kBuilt || shape.kind == Kind::kLibrary) &&
           std::ranges::any_of(shape.names, is_package_name);
  });
}

std::optional<Value> plain_form_of_number(const Value& value) {
  if (value.items().size() != 1 ||
      !among(value.text(),
             {"numpy.float64", "numpy.int64", "numpy.int32", "numpy.bool_", "numpy.str_"})) {
    return std::nullopt;
  }
  // NumPy rounds an integer that it compares with a float.
  const Value& plain = value.items().front();
  const double size = plain.kind() == Kind::kFloat ? std::fabs(plain.as_float())
                      : plain.kind() == Kind::kInt ? std::fabs(static_cast<double>(plain.number()))
                                                   : 0;
  return size >= 0x1p53 && std::isfinite(size) ? std::nullopt : std::optional(plain);
}

bool is_package_method(std::string_view name) {
  return is_listed(kMethods, name);
}

bool is_package_attribute(std::string_view name) {
  return is_listed(kAttributes, name);
}

bool gives_list(std::string_view method) {
  return among(method, {"tolist", "to_list"});
}

bool computes_with_packages(const Program& program) {
  bool computes = std::ranges::any_of(program.boxes,
                                      [](const Box& box) { return holds_package_value(box.type); });
  for (const Function& function : program.functions) {
    std::set<Register> loaded;
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kLoad && holds_package_value(program.variables[step.index].type)) {
        loaded.insert(step.result);
      }
      computes |= holds_package_value(step.constant) ||
                  (step.op == Op::kCallLibrary && is_package_name(step.name.text()));
    });
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kCallLibrary && step.name.text() == "builtins.float") return;
      computes |=
          std::ranges::any_of(step.arguments, [&](Register r) { return loaded.contains(r); });
    });
  }
  return computes;
}

}  // namespace chunkwise
