#include "driver/guard/zone_names.h"

#include "cpython/convert.h"
#include "driver/support.h"
#include "frontend/scoped.h"

namespace chunkwise {
namespace {

bool listing = false;

}  // namespace

void install_zone_names() {
  const py::module_ module = py::module_::import("zoneinfo");
  constexpr const char* kName = "available_timezones";
  module.attr(kName) = py::cpp_function(
      [real = py::object(module.attr(kName))]() -> py::object {
        const py::object sent = from_support("zone_names");
        if (sent && !sent.is_none()) return py::set(sent);
        const Scoped looking(listing, true);
        return real();
      },
      py::name(kName), py::scope(module));
}

bool is_listing_zones() {
  return listing;
}

}  // namespace chunkwise
