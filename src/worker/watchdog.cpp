#include "worker/watchdog.h"

#include <sys/time.h>
#include <unistd.h>

#include "runtime/progress.h"
#include "worker/messages.h"
#include "worker/pipe.h"

namespace chunkwise::worker {

void start_watchdog() {
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = [](int /*signal*/) {
    ticks_without_progress = ticks_without_progress + 1;
    if (ticks_without_progress > kMostSecondsPerRecord) _exit(kExitStuck);
  };
  check_call(sigaction(SIGPROF, &action, nullptr), "handle the watchdog's signal");
  const itimerval each_second{.it_interval = {1, 0}, .it_value = {1, 0}};
  check_call(setitimer(ITIMER_PROF, &each_second, nullptr), "start the watchdog");
}

}  // namespace chunkwise::worker
