#include "cluster/state/commands.h"

#include "base/codec.h"

namespace chunkwise {
namespace {

// A command that has grown is named NAME.n, and was named NAME, NAME.2 and so on. Each earlier name
// has the fields of that format, and NAME those of `first_format`. None if `stored` is another
// command's, or a later one. After kFieldsFormat, every name ends with the format that was in
// force.
std::optional<uint32_t> format_of(std::string_view stored, std::string_view current,
                                  uint32_t first_format) {
  if (stored == current) return kFieldsFormat;
  const std::string_view first = current.substr(0, current.find('.'));
  if (stored == first) return first_format;
  // Formats have one digit, so the names sort by age.
  for (uint32_t format = 2; format < kFieldsFormat && stored.starts_with(first); ++format) {
    if (stored < current && stored == fmt::format("{}.{}", first, format)) return format;
  }
  for (uint32_t format = kFieldsFormat + 1; format <= format_of_protocol(kProtocol); ++format) {
    if (stored.starts_with(first) && stored == fmt::format("{}.{}", first, format)) return format;
  }
  return std::nullopt;
}

template <size_t kIndex = 0>
Command decode_named(std::string_view name, std::string_view fields) {
  if constexpr (kIndex == std::variant_size_v<Command>) {
    throw Error(ErrorCode::kInvalidInput,
                "this build (protocol {}) does not know the commit log's command '{}'; upgrade it",
                kProtocol, name);
  } else {
    using Candidate = std::variant_alternative_t<kIndex, Command>;
    uint32_t first_format = 1;
    if constexpr (requires { Candidate::kFirstFormat; }) first_format = Candidate::kFirstFormat;
    const std::optional<uint32_t> format = format_of(name, Candidate::kName, first_format);
    if (!format) return decode_named<kIndex + 1>(name, fields);
    if (*format > kFieldsFormat) note_protocol_in_force(*format + 1);
    try {
      return decode<Candidate>(fields, *format);
    } catch (const Error& error) {
      throw Error(
          ErrorCode::kInvalidInput,
          "this build cannot read the commit log's command '{}' ({}); run the build that wrote it",
          name, error.what());
    }
  }
}

}  // namespace

Command if_allowed(const ClientChange& permit, Command command) {
  if (permit.user.empty()) return command;
  return MakeChange{permit, encode_command(command)};
}

Bytes encode_command(const Command& command) {
  const uint32_t format = format_of_protocol(protocol_in_force());
  const auto [name, fields] = std::visit(
      [&](const auto& each) { return std::pair(each.kName, encode(each, format)); }, command);
  if (format == kFieldsFormat) return fmt::format("{} {}", name, fields);
  return fmt::format("{}.{} {}", name.substr(0, name.find('.')), format, fields);
}

Command decode_command(std::string_view bytes) {
  const std::string_view name = bytes.substr(0, bytes.find(' '));
  return decode_named(name, bytes.substr(std::min(name.size() + 1, bytes.size())));
}

}  // namespace chunkwise
