// The segment files of one node. A file lives while someone holds its SegmentPtr or a manifest that
// may be on disk names it. For the node's thread only.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>

#include "io/env.h"
#include "storage/held_layer.h"

namespace chunkwise {

class SegmentFiles {
 public:
  // Gives `size` bytes at `offset`, or fewer at the end.
  using Source = std::function<Task<Bytes>(uint64_t offset, uint64_t size)>;

  explicit SegmentFiles(Env& env) : env_(env) {}

  struct Listing {
    std::set<FileId> ids;
    bool has_unfinished = false;  // As in FileInfo. Such a file has no id, and may hold anything.
  };
  Task<Listing> list() const;
  // Those of them that it does not know.
  Task<std::set<FileId>> find_new();
  // It knows the file from now on, and so removes it once nothing keeps it.
  void note(FileId id) { files_.try_emplace(id); }
  // Opens a file, unless it is missing, unreadable or damaged in its footer.
  Task<> open(FileId id);
  // For files that it found, since a folder may just have been copied into place. Throws
  // kDiskFailure if one of `vital` cannot be synced.
  Task<> sync_all(const std::set<FileId>& vital);
  // Opens a file that the start could not use, and checks every byte. Throws as `write` does.
  Task<SegmentPtr> reopen(FileId id);
  // Null if it is not open.
  SegmentPtr find(FileId id) const;

  bool is_being_written(FileId id) const;

  // Gives the next piece, or nothing after the last.
  using Pieces = std::function<Task<Bytes>()>;

  // These three write a durable file, and check every byte of it. Throw kDiskFailure and kCorrupt.
  Task<SegmentPtr> write(FileId id, Bytes bytes);
  Task<SegmentPtr> write_in_pieces(FileId id, Pieces next);
  Task<SegmentPtr> copy(FileId id, Source source);

  // Checks every byte of an open segment, and then that its file has those bytes: a mapping
  // outlives a file that is removed or replaced. If not, it writes them again. Throws kCorrupt and
  // kDiskFailure.
  Task<> scrub(FileId id, SegmentPtr segment);
  // The open segments whose files are missing, or have another size.
  Task<std::map<FileId, SegmentPtr>> find_vanished();

  // Linux gives a process about 65,000 mappings. Beyond this many files, idle ones give up theirs.
  static constexpr size_t kManyFiles = 8192;
  bool has_many() const { return files_.size() > kManyFiles; }
  bool has_many_mapped() const;
  // `resting` counts each file's SegmentPtrs that nobody is reading through. It does a turn's
  // worth, and returns whether there may be more.
  bool unmap_idle(const absl::flat_hash_map<FileId, int>& resting);

  // 0 if the segment is not in one of these files.
  FileId id_of(const SegmentPtr& segment) const;

  // Call before writing a manifest that names `ids`, and again once it is durable. Only the second
  // call removes files.
  void keep(const std::set<FileId>& ids);
  Task<> keep_only(std::set<FileId> ids);
  bool any_unused() const;

 private:
  struct File {
    SegmentPtr segment;
    // Shared with each task that is writing the file, however that task ends.
    std::shared_ptr<const int> writers = std::make_shared<int>();

    bool in_use() const { return segment.use_count() > 1 || writers.use_count() > 1; }
  };

  Task<SegmentPtr> check_written(FileId id);
  void adopt(FileId id, SegmentPtr segment);

  Env& env_;
  std::map<FileId, File> files_;
  absl::flat_hash_map<const Segment*, FileId> ids_;
  std::set<FileId> saved_;
  std::set<FileId> removed_;  // Since `find_new` was last called. They may still be listed.
};

}  // namespace chunkwise
