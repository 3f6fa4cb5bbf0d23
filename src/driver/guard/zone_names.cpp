#include "driver/guard/zone_names.h"

#include <fmt/format.h>

#include "cpython/convert.h"
#include "cpython/likeness.h"
#include "driver/guard/guards.h"
#include "driver/support.h"
#include "frontend/interrupt.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

bool listing = false;

}  // namespace

void install_zone_names() {
  const py::module_ module = py::module_::import("zoneinfo");
  constexpr const char* kName = "available_timezones";
  const py::cpp_function list(
      [real = py::object(module.attr(kName))]() -> py::object {
        const py::object sent = from_support("zone_names");
        if (sent && !sent.is_none()) return py::set(sent);
        const Scoped looking(listing, true);
        return real();
      },
      py::name(kName), py::scope(module));
  module.attr(kName) = looking_like(module.attr(kName), list);
  // It is asked for a zone that has no file here.
  const py::module_ loader = py::module_::import("zoneinfo._common");
  loader.attr("load_tzdata") = py::cpp_function([real = py::object(loader.attr("load_tzdata"))](
                                                    py::handle key) {
    const py::object sent = from_support("zone_names");
    if (!sent || sent.is_none() || !sent.contains(key)) return real(key);
    if (sent[key].is_none()) {
      checked(for_python([&]() -> py::object {
        refuse_for_job(fmt::format("use the time zone {}, which the cluster lacks", text_of(key)));
        return py::none();
      }));
    }
    return library_object("io.BytesIO")(sent[key]);
  });
}

bool is_listing_zones() {
  return listing;
}

}  // namespace chunkwise
