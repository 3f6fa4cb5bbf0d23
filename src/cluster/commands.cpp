#include "cluster/commands.h"

#include "base/codec.h"

namespace chunkwise {
namespace {

template <size_t kIndex = 0>
Command decode_named(std::string_view name, std::string_view fields) {
  if constexpr (kIndex == std::variant_size_v<Command>) {
    throw Error(ErrorCode::kInvalidInput,
                "this build (protocol {}) does not know the commit log's command '{}'; upgrade it",
                kProtocol, name);
  } else {
    using Candidate = std::variant_alternative_t<kIndex, Command>;
    // A command that has grown since format 1 is named NAME.2, and was named NAME.
    if (name != Candidate::kName &&
        name != Candidate::kName.substr(0, Candidate::kName.find('.'))) {
      return decode_named<kIndex + 1>(name, fields);
    }
    try {
      return decode<Candidate>(fields, name == Candidate::kName ? kFieldsFormat : 1);
    } catch (const Error& error) {
      throw Error(
          ErrorCode::kInvalidInput,
          "this build cannot read the commit log's command '{}' ({}); run the build that wrote it",
          name, error.what());
    }
  }
}

}  // namespace

Bytes encode_command(const Command& command) {
  return std::visit([](const auto& each) { return fmt::format("{} {}", each.kName, encode(each)); },
                    command);
}

Command decode_command(std::string_view bytes) {
  const std::string_view name = bytes.substr(0, bytes.find(' '));
  return decode_named(name, bytes.substr(std::min(name.size() + 1, bytes.size())));
}

}  // namespace chunkwise
