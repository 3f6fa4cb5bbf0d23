// IPv4 addresses, as `ipaddress` reads them.
#include "machine/builtins.h"

namespace chunkwise::codegen {
namespace {

std::optional<int64_t> parse_ipv4(std::string_view text) {
  int64_t address = 0;
  size_t at = 0;
  for (int octets = 0; octets < 4; ++octets) {
    if (octets > 0 && (at == text.size() || text[at++] != '.')) return std::nullopt;
    const size_t start = at;
    int64_t octet = 0;
    for (; at < text.size() && at < start + 3 && text[at] >= '0' && text[at] <= '9'; ++at)
      octet = 10 * octet + (text[at] - '0');
    if (at == start || octet > 255 || (text[start] == '0' && at > start + 1)) return std::nullopt;
    address = address << 8 | octet;
  }
  return at == text.size() ? std::optional(address) : std::nullopt;
}

// For other text the function itself raises, or makes an address that is no int.
Cell ipv4_number(const Call& call) {
  const auto address = call[0].tag == Tag::kStr ? parse_ipv4(atom_of(call[0]).text) : std::nullopt;
  if (address) return Cell::integer(*address);
  const Cell text =
      call[0].tag == Tag::kStr ? call.machine.heap().str(atom_of(call[0]).text) : call[0];
  return call.machine.call_library(call[1], {&text, 1});
}

constexpr BuiltinEntry kBuiltins[] = {{Op::kCallLibrary, kIpv4Number, ipv4_number}};

}  // namespace

std::span<const BuiltinEntry> address_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
