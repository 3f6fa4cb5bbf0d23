#include "program/operations.h"

#include <map>
#include <span>
#include <sstream>
#include <string>

#include "base/error.h"

namespace chunkwise {
namespace {

using enum Yield;

struct Group {
  Yield yields;
  const char* prefix;
  const char* names;
  uint8_t flags = 0;
};

constexpr Group kFunctions[] = {
    {kUnknown, "builtins.", "sum min max type hasattr dict.fromkeys", kFollowed | kOnlyReads},
    {kInt, "builtins.", "len", kFollowed | kOnlyReads | kQuick},
    {kInt, "builtins.", "hash", kFollowed},
    {kBool, "builtins.", "bool isinstance", kFollowed | kOnlyReads},
    {kBool, "builtins.", "any all", kFollowed},
    {kInt, "bisect.", "bisect bisect_left bisect_right", kFollowed | kOnlyReads},
    {kUnknown, "statistics.", "mode median_low median_high", kFollowed | kOnlyReads},
    {kUnknown, "",
     "builtins.sorted heapq.nlargest heapq.nsmallest statistics.quantiles statistics.multimode",
     kFollowed | kOnlyReads | kReturnsFresh},

    {kAnyInt, "builtins.", "int"},
    {kWideInt, "builtins.", "int.from_bytes"},
    {kInt, "builtins.", "ord"},
    {kFloat, "builtins.", "float", kQuick},
    {kFloat, "builtins.", "float.fromhex"},
    {kBool, "builtins.", "callable float.is_integer"},
    {kStr, "builtins.", "str repr ascii format", kOnlyReads},
    {kStr, "builtins.", "chr bin hex oct"},
    {kBytes, "builtins.", "bytes bytes.fromhex", kOnlyReads},
    {kNumber, "builtins.", "abs round"},
    {kScalar, "builtins.", "pow"},
    {kScalars, "builtins.", "divmod"},
    {kForeign, "builtins.",
     "str.maketrans Exception ValueError KeyError IndexError TypeError RuntimeError "
     "AssertionError ArithmeticError ZeroDivisionError OverflowError LookupError StopIteration "
     "AttributeError NotImplementedError"},

    {kFloat, "math.",
     "acos acosh asin asinh atan atan2 atanh cbrt copysign cos cosh degrees dist erf erfc exp "
     "exp2 expm1 fabs fmod fsum gamma hypot ldexp lgamma log log10 log1p log2 nextafter pow "
     "radians remainder sin sinh sqrt tan tanh ulp",
     kOnlyReads},
    {kAnyInt, "math.", "ceil floor trunc comb factorial gcd isqrt lcm perm"},
    {kBool, "math.", "isclose isfinite isinf isnan"},
    {kScalars, "math.", "frexp modf"},
    {kNumber, "math.", "prod", kOnlyReads},
    {kFloat, "statistics.", "fmean geometric_mean correlation covariance median_grouped",
     kOnlyReads},
    {kNumber, "statistics.", "mean harmonic_mean median pstdev pvariance stdev variance",
     kOnlyReads},
    {kBuilt, "statistics.", "NormalDist NormalDist.from_samples", kOnlyReads},
    {kForeign, "statistics.", "linear_regression", kOnlyReads},
    {kBuilt, "fractions.", "Fraction Fraction.from_float Fraction.from_decimal"},
    {kDecimal, "decimal.", "Decimal Decimal.from_float", kQuick},
    {kScalars, "colorsys.", "rgb_to_hls rgb_to_hsv rgb_to_yiq hls_to_rgb hsv_to_rgb yiq_to_rgb"},

    {kDate, "datetime.",
     "date date.fromisoformat date.fromordinal date.fromtimestamp date.fromisocalendar", kQuick},
    {kMoment, "datetime.",
     "datetime datetime.combine datetime.fromisoformat datetime.fromordinal "
     "datetime.fromisocalendar datetime.fromtimestamp datetime.strptime datetime.utcfromtimestamp",
     kQuick},
    {kTimedelta, "datetime.", "timedelta", kQuick},
    {kBuilt, "", "datetime.time datetime.time.fromisoformat zoneinfo.ZoneInfo", kQuick},
    {kZone, "datetime.", "timezone", kQuick},
    {kInt, "calendar.", "weekday timegm leapdays"},
    {kBool, "calendar.", "isleap"},
    {kScalars, "calendar.", "monthrange"},

    {kBuilt, "re.", "compile"},
    {kMatch, "re.", "match search fullmatch"},
    {kText, "re.", "sub escape"},
    {kStrings, "re.", "split"},
    {kScalars, "re.", "subn"},
    {kGroups, "re.", "findall"},
    {kJson, "json.", "loads"},
    {kStr, "json.", "dumps", kOnlyReads},

    {kHash, "hashlib.",
     "md5 sha1 sha224 sha256 sha384 sha512 sha3_224 sha3_256 sha3_384 sha3_512 shake_128 "
     "shake_256 new"},
    {kHash, "", "_blake2.blake2b _blake2.blake2s hmac.new difflib.SequenceMatcher"},
    {kInt, "", "zlib.crc32 zlib.adler32 binascii.crc32 binascii.crc_hqx struct.calcsize"},
    {kBytes, "", "struct.pack hmac.digest zlib.compress"},
    {kBytes, "binascii.", "hexlify unhexlify b2a_hex a2b_hex b2a_base64 a2b_base64"},
    {kBytes, "base64.",
     "b64encode b64decode urlsafe_b64encode urlsafe_b64decode standard_b64encode "
     "standard_b64decode b32encode b32decode b32hexencode b32hexdecode b16encode b16decode "
     "b85encode b85decode a85encode a85decode encodebytes decodebytes"},
    {kScalars, "", "struct.unpack struct.unpack_from email.utils.parseaddr"},
    {kBuilt, "", "uuid.UUID uuid.uuid3 uuid.uuid5 struct.Struct string.Template"},
    {kBool, "_hashlib.", "compare_digest"},
    {kScalar, "unicodedata.", "digit decimal numeric"},

    {kInt, "unicodedata.", "combining mirrored"},
    {kBool, "", "unicodedata.is_normalized keyword.iskeyword"},
    {kStr, "unicodedata.",
     "normalize category name lookup east_asian_width bidirectional decomposition"},
    {kStr, "",
     "string.capwords sys.intern html.escape html.unescape shlex.quote email.utils.format_datetime "
     "xml.sax.saxutils.escape"},
    {kStr, "textwrap.", "shorten fill dedent indent"},
    {kStr, "", "shlex.join urllib.parse.urlencode", kOnlyReads},
    {kText, "posixpath.", "basename dirname join normpath"},
    {kScalars, "posixpath.", "split splitext"},
    {kStr, "urllib.parse.", "quote quote_plus unquote unquote_plus"},
    {kText, "urllib.parse.", "urljoin urlunparse urlunsplit", kOnlyReads},
    {kForeign, "urllib.parse.", "urlparse urlsplit urldefrag"},
    {kJson, "urllib.parse.", "parse_qs"},
    {kGroups, "urllib.parse.", "parse_qsl"},
    {kStrings, "", "textwrap.wrap shlex.split"},
    {kStrings, "", "difflib.get_close_matches fnmatch.filter", kOnlyReads | kReturnsFresh},
    {kBool, "", "fnmatch.fnmatch fnmatch.fnmatchcase"},
    {kBuilt, "ipaddress.",
     "ip_address ip_network ip_interface IPv4Address IPv4Network IPv4Interface IPv6Address "
     "IPv6Network IPv6Interface",
     kQuick},
};

constexpr Group kMethods[] = {
    {kUnknown, "", "total", kFollowed | kOnlyReads},
    {kUnknown, "", "most_common", kFollowed | kOnlyReads | kReturnsFresh},
    {kInt, "", "count index", kOnlyReads},
    {kBool, "",
     "startswith endswith isalnum isalpha isascii isdecimal isdigit isidentifier islower "
     "isnumeric isprintable isspace istitle isupper is_integer is_finite is_infinite is_nan "
     "is_signed is_zero is_normal is_subnormal is_qnan is_snan same_quantum subnet_of "
     "supernet_of overlaps"},
    {kInt, "",
     "find rfind rindex bit_length bit_count weekday isoweekday toordinal adjusted start end"},
    {kFloat, "",
     "total_seconds timestamp cdf pdf inv_cdf zscore overlap ratio quick_ratio real_quick_ratio"},
    {kStr, "",
     "format format_map decode hex hexdigest strftime isoformat ctime to_eng_string number_class"},
    {kText, "", "sub expand geturl"},
    {kOwnKind, "",
     "lower upper casefold title capitalize swapcase strip lstrip rstrip replace removeprefix "
     "removesuffix zfill center ljust rjust expandtabs translate join quantize normalize sqrt "
     "ln log10 exp copy_abs copy_negate copy_sign to_integral to_integral_value scaleb "
     "limit_denominator conjugate to_integral_exact compare max min fma remainder_near shift "
     "next_plus next_minus next_toward logb max_mag min_mag compare_total supernet"},
    {kBytes, "", "encode digest to_bytes"},
    {kStr, "", "substitute safe_substitute"},
    {kScalars, "", "unpack unpack_from"},
    {kStrings, "", "split rsplit splitlines"},
    {kScalars, "", "partition rpartition isocalendar as_integer_ratio groups span subn"},
    {kForeign, "", "as_tuple"},
    {kDate, "", "date"},
    {kMoment, "", "astimezone"},
    {kBuilt, "", "time timetz"},
    {kScalar, "", "utcoffset tzname dst"},
    {kMatch, "", "match search fullmatch"},
    {kGroup, "", "group"},
    {kGroups, "", "findall"},
    {kJson, "", "groupdict"},
};

constexpr Group kAttributes[] = {
    {kInt, "",
     "year month day hour minute second microsecond days seconds microseconds week fold sign "
     "prefixlen max_prefixlen"},
    {kAnyInt, "", "numerator denominator num_addresses"},
    {kBool, "",
     "is_private is_global is_loopback is_multicast is_reserved is_link_local is_unspecified"},
    {kStr, "", "exploded compressed with_prefixlen reverse_pointer urn hex template"},
    {kWideInt, "", "int"},
    {kBytes, "", "packed"},
    {kBuilt, "", "network_address broadcast_address netmask hostmask network"},
    {kScalar, "",
     "real imag tzinfo key pattern hostname netloc path scheme fragment username version slope "
     "intercept lastgroup lastindex string query port exponent mean median mode stdev variance"},
    {kScalars, "", "digits"},
};

using Table = std::map<std::string, OperationTraits, std::less<>>;

Table table_of(std::span<const Group> groups) {
  Table table;
  for (const Group& group : groups) {
    std::istringstream names(group.names);
    for (std::string name; names >> name;)
      CW_CHECK(table.try_emplace(group.prefix + name, group.yields, group.flags).second);
  }
  return table;
}

}  // namespace

const OperationTraits* find_operation(Op op, std::string_view name) {
  static const std::map<Op, Table> kTables = {{Op::kCallLibrary, table_of(kFunctions)},
                                              {Op::kCallMethod, table_of(kMethods)},
                                              {Op::kGetAttribute, table_of(kAttributes)}};
  const auto table = kTables.find(op);
  if (table == kTables.end()) return nullptr;
  const auto found = table->second.find(name);
  return found == table->second.end() ? nullptr : &found->second;
}

bool has_flag(const Instruction& operation, OperationFlag flag) {
  const OperationTraits* const traits = find_operation(operation.op, operation.name);
  return traits != nullptr && traits->has(flag);
}

}  // namespace chunkwise
