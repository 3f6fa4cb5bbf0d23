#include "driver/guard/later_library.h"

#include <pybind11/eval.h>

#include <map>

namespace chunkwise {
namespace {

// For a change that is not followed.
constexpr const char* kRefuse = R"(
def refuse(what, audit=__import__("sys").audit):
    audit("chunkwise.refuse", f"{what}, as your Python and the cluster's differ there")
)";

// Only the cluster's lists the other members.
constexpr const char* kEnumDir = R"(
MEMBERS = [(Enum, "__dir__", lambda self: refuse("use dir of an enum's member"))]
)";

// A Flag rejects unknown bits, and the bits of a member that has several count as known.
constexpr const char* kFlags = R"(
def known_bits(cls):
    values = (each._value_ for each in cls._member_map_.values())
    return reduce(_or_, (each for each in values if isinstance(each, int)), 0)

def _iter_member_by_value_(cls, value):
    return (cls._value2member_map_.get(bit) for bit in _iter_bits_lsb(value & known_bits(cls)))

def _missing_(cls, value):
    if not isinstance(value, int):
        raise ValueError("%r is not a valid %s" % (value, cls.__qualname__))
    known, all_bits, boundary = known_bits(cls), cls._all_bits_, cls._boundary_
    if not ~all_bits <= value <= all_bits or value & (all_bits ^ known):
        if boundary is STRICT:
            width = max(value.bit_length(), known.bit_length())
            raise ValueError("%r invalid value %r\n    given %s\n  allowed %s"
                             % (cls, value, bin(value, width), bin(known, width)))
        if boundary is EJECT:
            return value
        if boundary is CONFORM:
            value &= known
        elif value < 0:
            value += max(all_bits + 1, 2 ** value.bit_length())
    negative = value if value < 0 else None
    if negative:
        value += all_bits + 1
    if (unknown := value & ~known) and boundary is not KEEP:
        raise ValueError("%s(%r) -->  unknown values %r [%s]"
                         % (cls.__name__, value, unknown, bin(unknown)))
    base = cls._member_type_
    made = object.__new__(cls) if base is object else base.__new__(cls, value)
    if not hasattr(made, "_value_"):
        made._value_ = value
    members = list(cls._iter_member_(value & cls._flag_mask_))
    for each in cls._member_map_.values() if value & ~cls._flag_mask_ else ():
        if each not in members and each._value_ and each._value_ & value == each._value_:
            members.append(each)
    names = [each._name_ for each in members]
    if names and (unknown := value ^ reduce(_or_, (each._value_ for each in members))):
        if boundary is STRICT:
            raise ValueError("%r: no members with value %r" % (cls, unknown))
        names.append("%s" % cls._numeric_repr_(unknown))
    made._name_ = "|".join(names) or None
    made = cls._value2member_map_.setdefault(value, made)
    if negative:
        cls._value2member_map_[negative] = made
    return made

def __invert__(self):
    if self._inverted_ is None:
        bits = -1 if self._boundary_ in (EJECT, KEEP) else self._flag_mask_
        self._inverted_ = self.__class__(bits & ~self._value_)
    return self._inverted_

def __reduce_ex__(self, protocol):
    return self.__class__, (self._value_,)

MEMBERS = [
    (Flag, "_boundary_", STRICT),
    (Flag, "_missing_", classmethod(_missing_)),
    (Flag, "_iter_member_by_value_", classmethod(_iter_member_by_value_)),
    (Flag, "_iter_member_", classmethod(_iter_member_by_value_)),
    *((kind, f.__name__, f) for kind in (Flag, IntFlag) for f in (__invert__, __reduce_ex__)),
]
)";

// An IPv4 address that is written as IPv6 keeps its dots. What else changed with that is refused.
constexpr const char* kMappedText = R"(
def __str__(self, plain=IPv6Address.__str__):
    if self.ipv4_mapped is None:
        return plain(self)
    return f"::ffff:{self.ipv4_mapped}" + (f"%{self._scope_id}" if self._scope_id else "")

def exploded(self):
    text = self._explode_shorthand_ip_string()
    return text if self.ipv4_mapped is None else f"{text[:30]}{self.ipv4_mapped}"

def __init__(self, address, plain=IPv6Interface.__init__):
    plain(self, address)
    if self.ipv4_mapped is not None:
        refuse("make an ip_interface of an IPv4 address that is written as IPv6")

def reverse_pointer(self):
    if self._scope_id:
        refuse("read the reverse_pointer of an address with a scope")
    return ".".join(self._explode_shorthand_ip_string()[::-1].replace(":", "")) + ".ip6.arpa"

MEMBERS = [
    (IPv6Interface, "__init__", __init__),
    (IPv6Address, "__str__", __str__),
    (IPv6Address, "exploded", property(exploded)),
    (IPv6Address, "reverse_pointer", property(reverse_pointer)),
]
)";

// Such an address is of the kinds that the IPv4 one is.
constexpr const char* kMappedKinds = R"(
def of_either(name):
    plain = getattr(IPv6Address, name).fget
    return property(lambda x: plain(x) if x.ipv4_mapped is None else getattr(x.ipv4_mapped, name))

KINDS = "is_global is_link_local is_loopback is_multicast is_reserved is_unspecified".split()
MEMBERS = [(IPv6Address, name, of_either(name)) for name in KINDS]
)";

constexpr const char* kNetworkHash = R"(
def __hash__(self):
    return hash((int(self.network_address), int(self.netmask)))

MEMBERS = [(_BaseNetwork, "__hash__", __hash__)]
)";

std::map<std::string_view, std::vector<LibraryMember>>& members_by_change() {
  static auto& all = *new std::map<std::string_view, std::vector<LibraryMember>>;
  return all;
}

// `text` sees the names of `module`, and `refuse`.
void define(std::string_view change, const char* module, const char* text) {
  const py::dict names = py::module_::import(module).attr("__dict__").attr("copy")();
  py::exec(kRefuse, names);
  py::exec(text, names);
  for (const py::handle each : names["MEMBERS"]) {
    const auto parts = py::reinterpret_borrow<py::tuple>(each);
    members_by_change()[change].push_back({parts[0], parts[1], parts[2]});
  }
}

}  // namespace

void make_later_members() {
  define("enum dir", "enum", kEnumDir);
  define("flags", "enum", kFlags);
  define("mapped text", "ipaddress", kMappedText);
  define("mapped kinds", "ipaddress", kMappedKinds);
  define("network hash", "ipaddress", kNetworkHash);
}

std::vector<LibraryMember> later_members(std::string_view change) {
  const auto found = members_by_change().find(change);
  return found == members_by_change().end() ? std::vector<LibraryMember>() : found->second;
}

}  // namespace chunkwise
