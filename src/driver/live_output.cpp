#include "driver/live_output.h"

#include <sys/time.h>

#include <atomic>
#include <csignal>

#include "base/error.h"
#include "driver/job_world.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {
namespace {

constexpr timeval kTick{0, 125'000};

// CPython holds a lock around its pending calls, so none is added until a tick after the last ran.
enum class Call : uint8_t { kNone, kPending, kJustMade };
std::atomic<Call> call = Call::kNone;

std::function<void(PrintedLines)>& sender() {
  static auto& send = *new std::function<void(PrintedLines)>;
  return send;
}

int send_between_instructions(void* /*unused*/) {
  call = Call::kJustMade;
  const auto checked_so_far = py::reinterpret_steal<py::object>(for_python([]() -> py::object {
    if (running() != nullptr && !job_interrupted())
      current_run().assumptions.check_for_waiting_lines();
    return py::none();
  }));
  if (!checked_so_far) return -1;
  try {
    send_printed_lines();
  } catch (const std::exception&) {
    PyErr_Clear();  // The job's next request meets any trouble with its node or its memory.
  }
  return 0;
}

void on_tick(int /*signal*/) {
  if (Call last = Call::kJustMade; call.compare_exchange_strong(last, Call::kNone)) return;
  if (Call last = Call::kNone;
      JobWorld::is_running() && call.compare_exchange_strong(last, Call::kPending))
    Py_AddPendingCall(send_between_instructions, nullptr);
}

}  // namespace

void watch_printed_lines(std::function<void(PrintedLines)> send) {
  sender() = std::move(send);
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = on_tick;
  const itimerval ticks{kTick, kTick};
  CW_CHECK(sigaction(SIGVTALRM, &action, nullptr) == 0 &&
           setitimer(ITIMER_VIRTUAL, &ticks, nullptr) == 0);
}

void send_printed_lines() {
  if (!sender()) return;
  if (PrintedLines lines = JobWorld::take_new_lines(); !lines.text.empty())
    sender()(std::move(lines));
}

}  // namespace chunkwise
