// A node's folder, worked on by threads of its own so that a slow disk never stalls the node, and
// its marks. For the node's thread only.
#pragma once

#include "base/ids.h"
#include "io/network.h"
#include "io/real/arrival_watch.h"
#include "io/real/folder.h"
#include "io/real/thread_pool.h"

namespace chunkwise {

class RealDisk final : public Disk {
 public:
  RealDisk(Reactor& reactor, const posix::Path& root, size_t threads)
      : folder_(root),
        arrivals_(root, std::bind_front(&RealDisk::is_working_on, this)),
        pool_(reactor, threads) {}

  Future<> append(std::string name, Bytes bytes) override;
  Future<> extend(std::string name, uint64_t size, Bytes bytes) override;
  Future<> write(std::string name, uint64_t offset, Bytes bytes) override;
  Future<> truncate(std::string name, uint64_t size) override;
  Future<> sync(std::string name) override;
  Future<> replace(std::string name, Bytes contents) override;
  Future<> rename(std::string from, std::string to) override;
  Future<> remove(std::string name) override;
  Future<std::optional<Bytes>> read(std::string name, uint64_t offset, uint64_t size) override;
  Future<ImagePtr> map(std::string name) override;
  Future<std::vector<FileInfo>> list(std::string folder) override;
  Future<DiskSpace> space() override;
  uint64_t arrivals(std::string_view folder) override { return arrivals_.count(folder); }
  Duration longest_running() const override;

 private:
  // It starts once it is first in the queue of each of its names.
  struct Operation {
    std::set<std::string> names;
    size_t queues_to_wait_in = 0;
    std::function<void()> work;
    std::function<void()> report;
  };
  using OperationPtr = std::shared_ptr<Operation>;

  template <class Work>
  Future<std::invoke_result_t<Work&>> submit(std::set<std::string> names, Work work);
  void enqueue(const OperationPtr& operation);
  void start(const OperationPtr& operation);
  void finish(const Operation& operation);
  bool is_working_on(std::string_view start_of_name) const;
  // On one of the pool's threads.
  void run_timed(const std::function<void()>& work);

  Folder folder_;
  ArrivalWatch arrivals_;
  std::map<std::string, std::deque<OperationPtr>> queues_;
  mutable std::mutex mutex_;
  std::multiset<Time> running_since_;  // Under `mutex_`.
  ThreadPool pool_;
};

// Files in /dev/shm.
class RealMarks final : public Marks {
 public:
  // Holds a folder for each of this user's clusters.
  static posix::Path root();
  static posix::Path folder_of(ClusterId cluster);
  static posix::Path folder_of(ClusterId cluster, const Address& node);

  RealMarks(ClusterId cluster, const Address& node) : folder_(folder_of(cluster, node)) {}

  std::optional<Bytes> get(const std::string& name) override;
  void set(const std::string& name, std::string_view value) override;

 private:
  posix::Path folder_;
};

}  // namespace chunkwise
