#include "io/real/turns.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace chunkwise {

void take_short_turns() {
  constexpr __u64 kTurnNanoseconds = 200'000;
  const sched_attr wanted{.size = sizeof wanted,
                          .sched_policy = SCHED_NORMAL,
                          .sched_flags = SCHED_FLAG_RESET_ON_FORK,
                          .sched_nice = getpriority(PRIO_PROCESS, 0),
                          .sched_runtime = kTurnNanoseconds};
  syscall(SYS_sched_setattr, 0, &wanted, 0);
}

void take_precedence() {
  constexpr int kNiceness = -10;
  if (getpriority(PRIO_PROCESS, 0) == 0) setpriority(PRIO_PROCESS, 0, kNiceness);
}

void give_way(int niceness) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
}

}  // namespace chunkwise
