#include "exchange/spill_store.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "exchange/disk_fitness.h"
#include "io/scratch_folder.h"

namespace chunkwise::exchange {
namespace {

// Workers get a copy of an image this small, so it needs no descriptor.
constexpr size_t kSmallImageBytes = 32 << 10;
// Each larger one holds a descriptor, and each file a mapping; a process has only so many.
constexpr uint64_t kMostSharedImages = 2048;
constexpr size_t kMostFiles = 24'000;
// A job with less does not spill just because the node is short of memory.
constexpr uint64_t kAlwaysKeptBytes = 1 << 20;

// Counts in an account for as long as it lives.
class Charge {
 public:
  Charge(Account account, uint64_t units) : account_(std::move(account)), units_(units) {
    *account_ += units_;
  }
  Charge(const Charge&) = delete;
  ~Charge() { *account_ -= units_; }

 private:
  Account account_;
  uint64_t units_;
};

// The same image, which now also keeps `companion` alive.
template <class T>
ImagePtr tie(const ImagePtr& image, T companion) {
  return {std::make_shared<std::pair<ImagePtr, T>>(image, std::move(companion)), image.get()};
}

}  // namespace

struct StoredRows::Resident {
  Resident(Bytes own, const Account& job, const Account& node)
      : bytes(std::move(own)), of_job(job, bytes.size()), of_node(node, bytes.size()) {}

  Bytes bytes;
  Charge of_job;
  Charge of_node;
};

PackedView StoredRows::view() const {
  if (resident_) return {rows_, resident_->bytes};
  auto packed = capture([&] { return file_->read(offset_, packed_bytes_); });
  if (!packed.ok() || checksum(*packed) != checksum_) {
    throw Error(ErrorCode::kScratchLost, "rows that the job spilled to disk have gone bad");
  }
  return {rows_, *packed};
}

PackedRows StoredRows::take() && {
  rows_.bytes = resident_.use_count() == 1 ? std::move(resident_->bytes) : Bytes(view().bytes);
  return std::move(rows_);
}

SpillStore::SpillStore(Env& env, uint64_t job_allowance, uint64_t node_allowance,
                       DiskFitness* fitness)
    : env_(env),
      job_allowance_(job_allowance),
      node_allowance_(node_allowance),
      fitness_(fitness),
      prefix_(fmt::format("{}/{:016x}-", kScratchFolder, env.random().next())) {
  tasks_.spawn(remove_leftovers());
}

Task<> SpillStore::remove_leftovers() {
  auto files = co_await attempt(env_.disk().list(std::string(kScratchFolder)));
  if (!files.ok()) co_return;
  for (const FileInfo& file : *files) {
    if (!file.name.starts_with(prefix_)) co_await attempt(env_.disk().remove(file.name));
  }
}

bool SpillStore::has_room(const Account& job, uint64_t bytes) const {
  if (env_.memory().is_tight() && *job + bytes > kAlwaysKeptBytes) return false;
  return *job + bytes <= job_allowance_ && *resident_ + bytes <= node_allowance_;
}

std::shared_ptr<void> SpillStore::charge(const Account& job, uint64_t bytes) {
  return std::make_shared<std::pair<Charge, Charge>>(
      std::piecewise_construct, std::tuple(job, bytes), std::tuple(resident_, bytes));
}

Task<std::vector<StoredRows>> SpillStore::keep(Account job, std::vector<PackedRows> batches) {
  std::vector<StoredRows> stored(batches.size());
  uint64_t total = 0;
  for (size_t i = 0; i < batches.size(); ++i) {
    stored[i].offset_ = total;
    total += stored[i].packed_bytes_ = batches[i].bytes.size();
    stored[i].rows_ = std::move(batches[i]);
  }
  if (has_room(job, total)) {
    for (StoredRows& rows : stored) {
      rows.resident_ = std::make_shared<StoredRows::Resident>(std::exchange(rows.rows_.bytes, {}),
                                                              job, resident_);
    }
    co_return stored;
  }
  auto [emptied, bytes] = co_await env_.offload([total, stored = std::move(stored)]() mutable {
    Bytes all;
    all.reserve(total);
    for (StoredRows& rows : stored) {
      const Bytes own = std::move(rows.rows_.bytes);
      rows.rows_.bytes.clear();
      rows.checksum_ = checksum(own);
      all += own;
    }
    return std::pair(std::move(stored), std::move(all));
  });
  const ImagePtr file = co_await spill(job, std::move(bytes));
  for (StoredRows& rows : emptied) {
    rows.file_ = file;
  }
  co_return std::move(emptied);
}

Task<ImagePtr> SpillStore::keep(Account job, Bytes bytes) {
  const bool small = bytes.size() <= kSmallImageBytes;
  if (!has_room(job, bytes.size()) || (!small && *shared_images_ >= kMostSharedImages)) {
    co_return co_await spill(job, std::move(bytes));
  }
  std::shared_ptr<void> room = charge(job, bytes.size());
  if (small) co_return tie(make_image(bytes), std::move(room));
  auto charges = std::pair(std::move(room), std::make_shared<Charge>(shared_images_, 1));
  co_return tie(
      co_await env_.offload([bytes = std::move(bytes)] { return make_shared_image(bytes); }),
      std::move(charges));
}

bool SpillStore::can_share(const Account& job, uint64_t bytes) const {
  return bytes > kSmallImageBytes && *shared_images_ < kMostSharedImages && has_room(job, bytes);
}

ImagePtr SpillStore::keep_shared(const Account& job, const ImagePtr& image) {
  return tie(image,
             std::pair(charge(job, image->size()), std::make_shared<Charge>(shared_images_, 1)));
}

Task<ImagePtr> SpillStore::spill(Account job, Bytes bytes) {
  CW_PROBE("exchange.spilled");
  const uint64_t size = bytes.size();
  Task<ImagePtr> writing = write_file(std::move(job), std::move(bytes));
  if (fitness_ == nullptr) co_return co_await writing;
  Result<ImagePtr> image = co_await attempt(fitness_->unless_hung(std::move(writing)));
  if (image.ok() || image.error().culprit()) co_return image.take();
  if (image.error().code() == ErrorCode::kScratchLost) throw fitness_->loss(image.error().what());
  co_await fitness_->require_no_better_disk(size);
  co_return image.take();
}

Task<ImagePtr> SpillStore::write_file(Account job, Bytes bytes) {
  Disk& disk = env_.disk();
  const uint64_t size = bytes.size();
  const std::string name = fmt::format("{}{}", prefix_, ++last_file_);
  if (files_.size() >= kMostFiles || last_file_ % 64 == 0) sweep();
  const auto use = std::make_shared<int>();
  try {
    const DiskSpace space = co_await disk.space();
    if (files_.size() >= kMostFiles || spare_bytes(space) < size) {
      throw no_room(job, space.free_bytes);
    }
    files_.push_back({name, size, use, job});
    spilled_ += size;
    co_await disk.append(name, std::move(bytes));
    const ImagePtr image = co_await disk.map(name);
    if (image->bytes().size() != size) throw Error(ErrorCode::kCorrupt, "{} is cut short", name);
    co_return tie(image, use);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kLimitExceeded || error.code() == ErrorCode::kCrowdedOut) throw;
    throw Error(ErrorCode::kScratchLost, "node {} cannot spill the job's state: {}", env_.address(),
                error.what());
  }
}

Error SpillStore::no_room(const Account& job, uint64_t free_bytes) const {
  constexpr uint64_t kSpilledPerOthers = 8;
  uint64_t others = 0;
  for (const File& file : files_) {
    others += file.job == job || file.use.expired() ? 0 : file.bytes;
  }
  if (others > spilled_ / kSpilledPerOthers) {
    CW_PROBE("exchange.crowded_off_the_disk");
    return {ErrorCode::kCrowdedOut, "other jobs' state filled the disk of node {}", env_.address()};
  }
  return {ErrorCode::kLimitExceeded,
          "the job's state fits neither job_memory_bytes nor the disk of node {}, which "
          "has {} MiB of jobs' state in {} files and {} MiB free; keep less, or add nodes",
          env_.address(),
          spilled_ >> 20,
          files_.size(),
          free_bytes >> 20};
}

std::set<Account> SpillStore::owners() const {
  std::set<Account> jobs;
  for (const File& file : files_) {
    jobs.insert(file.job);
  }
  return jobs;
}

void SpillStore::sweep() {
  std::erase_if(files_, [this](const File& file) {
    if (!file.use.expired()) return false;
    std::ignore = env_.disk().remove(file.name);
    spilled_ -= file.bytes;
    return true;
  });
}

}  // namespace chunkwise::exchange
