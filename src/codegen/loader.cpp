#include "codegen/loader.h"

#include <llvm/ExecutionEngine/RTDyldMemoryManager.h>
#include <llvm/ExecutionEngine/RuntimeDyld.h>
#include <llvm/Object/ObjectFile.h>
#include <llvm/Support/Memory.h>

#include "base/error.h"
#include "machine/helpers.h"

namespace chunkwise::codegen {
namespace {

using llvm::sys::Memory;

constexpr size_t kSectionAlignment = 64;

// All sections share one mapping, so that they reach each other with 32-bit offsets. Compiled code
// has no writable data.
class Image : public llvm::RTDyldMemoryManager {
 public:
  bool needsToReserveAllocationSpace() override { return true; }

  void reserveAllocationSpace(uintptr_t code, llvm::Align, uintptr_t constants, llvm::Align,
                              uintptr_t data, llvm::Align) override {
    const size_t size = code + constants + data + 32 * kSectionAlignment;
    block_ = llvm::sys::OwningMemoryBlock(
        Memory::allocateMappedMemory(size, nullptr, Memory::MF_READ | Memory::MF_WRITE, error_));
    if (error_) throw std::bad_alloc();
  }

  uint8_t* allocateCodeSection(uintptr_t size, unsigned, unsigned, llvm::StringRef) override {
    uint8_t* section = static_cast<uint8_t*>(block_.base()) + used_;
    used_ = llvm::alignTo(used_ + size, kSectionAlignment);
    CW_CHECK(used_ <= block_.allocatedSize());
    return section;
  }

  uint8_t* allocateDataSection(uintptr_t size, unsigned alignment, unsigned id,
                               llvm::StringRef name, bool) override {
    return allocateCodeSection(size, alignment, id, name);
  }

  // True if it failed.
  bool finalizeMemory(std::string*) override {
    error_ =
        Memory::protectMappedMemory(block_.getMemoryBlock(), Memory::MF_READ | Memory::MF_EXEC);
    return static_cast<bool>(error_);
  }

  void registerEHFrames(uint8_t*, uint64_t, size_t) override {}

  uint64_t getSymbolAddress(const std::string& symbol) override {
    std::string_view name = symbol;
    if (name.starts_with(kHelperPrefix)) name.remove_prefix(kHelperPrefix.size());
    const Helper* helper = find_helper(name);
    if (helper == nullptr) throw Error(ErrorCode::kCorrupt, "compiled code calls `{}`", name);
    return reinterpret_cast<uint64_t>(helper->address);
  }

 private:
  llvm::sys::OwningMemoryBlock block_;
  size_t used_ = 0;
  std::error_code error_;
};

}  // namespace

class LoadedObject::Linker {
 public:
  Image image;
  llvm::RuntimeDyld dyld{image, image};
};

LoadedObject::LoadedObject(std::string_view elf) : linker_(std::make_unique<Linker>()) {
  const auto buffer = llvm::MemoryBuffer::getMemBufferCopy(elf);
  auto object = llvm::object::ObjectFile::createELFObjectFile(*buffer);
  if (!object) {
    throw Error(ErrorCode::kCorrupt, "compiled code does not load: {}",
                toString(object.takeError()));
  }
  llvm::RuntimeDyld& dyld = linker_->dyld;
  dyld.loadObject(**object);
  dyld.resolveRelocations();
  if (dyld.hasError()) {
    throw Error(ErrorCode::kCorrupt, "compiled code does not link: {}",
                dyld.getErrorString().str());
  }
  if (linker_->image.finalizeMemory(nullptr)) {
    throw Error(ErrorCode::kInternal, "this process may not make compiled code executable");
  }
}

LoadedObject::~LoadedObject() = default;

void* LoadedObject::symbol(const char* name) const {
  return linker_->dyld.getSymbolLocalAddress(name);
}

}  // namespace chunkwise::codegen
