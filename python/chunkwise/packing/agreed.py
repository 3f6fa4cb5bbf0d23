"""What has been shown to act alike on the cluster's Python and on each newer one.

A newer client refuses the rest. tests/client/test_agreement.py tries all that is here, with every
method of the classes, on the real interpreters, and fails on a difference that changes.py does not
refuse. To accept another name, add it here and run `./dev clients`.
"""

import builtins
import sys

CLUSTER_MINOR = 11
NEWEST_MINOR = 14
IS_NEWER = sys.version_info.minor > CLUSTER_MINOR
WHOLE = "*"  # In place of a member's name: the module itself is passed around.

_LIBRARY = {
    "__future__": "annotations",
    "abc": "ABC ABCMeta abstractmethod",
    "array": "array",
    "base64": """b16encode b32decode b32encode b64decode b64encode urlsafe_b64decode
        urlsafe_b64encode""",
    "binascii": "crc32 hexlify unhexlify",
    "bisect": "bisect bisect_left bisect_right insort insort_left insort_right",
    "builtins": """Ellipsis NotImplemented abs all any ascii bin bool bytearray bytes callable chr
        classmethod complex delattr dict dir divmod enumerate eval filter float format frozenset
        getattr globals hasattr hash hex id int isinstance issubclass iter len list locals map max
        min next object oct ord pow print property range repr reversed round set setattr slice
        sorted staticmethod str sum super tuple type vars zip exec""",
    "calendar": """day_abbr day_name isleap leapdays month_abbr month_name monthcalendar monthrange
        timegm""",
    "collections": "ChainMap Counter OrderedDict UserDict UserList defaultdict deque namedtuple",
    "collections.abc": """Callable Collection Container Generator Hashable Iterable Iterator Mapping
        MutableMapping MutableSequence MutableSet Sequence Set Sized""",
    "colorsys": "hsv_to_rgb rgb_to_hsv",
    "contextlib": "closing contextmanager nullcontext suppress",
    "copy": "copy deepcopy",
    "csv": "DictReader DictWriter QUOTE_ALL QUOTE_MINIMAL QUOTE_NONNUMERIC reader writer",
    "dataclasses": """FrozenInstanceError InitVar KW_ONLY MISSING asdict astuple dataclass field
        fields is_dataclass make_dataclass replace""",
    "datetime": "MAXYEAR MINYEAR UTC date datetime time timedelta timezone tzinfo",
    "decimal": """Context Decimal DecimalException DivisionByZero FloatOperation Inexact
        InvalidOperation Overflow ROUND_05UP ROUND_CEILING ROUND_DOWN ROUND_FLOOR ROUND_HALF_DOWN
        ROUND_HALF_EVEN ROUND_HALF_UP ROUND_UP Rounded getcontext localcontext setcontext""",
    "difflib": "SequenceMatcher get_close_matches",
    "enum": "Enum Flag IntEnum IntFlag ReprEnum StrEnum auto unique",
    "fnmatch": "fnmatch fnmatchcase",
    "fractions": "Fraction",
    "functools": """cache cached_property cmp_to_key lru_cache partial partialmethod reduce
        singledispatch singledispatchmethod total_ordering update_wrapper wraps""",
    "graphlib": "CycleError TopologicalSorter",
    "hashlib": "blake2b blake2s md5 new sha1 sha224 sha256 sha384 sha3_256 sha512",
    "heapq": "heapify heappop heappush heappushpop heapreplace merge nlargest nsmallest",
    "hmac": "compare_digest new",
    "html": "escape unescape",
    "io": "BytesIO StringIO",
    "ipaddress": "AddressValueError IPv4Address IPv4Network ip_address ip_network",
    "itertools": """accumulate chain combinations combinations_with_replacement compress count cycle
        dropwhile filterfalse groupby islice pairwise permutations product repeat starmap takewhile
        tee zip_longest""",
    "json": "JSONDecodeError JSONEncoder dump dumps load loads",
    "logging": "DEBUG ERROR INFO Logger WARNING debug error getLogger info warning",
    "math": """acos acosh asin asinh atan atan2 atanh cbrt ceil comb copysign cos cosh degrees dist
        e erf erfc exp exp2 expm1 fabs factorial floor fmod frexp fsum gamma gcd hypot inf isclose
        isfinite isinf isnan isqrt lcm ldexp lgamma log log10 log1p log2 modf nan nextafter perm pi
        pow prod radians remainder sin sinh sqrt tan tanh tau trunc ulp""",
    "numbers": "Integral Number Rational Real",
    "operator": """abs add and_ attrgetter concat contains countOf eq floordiv ge getitem gt iadd
        imul index indexOf invert ior is_ is_not isub itemgetter le lshift lt methodcaller mod mul
        ne neg not_ or_ pos pow rshift setitem sub truediv truth xor""",
    "os.path": "basename dirname join sep splitext",
    "pathlib": "PurePosixPath",
    "posixpath": "sep",
    "pprint": "PrettyPrinter isreadable isrecursive pformat pp pprint saferepr",
    "random": """Random betavariate choice choices expovariate gammavariate gauss getrandbits
        lognormvariate normalvariate paretovariate randint random randrange sample seed shuffle
        triangular uniform weibullvariate""",
    "re": """A ASCII DOTALL I IGNORECASE M MULTILINE Match Pattern S U UNICODE VERBOSE X compile
        error escape findall finditer fullmatch match search split sub subn""",
    "statistics": """NormalDist StatisticsError fmean geometric_mean harmonic_mean mean median
        median_grouped median_high median_low mode multimode pstdev pvariance quantiles stdev
        variance""",
    "string": """Template ascii_letters ascii_lowercase ascii_uppercase capwords digits hexdigits
        printable punctuation whitespace""",
    "struct": "calcsize error pack unpack unpack_from",
    "sys": "audit float_info intern maxsize setrecursionlimit stderr stdout",
    "textwrap": "fill indent shorten wrap",
    "types": """FunctionType GenericAlias MappingProxyType MethodType NoneType SimpleNamespace
        UnionType""",
    "typing": """Any Callable ClassVar Counter DefaultDict Deque Dict Final FrozenSet Generator
        Generic Iterable Iterator List Literal Mapping NamedTuple NewType Optional Protocol Sequence
        Set TYPE_CHECKING Tuple Type TypeVar TypedDict Union cast final get_type_hints""",
    "unicodedata": "category combining decimal digit east_asian_width name normalize numeric",
    "urllib.parse": """parse_qs parse_qsl quote quote_plus unquote unquote_plus urlencode urlparse
        urlsplit""",
    "uuid": "NAMESPACE_DNS NAMESPACE_OID NAMESPACE_URL UUID uuid3 uuid5",
    "warnings": "warn",
    "zlib": "adler32 crc32",
    "zoneinfo": "ZoneInfo ZoneInfoNotFoundError available_timezones",
}
LIBRARY = {module: frozenset(names.split()) for module, names in _LIBRARY.items()}
# What the packer itself calls, to rebuild a value.
_REBUILDERS = {"copyreg", "copy._reconstruct", "re._compile", "array._array_reconstructor"}
_REBUILDERS.add("re.RegexFlag")
_NEWER_ERRORS = {"PythonFinalizationError", "_IncompleteInputError"}
_OPERATORS = "add sub mul truediv floordiv mod divmod matmul and or xor lshift rshift".split()
# The special names that a job may define or read. Others, such as __code__, show the interpreter.
SPECIAL = frozenset(
    f"__{name}__"
    for name in (
        *(f"{side}{operator}" for operator in _OPERATORS for side in ("", "r", "i")),
        *"""abs abstractmethods all annotations bases bool call class class_getitem contains copy
        dataclass_fields debug deepcopy defaults del delattr delete delitem dict doc enter eq exit
        float format func ge get getattr getattribute getitem getstate gt hash import index init
        init_subclass instancecheck int invert iter kwdefaults le len lt main match_args members
        missing module mro name ne neg new next pos post_init pow qualname reduce repr reversed
        round self set set_name setattr setitem setstate slots str subclasses subclasshook
        wrapped""".split(),
    )
)


def is_agreed(module: str, name: str) -> bool:
    if name in LIBRARY.get(module, ()) or not _REBUILDERS.isdisjoint((module, f"{module}.{name}")):
        return True
    if module == "builtins" and name not in (*vars(builtins), WHOLE):
        return True  # The type of a value that is sent, such as a list's iterator.
    value = getattr(sys.modules.get(module), name, None)
    if isinstance(value, type) and issubclass(value, BaseException):
        if value is vars(builtins).get(name):
            return name not in _NEWER_ERRORS
    # It may be known by another name, as _operator.add is.
    return callable(value) and any(
        vars(sys.modules[home]).get(each) is value
        for home in LIBRARY.keys() & sys.modules.keys()
        for each in LIBRARY[home]
    )
