#include "fuzz/decoders/harness.h"

#include <filesystem>
#include <fstream>

#include "base/checksum.h"

// In place of the real one, which would stop nearly every mutation before it reached a decoder.
uint64_t chunkwise::checksum(std::string_view /*bytes*/, uint64_t /*seed*/) {
  return 0;
}

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's names.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  const std::filesystem::path corpus = *argc > 1 ? (*argv)[1] : "";
  for (size_t number = 0; const chunkwise::Bytes& seed : chunkwise::fuzz::seeds()) {
    chunkwise::fuzz::decode_input(seed);
    if (is_directory(corpus)) std::ofstream(corpus / fmt::format("seed{}", number++)) << seed;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    chunkwise::fuzz::decode_input({reinterpret_cast<const char*>(data), size});
  } catch (const chunkwise::Error&) {
    return 0;
  }
  return 0;
}
// NOLINTEND(readability-identifier-naming)
