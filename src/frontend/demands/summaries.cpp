#include "frontend/demands/summaries.h"

#include "base/codec.h"
#include "cpython/objects.h"
#include "cpython/scalars.h"

namespace chunkwise {
namespace {

py::object to_fraction(const ExactSum& sum) {
  const int32_t least = sum.parts.empty() ? 0 : std::min(sum.parts.front().exponent, 0);
  py::object total = py::int_(0);
  for (const auto [exponent, high, low] : sum.parts) {
    const py::object part = (py::int_(high) << py::int_(64)) + py::int_(low);
    total = total + (part << py::int_(int64_t{exponent} - least));
  }
  return library_object("fractions.Fraction")(total, py::int_(1) << py::int_(-int64_t{least}));
}

}  // namespace

Selection::Parts summaries_in(py::handle list, Bytes name, const SummaryRequest& request) {
  Selection::Parts parts;
  SummaryBuilder rest(std::move(name), request);
  for (const py::handle item : list) {
    if (PyBytes_Check(item.ptr())) {
      parts.push_back(decode<Summary>(item.cast<std::string_view>()));
    } else {
      rest.add(scalar_to_value(item));
    }
  }
  if (Summary own = std::move(rest).finish(); own.count > 0) parts.push_back(std::move(own));
  return parts;
}

py::tuple exact_sums(const Summary& summary) {
  return py::make_tuple(to_fraction(summary.sum), to_fraction(summary.squares));
}

py::tuple exact_sums_in(py::handle list) {
  return exact_sums(Selection({summaries_in(list, {}, {})}, {}).summary(0));
}

}  // namespace chunkwise
