#include "analysis/infer/library.h"

#include <initializer_list>
#include <sstream>
#include <string>
#include <unordered_map>

namespace chunkwise::analysis {
namespace {

struct Group {
  char result;
  const char* prefix;
  const char* names;
};

class Table {
 public:
  Table(std::initializer_list<Group> groups) {
    for (const Group& group : groups) {
      std::istringstream names(group.names);
      for (std::string name; names >> name;) {
        results_[group.prefix + name] = group.result;
      }
    }
  }

  std::optional<char> find(std::string_view name) const {
    const auto found = results_.find(std::string(name));
    return found == results_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  std::unordered_map<std::string, char> results_;
};

}  // namespace

std::optional<char> pure_function(std::string_view name) {
  static const Table kTable{
      {'I', "builtins.", "int int.from_bytes"},
      {'i', "builtins.", "ord"},
      {'f', "builtins.", "float float.fromhex"},
      {'b', "builtins.", "callable float.is_integer"},
      {'s', "builtins.", "str repr ascii format chr bin hex oct"},
      {'y', "builtins.", "bytes bytes.fromhex"},
      {'n', "builtins.", "abs round"},
      {'x', "builtins.", "pow"},
      {'t', "builtins.", "divmod"},
      {'o', "builtins.",
       "str.maketrans Exception ValueError KeyError IndexError TypeError RuntimeError "
       "AssertionError ArithmeticError ZeroDivisionError OverflowError LookupError StopIteration "
       "AttributeError NotImplementedError"},
      {'f', "math.",
       "acos acosh asin asinh atan atan2 atanh cbrt copysign cos cosh degrees dist erf erfc exp "
       "exp2 expm1 fabs fmod fsum gamma hypot ldexp lgamma log log10 log1p log2 nextafter pow "
       "radians remainder sin sinh sqrt tan tanh ulp"},
      {'I', "math.", "ceil floor trunc comb factorial gcd isqrt lcm perm"},
      {'b', "math.", "isclose isfinite isinf isnan"},
      {'t', "math.", "frexp modf"},
      {'n', "math.", "prod"},
      {'f', "statistics.", "fmean geometric_mean correlation covariance median_grouped"},
      {'n', "statistics.", "mean harmonic_mean median pstdev pvariance stdev variance"},
      {'T', "datetime.",
       "date date.fromisoformat date.fromordinal date.fromtimestamp date.fromisocalendar datetime "
       "datetime.combine datetime.fromisoformat datetime.fromordinal datetime.fromtimestamp "
       "datetime.strptime datetime.utcfromtimestamp"},
      {'L', "datetime.", "timedelta"},
      {'u', "datetime.", "time time.fromisoformat timezone"},
      {'u', "", "re.compile zoneinfo.ZoneInfo"},
      {'u', "fractions.", "Fraction Fraction.from_float Fraction.from_decimal"},
      {'u', "statistics.", "NormalDist NormalDist.from_samples"},
      {'d', "decimal.", "Decimal Decimal.from_float"},
      {'i', "calendar.", "weekday timegm leapdays"},
      {'b', "calendar.", "isleap"},
      {'t', "calendar.", "monthrange"},
      {'m', "re.", "match search fullmatch"},
      {'s', "re.", "sub escape"},
      {'l', "re.", "split"},
      {'t', "re.", "subn"},
      {'G', "re.", "findall"},
      {'j', "json.", "loads"},
      {'s', "json.", "dumps"},
      {'h', "hashlib.",
       "md5 sha1 sha224 sha256 sha384 sha512 sha3_224 sha3_256 sha3_384 sha3_512 shake_128 "
       "shake_256 new"},
      {'h', "", "_blake2.blake2b _blake2.blake2s hmac.new difflib.SequenceMatcher"},
      {'i', "", "zlib.crc32 zlib.adler32 binascii.crc32"},
      {'y', "", "binascii.hexlify binascii.unhexlify struct.pack hmac.digest"},
      {'y', "base64.",
       "b64encode b64decode urlsafe_b64encode urlsafe_b64decode b32encode b16encode"},
      {'t', "", "struct.unpack posixpath.split posixpath.splitext"},
      {'i', "unicodedata.", "combining"},
      {'s', "unicodedata.", "normalize category name east_asian_width bidirectional decomposition"},
      {'s', "",
       "string.capwords sys.intern textwrap.shorten html.escape html.unescape posixpath.basename "
       "posixpath.dirname"},
      {'s', "urllib.parse.", "quote quote_plus unquote unquote_plus"},
      {'o', "urllib.parse.", "urlparse urlsplit"},
      {'k', "urllib.parse.", "parse_qs"},
      {'G', "urllib.parse.", "parse_qsl"},
      {'l', "", "difflib.get_close_matches textwrap.wrap shlex.split fnmatch.filter"},
      {'b', "", "fnmatch.fnmatch fnmatch.fnmatchcase"},
      {'o', "ipaddress.", "ip_address ip_network IPv4Address IPv4Network IPv6Address IPv6Network"},
      {'o', "statistics.", "linear_regression"},
  };
  return kTable.find(name);
}

std::optional<char> scalar_method(std::string_view name) {
  static const Table kTable{
      {'b', "",
       "startswith endswith isalnum isalpha isascii isdecimal isdigit isidentifier islower "
       "isnumeric isprintable isspace istitle isupper is_integer is_finite is_infinite is_nan "
       "is_signed is_zero is_normal is_subnormal is_qnan is_snan same_quantum subnet_of overlaps"},
      {'i', "",
       "count find rfind index rindex bit_length bit_count weekday isoweekday toordinal adjusted "
       "start end"},
      {'f', "", "total_seconds timestamp cdf pdf inv_cdf zscore overlap ratio quick_ratio"},
      {'s', "",
       "format format_map decode hex hexdigest strftime isoformat ctime sub expand to_eng_string "
       "number_class"},
      // 'r': of the receiver's own kind.
      {'r', "",
       "lower upper casefold title capitalize swapcase strip lstrip rstrip replace removeprefix "
       "removesuffix zfill center ljust rjust expandtabs translate join quantize normalize sqrt "
       "ln log10 exp copy_abs copy_negate copy_sign to_integral to_integral_value scaleb "
       "limit_denominator conjugate to_integral_exact compare max min fma remainder_near shift "
       "next_plus next_minus next_toward logb max_mag min_mag compare_total"},
      {'y', "", "encode digest to_bytes"},
      {'l', "", "split rsplit splitlines"},
      {'t', "", "partition rpartition isocalendar as_integer_ratio groups span subn"},
      {'o', "", "as_tuple"},
      {'T', "", "date astimezone"},
      {'u', "", "time timetz"},
      {'x', "", "utcoffset tzname dst"},
      {'m', "", "match search fullmatch"},
      {'g', "", "group"},
      {'G', "", "findall"},
      {'k', "", "groupdict"},
  };
  return kTable.find(name);
}

std::optional<char> scalar_attribute(std::string_view name) {
  static const Table kTable{
      {'i', "",
       "year month day hour minute second microsecond days seconds microseconds week fold sign "
       "prefixlen"},
      {'I', "", "numerator denominator"},
      {'x', "",
       "real imag tzinfo pattern hostname netloc path scheme is_private version slope intercept "
       "lastgroup lastindex string query port exponent mean median mode stdev variance is_global "
       "is_loopback"},
      {'t', "", "digits"},
      {'o', "", "network_address"},
  };
  return kTable.find(name);
}

}  // namespace chunkwise::analysis
