"""What a result may name of the library, by module. The client calls nothing else."""

RETURNABLE = {
    "array": "array _array_reconstructor",
    "builtins": "bool bytearray bytes complex dict float frozenset int list object range set slice "
    "str tuple Ellipsis NotImplemented",
    "calendar": "Calendar Day HTMLCalendar Month TextCalendar",
    "collections": "ChainMap Counter OrderedDict UserDict UserList UserString defaultdict deque",
    "copyreg": "_reconstructor __newobj__ __newobj_ex__",
    "datetime": "date datetime time timedelta timezone",
    "decimal": "Decimal DecimalTuple",
    "fractions": "Fraction",
    "ipaddress": "IPv4Address IPv4Interface IPv4Network IPv6Address IPv6Interface IPv6Network",
    "statistics": "LinearRegression NormalDist",
    "time": "struct_time",
    "types": "SimpleNamespace",
    "urllib.parse": "ParseResult SplitResult",
    "uuid": "SafeUUID UUID",
    "zoneinfo": "ZoneInfo",
}
