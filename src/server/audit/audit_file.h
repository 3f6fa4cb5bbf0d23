// Lines of the audit record on disk, within a number of bytes. They are appended to NAME.jsonl,
// which becomes NAME.1.jsonl when it is full, and so on. Those older files are thinned out as
// audit_shares.h says. Everything blocks, and throws if the disk fails. `append` and `amend` are
// for one thread at a time, and any may read meanwhile.
#pragma once

#include <fstream>
#include <functional>
#include <map>
#include <mutex>

#include "io/posix.h"

namespace chunkwise {

class AuditFile {
 public:
  using Visitor = std::function<void(std::string_view line)>;
  // Whether any line with a time from `oldest` through `newest` may be of interest.
  using TimeFilter = std::function<bool(std::string_view oldest, std::string_view newest)>;

  AuditFile(const posix::Path& root, const char* name, uint64_t total_bytes);

  uint64_t file_bytes() const { return file_bytes_; }

  void append(std::string_view line);
  // Replaces the lines for which `amended` gives another.
  void amend(const std::function<std::optional<std::string>(std::string_view)>& amended);
  // Newer files come first. A line may come twice.
  void read(const Visitor& visit, const TimeFilter& is_wanted = {}) const;

 private:
  // The inode, size and time of a file, which outlast a renaming.
  using Version = std::tuple<uint64_t, int64_t, int64_t, int64_t>;
  using Times = std::pair<std::string, std::string>;

  posix::Path path_at(uint64_t age) const;
  std::map<uint64_t, posix::Path> files_by_age() const;
  void require_room(uint64_t bytes) const;
  void rotate();
  void thin_out();
  void rewrite(const std::vector<posix::Path>& files,
               const std::function<std::string(std::string_view)>& what_stays_of);

  const posix::Path root_;
  const Descriptor open_root_;
  const posix::Path path_;
  const uint64_t total_bytes_;
  const uint64_t file_bytes_;
  std::optional<Descriptor> file_;
  bool is_thinning_due_ = false;
  mutable std::mutex mutex_;  // For the files' names, and for the next.
  mutable std::map<Version, Times> known_times_;
};

}  // namespace chunkwise
