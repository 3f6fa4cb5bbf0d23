// A simulated drive: each file as it reads, and as a crash would leave it. It outlives processes.
// Private to the simulator.
#pragma once

#include "io/sim/simulator.h"

namespace chunkwise::sim {

class Drive {
 public:
  explicit Drive(Random& random) : random_(random) {}

  DiskFaults& faults() { return faults_; }

  // As in Disk, but at once. A write at Disk::kToEnd appends.
  void write(const std::string& name, uint64_t offset, std::string_view bytes);
  void extend(const std::string& name, uint64_t size, std::string_view bytes);
  void truncate(const std::string& name, uint64_t size);
  void sync(const std::string& name);
  void replace(const std::string& name, const Bytes& contents);
  void rename(const std::string& from, const std::string& to);
  void remove(const std::string& name) { files_.erase(name); }
  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t size);
  ImagePtr map(const std::string& name);
  std::vector<FileInfo> list(const std::string& folder) const;
  DiskSpace space() const;
  uint64_t arrivals(std::string_view folder) { return arrivals_[std::string(folder)]; }

  void crash();
  DiskCopy copy() const;
  void restore(const DiskCopy& copy);
  void add(const DiskCopy& files);
  bool corrupt(const std::string& prefix);

 private:
  struct Extent {
    uint64_t offset;
    uint64_t size;
  };

  struct File {
    Bytes contents;
    std::optional<Bytes> durable;  // None until the file's existence is synced.
    std::vector<Extent> unsynced;
    uint64_t truncated_to = UINT64_MAX;  // The least size since the last sync.
  };

  File& existing(const std::string& name);
  void require_readable(const std::string& name) const;
  void flush(File& file, double share_kept);
  void tear(File& file);
  void fail_with(double probability, std::string_view action, const std::string& name);

  Random& random_;
  DiskFaults faults_;
  std::map<std::string, File> files_;
  std::map<std::string, uint64_t> arrivals_;
};

}  // namespace chunkwise::sim
