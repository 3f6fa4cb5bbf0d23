// `zoneinfo.available_timezones` lists the files of a machine. A job gets its client's list, or the
// node's if it has no Python client.
#pragma once

namespace chunkwise {

void install_zone_names();  // Once a process.

// Whether that function is looking into each file, which shows the job no local zone.
bool is_listing_zones();

}  // namespace chunkwise
