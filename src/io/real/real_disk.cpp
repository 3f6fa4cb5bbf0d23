#include "io/real/real_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace chunkwise {

template <class Work>
Future<std::invoke_result_t<Work&>> RealDisk::submit(std::set<std::string> names, Work work) {
  using T = std::invoke_result_t<Work&>;
  struct Outcome {
    std::optional<Result<T>> result;
    Promise<T> promise;
  };
  auto outcome = std::make_shared<Outcome>();
  enqueue(std::make_shared<Operation>(
      std::move(names), 0, [outcome, work = std::move(work)] { outcome->result = capture(work); },
      [outcome] { outcome->promise.resolve(std::move(*outcome->result)); }));
  return outcome->promise.future();
}

void RealDisk::enqueue(const OperationPtr& operation) {
  for (const std::string& name : operation->names) {
    arrivals_.settle(name);
    std::deque<OperationPtr>& queue = queues_[name];
    if (!queue.empty()) ++operation->queues_to_wait_in;
    queue.push_back(operation);
  }
  if (operation->queues_to_wait_in == 0) start(operation);
}

void RealDisk::start(const OperationPtr& operation) {
  pool_.submit([this, work = std::move(operation->work)] { run_timed(work); },
               [this, operation] { finish(*operation); });
}

void RealDisk::run_timed(const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  const auto began = running_since_.insert(std::chrono::steady_clock::now());
  lock.unlock();
  work();
  lock.lock();
  running_since_.erase(began);
}

Duration RealDisk::longest_running() const {
  const std::lock_guard lock(mutex_);
  return running_since_.empty() ? Duration{}
                                : std::chrono::steady_clock::now() - *running_since_.begin();
}

void RealDisk::finish(const Operation& operation) {
  operation.report();
  for (const std::string& name : operation.names) {
    arrivals_.settle(name);
    std::deque<OperationPtr>& queue = queues_.at(name);
    queue.pop_front();
    if (queue.empty()) {
      queues_.erase(name);
    } else if (--queue.front()->queues_to_wait_in == 0) {
      start(queue.front());
    }
  }
}

bool RealDisk::is_working_on(std::string_view start_of_name) const {
  const auto first = queues_.lower_bound(std::string(start_of_name));
  return first != queues_.end() && first->first.starts_with(start_of_name);
}

Future<> RealDisk::append(std::string name, Bytes bytes) {
  return write(std::move(name), kToEnd, std::move(bytes));
}

Future<> RealDisk::extend(std::string name, uint64_t size, Bytes bytes) {
  return submit({name}, [=, this, bytes = std::move(bytes)] { folder_.extend(name, size, bytes); });
}

Future<> RealDisk::write(std::string name, uint64_t offset, Bytes bytes) {
  return submit({name},
                [=, this, bytes = std::move(bytes)] { folder_.write(name, offset, bytes); });
}

Future<> RealDisk::truncate(std::string name, uint64_t size) {
  return submit({name}, [=, this] { folder_.truncate(name, size); });
}

Future<> RealDisk::sync(std::string name) {
  return submit({name}, [=, this] { folder_.sync(name); });
}

Future<> RealDisk::replace(std::string name, Bytes contents) {
  return submit({name},
                [this, name, bytes = std::move(contents)] { folder_.replace(name, bytes); });
}

Future<> RealDisk::rename(std::string from, std::string to) {
  return submit({from, to}, [=, this] { folder_.rename(from, to); });
}

Future<> RealDisk::remove(std::string name) {
  return submit({name}, [=, this] { folder_.remove(name); });
}

Future<std::optional<Bytes>> RealDisk::read(std::string name, uint64_t offset, uint64_t size) {
  return submit({name}, [=, this] { return folder_.read(name, offset, size); });
}

Future<ImagePtr> RealDisk::map(std::string name) {
  return submit({name}, [=, this] { return folder_.map(name); });
}

Future<std::vector<FileInfo>> RealDisk::list(std::string folder) {
  return submit({}, [=, this] { return folder_.list(folder); });
}

Future<DiskSpace> RealDisk::space() {
  return submit({}, [this] { return folder_.space(); });
}

posix::Path RealMarks::root() {
  posix::Path path = fmt::format("/dev/shm/chunkwise-{}", geteuid());
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) posix::fail("create", path);
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) posix::fail("inspect", path);
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    throw Error(ErrorCode::kDiskFailure, "{} is not a folder of this user; remove it",
                path.string());
  }
  return path;
}

posix::Path RealMarks::folder_of(ClusterId cluster) {
  return root() / fmt::format("{:016x}", cluster);
}

posix::Path RealMarks::folder_of(ClusterId cluster, const Address& node) {
  return folder_of(cluster) / node;
}

std::optional<Bytes> RealMarks::get(const std::string& name) {
  return posix::read_file(folder_ / name);
}

void RealMarks::set(const std::string& name, std::string_view value) {
  const posix::Path path = folder_ / name;
  const posix::Path partial = posix::Path(path) += posix::kPartialSuffix;
  std::error_code reported_by_open;
  create_directories(folder_, reported_by_open);
  posix::write_at(posix::open(partial, O_WRONLY | O_CREAT | O_TRUNC), 0, value, path);
  if (rename(partial.c_str(), path.c_str()) != 0) posix::fail("replace", path);
}

}  // namespace chunkwise
