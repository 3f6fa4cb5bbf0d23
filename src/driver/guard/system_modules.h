// The built-in modules through which Python reaches the clock, the kernel and the machine. Each of
// their functions is refused unless it is listed as pure. The function objects themselves are
// changed, so no other name for one gets past.
#pragma once

namespace chunkwise {

// Those that are loaded, and any that is loaded later, by whatever route.
void guard_system_modules();

}  // namespace chunkwise
