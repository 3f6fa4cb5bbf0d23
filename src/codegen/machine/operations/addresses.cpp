// IPv4 addresses, as `ipaddress` reads them.
#include <algorithm>

#include "codegen/machine/builtins.h"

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

// An attribute such as `is_private`, which follows from the first octets of most addresses. So
// CPython is asked about few.
Cell ipv4_kind(const Call& call) {
  static const Instruction kMake{.op = Op::kCallLibrary, .name = "ipaddress.IPv4Address"};
  static const std::array<Instruction, 2> kAttributes = {
      {{.op = Op::kGetAttribute, .name = "is_private"},
       {.op = Op::kGetAttribute, .name = "is_global"}}};
  constexpr std::array kDividedFirsts = {100, 169, 172, 192, 198, 203, 255};
  constexpr std::array kDividedSeconds = {0xc000, 0xc058, 0xc633, 0xcb00, 0xffff};
  const int64_t address = call[0].word;
  const int unused = std::ranges::count(kDividedFirsts, address >> 24) == 0    ? 24
                     : std::ranges::count(kDividedSeconds, address >> 16) == 0 ? 16
                                                                               : 0;
  const Cell number = Cell::integer(address >> unused << unused);
  const Cell first = checked(call.machine.evaluate({call.machine, kMake, {&number, 1}}));
  return call.machine.evaluate({call.machine, kAttributes.at(call[1].word), {&first, 1}});
}

constexpr BuiltinEntry kBuiltins[] = {{Op::kCallLibrary, kIpv4Number, ipv4_number},
                                      {Op::kCallLibrary, kIpv4Kind, ipv4_kind}};

}  // namespace

std::span<const BuiltinEntry> address_builtins() {
  return kBuiltins;
}

}  // namespace chunkwise::codegen
