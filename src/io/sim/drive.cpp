#include "io/sim/drive.h"

#include "base/probe.h"

namespace chunkwise::sim {
namespace {

constexpr uint64_t kSectorBytes = 512;

Error failure(std::string_view action, const std::string& name, std::string_view reason) {
  return {ErrorCode::kDiskFailure, "cannot {} {}: {}", action, name, reason};
}

}  // namespace

void Drive::write(const std::string& name, uint64_t offset, std::string_view bytes) {
  File& file = files_[name];
  if (offset == Disk::kToEnd) offset = file.contents.size();
  const uint64_t room = file.contents.size() + space().free_bytes;
  const bool full = offset + bytes.size() > room;
  const bool failed = random_.chance(faults_.failed_write);
  if (full) bytes = bytes.substr(0, room - std::min(room, offset));
  if (failed) bytes = bytes.substr(0, random_.below(bytes.size() + 1));

  if (!bytes.empty()) {
    file.contents.resize(std::max<uint64_t>(file.contents.size(), offset + bytes.size()));
    file.contents.replace(offset, bytes.size(), bytes);
    file.unsynced.push_back({offset, bytes.size()});
  }
  if (full) throw failure("write", name, "No space left on device");
  if (failed) throw failure("write", name, "Input/output error");
}

void Drive::extend(const std::string& name, uint64_t size, std::string_view bytes) {
  const auto file = files_.find(name);
  if ((file == files_.end() ? 0 : file->second.contents.size()) != size) {
    throw Error(ErrorCode::kStale, "{} is not as this node left it", name);
  }
  write(name, size, bytes);
}

void Drive::truncate(const std::string& name, uint64_t size) {
  fail_with(faults_.failed_write, "truncate", name);
  File& file = files_[name];
  file.contents.resize(size);
  file.truncated_to = std::min(file.truncated_to, size);
}

void Drive::sync(const std::string& name) {
  require_readable(name);
  File& file = existing(name);
  if (random_.chance(faults_.failed_sync)) {
    file.unsynced.clear();  // As Linux does, it forgets that these still have to be written.
    throw failure("sync", name, "Input/output error");
  }
  flush(file, 1);
}

void Drive::replace(const std::string& name, const Bytes& contents) {
  if (contents.size() > space().free_bytes) throw failure("write", name, "No space left on device");
  fail_with(faults_.failed_write, "write", name);
  fail_with(faults_.failed_sync, "sync", name);
  files_[name] = {contents, contents};
  faults_.unreadable.erase(name);
}

void Drive::rename(const std::string& from, const std::string& to) {
  fail_with(faults_.failed_write, "rename", from);
  if (faults_.unreadable.erase(from) > 0) faults_.unreadable.insert(to);
  File file = std::move(existing(from));
  if (!file.durable) file.durable.emplace();
  files_.erase(from);
  files_[to] = std::move(file);
}

std::optional<Bytes> Drive::read(const std::string& name, uint64_t offset, uint64_t size) {
  fail_with(faults_.failed_read, "read", name);
  require_readable(name);
  const auto file = files_.find(name);
  if (file == files_.end()) return std::nullopt;
  const Bytes& contents = file->second.contents;
  return contents.substr(std::min<uint64_t>(offset, contents.size()), size);
}

ImagePtr Drive::map(const std::string& name) {
  fail_with(faults_.failed_read, "map", name);
  require_readable(name);
  return make_image(existing(name).contents);
}

std::vector<FileInfo> Drive::list(const std::string& folder) const {
  const std::string prefix = folder.empty() || folder.ends_with('/') ? folder : folder + '/';
  std::vector<FileInfo> found;
  for (const auto& [name, file] : files_) {
    if (name.starts_with(prefix)) found.push_back({name, file.contents.size()});
  }
  return found;
}

DiskSpace Drive::space() const {
  uint64_t used = 0;
  for (const auto& [name, file] : files_) {
    used += file.contents.size();
  }
  return {faults_.capacity_bytes - std::min(used, faults_.capacity_bytes), faults_.capacity_bytes};
}

void Drive::crash() {
  for (auto entry = files_.begin(); entry != files_.end();) {
    if (!entry->second.durable && random_.chance(0.5)) {
      entry = files_.erase(entry);
    } else {
      tear((entry++)->second);
    }
  }
}

DiskCopy Drive::copy() const {
  DiskCopy copy;
  for (const auto& [name, file] : files_) {
    copy.emplace(name, file.contents);
  }
  return copy;
}

void Drive::restore(const DiskCopy& copy) {
  files_.clear();
  add(copy);
}

void Drive::add(const DiskCopy& files) {
  for (const auto& [name, contents] : files) {
    files_[name] = {contents, contents};
    ++arrivals_[name.substr(0, name.find('/'))];
  }
}

bool Drive::corrupt(const std::string& prefix) {
  std::vector<File*> candidates;
  for (auto& [name, file] : files_) {
    if (name.starts_with(prefix) && !file.contents.empty()) candidates.push_back(&file);
  }
  if (candidates.empty()) return false;
  File& file = *random_.pick(candidates);
  const uint64_t offset = random_.below(file.contents.size());
  file.contents[offset] = static_cast<char>(file.contents[offset] ^ (1 << random_.below(8)));
  if (file.durable && offset < file.durable->size())
    (*file.durable)[offset] = file.contents[offset];
  return true;
}

Drive::File& Drive::existing(const std::string& name) {
  const auto file = files_.find(name);
  if (file == files_.end()) throw failure("open", name, "No such file or directory");
  return file->second;
}

void Drive::require_readable(const std::string& name) const {
  if (faults_.unreadable.contains(name)) throw failure("open", name, "Permission denied");
}

// Makes the size durable, and each unsynced sector with probability `share_kept`.
void Drive::flush(File& file, double share_kept) {
  Bytes& durable = file.durable ? *file.durable : file.durable.emplace();
  durable.resize(std::min<uint64_t>(durable.size(), file.truncated_to));
  durable.resize(file.contents.size());
  for (const auto& [offset, size] : file.unsynced) {
    const uint64_t end = std::min<uint64_t>(offset + size, durable.size());
    for (uint64_t begin = offset; begin < end;) {
      const uint64_t count = std::min(end - begin, kSectorBytes - begin % kSectorBytes);
      if (share_kept == 1 || random_.chance(share_kept)) {
        durable.replace(begin, count, file.contents, begin, count);
      }
      begin += count;
    }
  }
  file.unsynced.clear();
  file.truncated_to = UINT64_MAX;
}

// Keeps none of the unsynced changes, all of them, a prefix, or some of their sectors.
void Drive::tear(File& file) {
  if (!file.durable) file.durable.emplace();
  if (!file.unsynced.empty()) CW_PROBE("sim.crash_with_unsynced_data");
  const uint64_t safe = std::min({file.durable->size(), file.contents.size(), file.truncated_to});
  switch (random_.below(4)) {
    case 0:
      break;
    case 1:
      flush(file, 1);
      break;
    case 2:
      file.contents.resize(safe + random_.below(file.contents.size() - safe + 1));
      flush(file, 1);
      break;
    default:
      flush(file, 0.5);
  }
  file = {*file.durable, file.durable};
}

void Drive::fail_with(double probability, std::string_view action, const std::string& name) {
  if (random_.chance(probability)) throw failure(action, name, "Input/output error");
}

}  // namespace chunkwise::sim
