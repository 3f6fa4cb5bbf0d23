#include "io/image.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "io/disposal.h"
#include "io/growing_image.h"
#include "io/posix.h"
#include "io/shared_image_writer.h"

namespace chunkwise {
namespace {

constexpr const char* kName = "an image in memory";

std::atomic<uint64_t> shared_bytes = 0;

Descriptor make_file() {
  Descriptor file(memfd_create("chunkwise-image", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file) posix::fail("create", kName);
  return file;
}

Descriptor sealed(Descriptor file) {
  if (fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) !=
      0) {
    posix::fail("seal", kName);
  }
  return file;
}

class MemoryImage : public Image {
 public:
  explicit MemoryImage(std::string_view bytes)
      : lines_(bytes.size() / sizeof(Line) + 1), size_(bytes.size()) {
    bytes.copy(reinterpret_cast<char*>(lines_.data()), size_);
  }
  ~MemoryImage() override {
    if (file_) shared_bytes -= size_;
  }

  std::string_view bytes() const override {
    return {reinterpret_cast<const char*>(lines_.data()), size_};
  }

  Descriptor open_descriptor() const override {
    const std::lock_guard lock(mutex_);
    if (!file_) {
      Descriptor file = make_file();
      posix::write_at(file, 0, bytes(), kName);
      file_ = sealed(std::move(file));
      shared_bytes += size_;
    }
    return file_.duplicate();
  }

 private:
  struct alignas(64) Line {
    char bytes[64];
  };

  std::vector<Line> lines_;
  size_t size_;
  mutable std::mutex mutex_;
  mutable Descriptor file_;
};

class ReceivedImage : public Image {
 public:
  ReceivedImage(Descriptor file, bool keep) : mapping_(file, kName) {
    if (keep) file_ = std::move(file);
  }

  std::string_view bytes() const override { return mapping_.bytes(); }
  Descriptor open_descriptor() const override { return file_.duplicate(); }

 private:
  posix::Mapping mapping_;
  Descriptor file_;
};

void delete_image(void* image) {
  delete static_cast<Image*>(image);
}

ImagePtr share(std::unique_ptr<const Image> image) {
  // Lower than for the heap, as a job gives up hundreds of images at once.
  constexpr size_t kLargeImageBytes = 128 << 10;
  if (image->bytes().size() < kLargeImageBytes) return image;
  return {image.release(), [](const Image* last) { dispose(last, delete_image); }};
}

class SharedImage final : public ReceivedImage {
 public:
  SharedImage(Descriptor file, size_t size)
      : ReceivedImage(sealed(std::move(file)), /*keep=*/true), size_(size) {
    shared_bytes += size_;
  }
  ~SharedImage() override { shared_bytes -= size_; }

 private:
  size_t size_;
};

class SharedGrowingImage final : public GrowingImage {
 public:
  explicit SharedGrowingImage(size_t most_bytes) : file_(make_file()), mapped_(most_bytes) {
    resize(most_bytes);
    void* const start = mmap(nullptr, mapped_, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    if (start == MAP_FAILED) posix::fail("map", kName);
    data_ = static_cast<char*>(start);
  }
  ~SharedGrowingImage() override {
    munmap(data_, mapped_);
    shared_bytes -= used_;
  }

  std::string_view bytes() const override { return {data_, size_}; }
  Descriptor open_descriptor() const override { return file_.duplicate(); }
  char* data() override { return data_; }
  void note_used(size_t bytes) override { shared_bytes += bytes - std::exchange(used_, bytes); }

  // From then on only the mapping that is already here can write.
  void seal(size_t size) override {
    resize(size);
    if (fcntl(file_.get(), F_ADD_SEALS,
              F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
      posix::fail("seal", kName);
    }
    if (mremap(data_, mapped_, size, 0) != MAP_FAILED) mapped_ = size;
  }

 private:
  void resize(size_t size) {
    if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0) posix::fail("resize", kName);
    size_ = size;
  }

  Descriptor file_;
  char* data_ = nullptr;
  size_t mapped_;
  size_t size_ = 0;
  size_t used_ = 0;
};

std::atomic<uint64_t> last_image_id = 0;

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

Descriptor Descriptor::duplicate() const {
  Descriptor copy(fcntl(number_, F_DUPFD_CLOEXEC, 0));
  if (!copy) posix::fail("duplicate", "a descriptor");
  return copy;
}

Image::Image() : id_(++last_image_id) {}

ImagePtr make_image(std::string_view bytes) {
  return share(std::make_unique<MemoryImage>(bytes));
}

SharedImageWriter::SharedImageWriter() : file_(make_file()) {}

void SharedImageWriter::append(std::string_view bytes) {
  posix::write_at(file_, std::exchange(size_, size_ + bytes.size()), bytes, kName);
}

ImagePtr SharedImageWriter::finish() && {
  return share(std::make_unique<SharedImage>(std::move(file_), size_));
}

ImagePtr make_shared_image(std::string_view bytes) {
  SharedImageWriter writer;
  writer.append(bytes);
  return std::move(writer).finish();
}

std::shared_ptr<GrowingImage> make_growing_image(size_t most_bytes) {
  return {std::make_unique<SharedGrowingImage>(most_bytes).release(),
          [](const Image* last) { dispose(last, delete_image); }};
}

uint64_t shared_image_bytes() {
  return shared_bytes;
}

ImagePtr map_image(Descriptor descriptor, bool keep_descriptor) {
  return share(std::make_unique<ReceivedImage>(std::move(descriptor), keep_descriptor));
}

}  // namespace chunkwise
