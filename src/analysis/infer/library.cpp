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
      {'f', "statistics.", "fmean geometric_mean correlation covariance"},
      {'n', "statistics.", "mean harmonic_mean median pstdev pvariance stdev variance"},
      {'T', "datetime.",
       "date date.fromisoformat date.fromordinal date.fromtimestamp date.fromisocalendar datetime "
       "datetime.combine datetime.fromisoformat datetime.fromordinal datetime.fromtimestamp "
       "datetime.strptime datetime.utcfromtimestamp"},
      {'L', "datetime.", "timedelta"},
      {'u', "datetime.", "time time.fromisoformat timezone"},
      {'u', "", "fractions.Fraction re.compile zoneinfo.ZoneInfo"},
      {'d', "decimal.", "Decimal Decimal.from_float"},
      {'i', "calendar.", "weekday timegm"},
      {'b', "calendar.", "isleap"},
      {'t', "calendar.", "monthrange"},
      {'m', "re.", "match search fullmatch"},
      {'s', "re.", "sub escape"},
      {'l', "re.", "split"},
      {'G', "re.", "findall"},
      {'j', "json.", "loads"},
      {'s', "json.", "dumps"},
      {'h', "hashlib.",
       "md5 sha1 sha224 sha256 sha384 sha512 sha3_256 sha3_512 blake2b blake2s new"},
      {'h', "_hashlib.openssl_", "md5 sha1 sha224 sha256 sha384 sha512 sha3_256 sha3_512"},
      {'i', "", "zlib.crc32 zlib.adler32 binascii.crc32"},
      {'y', "",
       "binascii.hexlify binascii.unhexlify base64.b64encode base64.b64decode struct.pack"},
      {'t', "", "struct.unpack"},
      {'i', "", "unicodedata.combining"},
      {'s', "",
       "textwrap.shorten html.escape html.unescape urllib.parse.quote urllib.parse.unquote"},
      {'y', "base64.", "urlsafe_b64encode urlsafe_b64decode b32encode b16encode"},
      {'l', "", "difflib.get_close_matches textwrap.wrap"},
      {'u', "", "statistics.NormalDist"},
      {'o', "", "statistics.linear_regression urllib.parse.urlsplit"},
      {'h', "", "difflib.SequenceMatcher"},
      {'s', "", "unicodedata.normalize unicodedata.category string.capwords"},
      {'b', "", "fnmatch.fnmatch fnmatch.fnmatchcase"},
      {'o', "", "ipaddress.ip_address ipaddress.ip_network urllib.parse.urlparse"},
  };
  return kTable.find(name);
}

std::optional<char> scalar_method(std::string_view name) {
  static const Table kTable{
      {'b', "",
       "startswith endswith isalnum isalpha isascii isdecimal isdigit isidentifier islower "
       "isnumeric isprintable isspace istitle isupper is_integer is_finite is_infinite is_nan "
       "is_signed is_zero"},
      {'i', "",
       "count find rfind index rindex bit_length bit_count weekday isoweekday toordinal adjusted "
       "start end"},
      {'f', "", "total_seconds timestamp cdf pdf inv_cdf zscore ratio quick_ratio"},
      {'s', "", "format format_map decode hex hexdigest strftime isoformat ctime sub expand"},
      // 'r': of the receiver's own kind.
      {'r', "",
       "lower upper casefold title capitalize swapcase strip lstrip rstrip replace removeprefix "
       "removesuffix zfill center ljust rjust expandtabs translate join quantize normalize sqrt "
       "ln log10 exp copy_abs copy_negate copy_sign to_integral to_integral_value scaleb "
       "limit_denominator conjugate"},
      {'y', "", "encode digest to_bytes"},
      {'l', "", "split rsplit splitlines"},
      {'t', "", "partition rpartition isocalendar as_integer_ratio groups span"},
      {'T', "", "date astimezone"},
      {'u', "", "time timetz"},
      {'x', "", "utcoffset tzname"},
      {'m', "", "match search fullmatch"},
      {'g', "", "group"},
      {'G', "", "findall"},
      {'k', "", "groupdict"},
  };
  return kTable.find(name);
}

std::optional<char> scalar_attribute(std::string_view name) {
  static const Table kTable{
      {'i', "", "year month day hour minute second microsecond days seconds microseconds week"},
      {'I', "", "numerator denominator"},
      {'x', "",
       "real imag tzinfo pattern hostname netloc path scheme is_private version slope intercept "
       "lastgroup query port"},
  };
  return kTable.find(name);
}

}  // namespace chunkwise::analysis
