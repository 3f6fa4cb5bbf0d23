// Maps an ELF object into this process and links it to the helpers. It opens no file and starts no
// thread, so it works inside a worker's sandbox.
#pragma once

#include <memory>
#include <string_view>

namespace chunkwise::codegen {

class LoadedObject {
 public:
  // Throws kCorrupt.
  explicit LoadedObject(std::string_view elf);
  ~LoadedObject();

  // Null if the object does not define it.
  void* symbol(const char* name) const;

 private:
  class Linker;
  std::unique_ptr<Linker> linker_;
};

}  // namespace chunkwise::codegen
