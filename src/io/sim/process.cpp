#include "io/sim/process.h"

namespace chunkwise::sim {
namespace {

// So that a task that only ever yields cannot stop the clock.
constexpr Duration kTurnCost = 1us;
constexpr Duration kLongestOffload = 500us;

}  // namespace

Process::Process(Hardware& hardware)
    : hardware_(hardware),
      events_(hardware.events),
      drive_(hardware.drive),
      random_(events_.random().next()),
      rpc_(*this, *this, random_.next() >> 1) {}

void Process::boot(const SimNode::Boot& boot) {
  enter([&] { program_ = boot(*this); });
}

void Process::die() {
  const Scope scope(*this);
  alive_ = false;
  foreground_.cancel();
  background_.cancel();
  program_.reset();
  backlog_.clear();
}

void Process::resume() {
  if (!std::exchange(paused_, false)) return;
  // A real process may see its timers or its sockets first, and either can expose a bug.
  events_.random().shuffle(backlog_);
  for (EventQueue::Action& action : std::exchange(backlog_, {})) {
    events_.after(0us, [this, action = std::move(action)] { enter(action); });
  }
}

void Process::jump_clock(Duration ahead) {
  CW_CHECK(ahead >= 0us);
  clock_offset_ += ahead;
  schedule_turn(0us);
}

void Process::receive(const Address& from, Bytes message) {
  enter([this, from, message = std::move(message)]() mutable {
    receiver_->on_message(from, std::move(message));
  });
}

void Process::lose_connection(const Address& peer, const std::string& reason) {
  enter([this, peer, reason] { receiver_->on_disconnect(peer, reason); });
}

Task<> Process::readable(int /*descriptor*/) {
  throw std::logic_error("the simulator has no descriptors to wait for");
}

Task<> Process::writable(int descriptor) {
  return readable(descriptor);
}

// The program may catch the exception, but nothing that it does from here on has any effect.
void Process::halt(const std::string& reason) {
  if (alive_) halt_reason_ = reason;
  alive_ = false;
  throw Halted{};
}

void Process::enter(EventQueue::Action action) {
  if (!alive_) return;
  if (paused_) {
    backlog_.push_back(std::move(action));
    return;
  }
  try {
    const Scope scope(*this);
    action();
  } catch (const Halted&) {
    CW_CHECK(!alive_);
  }
  if (const auto reason = std::exchange(halt_reason_, std::nullopt)) hardware_.on_halt(*reason);
}

void Process::schedule_turn(Duration least_delay) {
  const std::optional<Time> wanted = next_turn();
  if (!alive_ || !wanted) return;
  const Time time =
      std::max(*wanted - clock_offset_, events_.now() + least_delay) + hardware_.lateness;
  if (turn_at_ && *turn_at_ <= time) return;
  turn_at_ = time;
  events_.at(time, [this, time] {
    if (turn_at_ != time) return;
    enter([this] {
      turn_at_.reset();
      run_turn();
      schedule_turn(kTurnCost);
    });
  });
}

Future<> Process::run_in_pool(Haste /*haste*/, std::function<void()> work) {
  auto done = std::make_shared<Promise<>>();
  events_.after(events_.random().between(1us, kLongestOffload), [this, done, work] {
    enter([done, work] {
      work();
      done->set();
    });
  });
  return done->future();
}

// The operation takes effect some time before the program hears of it, so a crash can fall between.
template <class Operation>
Future<std::invoke_result_t<Operation&>> Process::on_drive(std::initializer_list<std::string> names,
                                                           Operation operation) {
  using T = std::invoke_result_t<Operation&>;
  Time start = events_.now();
  std::erase_if(file_busy_until_, [&](const auto& entry) { return entry.second < start; });
  for (const std::string& name : names) {
    start = std::max(start, file_busy_until_[name]);
  }
  const Duration half =
      events_.random().between(drive_.faults().min_delay, drive_.faults().max_delay) / 2;
  for (const std::string& name : names) {
    file_busy_until_[name] = start + 2 * half;
  }

  auto promise = std::make_shared<Promise<T>>();
  const auto work = disk_work_starts_.insert(start);
  events_.at(start + half, [this, half, promise, work, operation = std::move(operation)] {
    if (!alive_) return;
    events_.after(half, [this, promise, work, result = capture(operation)] {
      disk_work_starts_.erase(work);
      enter([promise, result] { promise->resolve(result); });
    });
  });
  return promise->future();
}

Future<> Process::append(std::string name, Bytes bytes) {
  return write(std::move(name), kToEnd, std::move(bytes));
}

Future<> Process::extend(std::string name, uint64_t size, Bytes bytes) {
  return on_drive({name},
                  [=, this, bytes = std::move(bytes)] { drive_.extend(name, size, bytes); });
}

Future<> Process::write(std::string name, uint64_t offset, Bytes bytes) {
  return on_drive({name},
                  [=, this, bytes = std::move(bytes)] { drive_.write(name, offset, bytes); });
}

Future<> Process::truncate(std::string name, uint64_t size) {
  return on_drive({name}, [=, this] { drive_.truncate(name, size); });
}

Future<> Process::sync(std::string name) {
  return on_drive({name}, [=, this] { drive_.sync(name); });
}

Future<> Process::replace(std::string name, Bytes contents) {
  return on_drive({name},
                  [this, name, bytes = std::move(contents)] { drive_.replace(name, bytes); });
}

Future<> Process::rename(std::string from, std::string to) {
  return on_drive({from, to}, [=, this] { drive_.rename(from, to); });
}

Future<> Process::remove(std::string name) {
  return on_drive({name}, [=, this] { drive_.remove(name); });
}

Future<std::optional<Bytes>> Process::read(std::string name, uint64_t offset, uint64_t size) {
  return on_drive({name}, [=, this] { return drive_.read(name, offset, size); });
}

Future<ImagePtr> Process::map(std::string name) {
  return on_drive({name}, [=, this] { return drive_.map(name); });
}

Future<std::vector<FileInfo>> Process::list(std::string folder) {
  return on_drive({}, [=, this] { return drive_.list(folder); });
}

Future<DiskSpace> Process::space() {
  return on_drive({}, [this] { return drive_.space(); });
}

Duration Process::longest_running() const {
  if (disk_work_starts_.empty()) return {};
  return std::max(Duration{}, events_.now() - *disk_work_starts_.begin());
}

std::optional<Bytes> Process::get(const std::string& name) {
  const auto mark = hardware_.marks.find(name);
  if (mark == hardware_.marks.end()) return std::nullopt;
  return mark->second;
}

void Process::set(const std::string& name, std::string_view value) {
  if (alive_) hardware_.marks[name] = value;
}

bool Process::send(const Address& to, Bytes message) {
  if (alive_) hardware_.transmit(to, std::move(message));
  return true;
}

}  // namespace chunkwise::sim
