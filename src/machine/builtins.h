// The operations that the machine does itself, by family, and what it knows about the others.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "machine/machine.h"

namespace chunkwise::codegen {

struct BuiltinEntry {
  Op op;
  std::string_view name;  // Empty for any.
  Builtin builtin;
};

inline constexpr std::array<std::string_view, 3> kHashers = {"hashlib.md5", "hashlib.sha1",
                                                             "hashlib.sha256"};

// With this keyword, sorted, min, max and list.sort are given their keys as a list.
inline constexpr std::string_view kKeysKeyword = "native keys";

// `text % (a, b)`, as a call with those three arguments.
inline constexpr std::string_view kSpreadFormat = "native %";

// The isoformat() of a datetime in a zone, from its wall clock and its offset.
inline constexpr std::string_view kZonedIsoFormat = "native isoformat";

// The number of the address that a function of `ipaddress`, given second, makes of some text.
inline constexpr std::string_view kIpv4Number = "native ipv4";

std::span<const BuiltinEntry> number_builtins();
std::span<const BuiltinEntry> decimal_builtins();
std::span<const BuiltinEntry> statistics_builtins();
std::span<const BuiltinEntry> moment_builtins();
std::span<const BuiltinEntry> digest_builtins();
std::span<const BuiltinEntry> pattern_builtins();
std::span<const BuiltinEntry> match_builtins();
std::span<const BuiltinEntry> item_builtins();
std::span<const BuiltinEntry> itertools_builtins();
std::span<const BuiltinEntry> sequence_builtins();
std::span<const BuiltinEntry> ordering_builtins();
std::span<const BuiltinEntry> dict_builtins();
std::span<const BuiltinEntry> set_builtins();
std::span<const BuiltinEntry> text_builtins();
std::span<const BuiltinEntry> letter_builtins();
std::span<const BuiltinEntry> format_builtins();
std::span<const BuiltinEntry> time_builtins();
std::span<const BuiltinEntry> address_builtins();

// Those to try in turn.
std::vector<Builtin> builtins_for(const Instruction& operation);
// Those of them that take loose strs: they change nothing, and neither keep nor compare an address.
std::vector<Builtin> text_builtins_for(const Instruction& operation);

bool library_can_evaluate(const Instruction& operation);

// Python's `left + right`, for builtins that add.
Cell add(Machine& machine, Cell left, Cell right);
Cell subtract(Machine& machine, Cell left, Cell right);
Cell decimal_arithmetic(const Call& call);
// The way that a str names, or for None the context's. None unless the context is quiet.
std::optional<Rounding> decimal_rounding(Machine& machine, Cell name);
bool contains(Machine& machine, Cell container, Cell item);

// Passes a value through, and raises a kFailed.
inline Cell checked(Cell result) {
  if (result.tag == Tag::kFailed) raise(static_cast<Failure>(result.word));
  return result;
}

// A slice's meaning for a sequence of some size.
struct SliceRange {
  int64_t start = 0;
  int64_t step = 1;
  int64_t count = 0;
};
SliceRange resolve_slice(const Cell* start_stop_step, int64_t size);
inline SliceRange resolve_slice(Cell slice, int64_t size) {
  return resolve_slice(sequence_of(slice).items, size);
}

}  // namespace chunkwise::codegen
