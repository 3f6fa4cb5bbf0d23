// The operations that some code singles out. What each does is said in operations.cpp.
#pragma once

#include <cstdint>

// clang-format off
#define CW_OPERATIONS(X) \
  X(kPlus, "+") X(kMinus, "-") X(kTimes, "*") X(kDivide, "/") X(kFloorDivide, "//") \
  X(kModulo, "%") X(kPower, "**") X(kShiftLeft, "<<") X(kShiftRight, ">>") X(kBitAnd, "&") \
  X(kBitOr, "|") X(kBitXor, "^") X(kInvert, "~") X(kNot, "not") X(kTruth, "bool") \
  X(kEqual, "==") X(kNotEqual, "!=") X(kLess, "<") X(kLessOrEqual, "<=") X(kGreater, ">") \
  X(kGreaterOrEqual, ">=") X(kIs, "is") X(kIn, "in") X(kIsNot, "is not") X(kNotIn, "not in") \
  X(kGetItem, "__getitem__") X(kAdd, "add") X(kAdjusted, "adjusted") X(kAppend, "append") \
  X(kAppendLeft, "appendleft") X(kAstimezone, "astimezone") X(kBitCount, "bit_count") \
  X(kCasefold, "casefold") X(kClear, "clear") X(kCopy, "copy") X(kCopyAbs, "copy_abs") \
  X(kCopyNegate, "copy_negate") X(kCount, "count") X(kDate, "date") X(kDay, "day") \
  X(kDays, "days") X(kDifference, "difference") X(kDifferenceUpdate, "difference_update") \
  X(kDigest, "digest") X(kDiscard, "discard") X(kElements, "elements") X(kEncode, "encode") \
  X(kEnd, "end") X(kEndsWith, "endswith") X(kExp, "exp") X(kExtend, "extend") \
  X(kFindall, "findall") X(kFinditer, "finditer") X(kFold, "fold") X(kFormat, "format") \
  X(kFormatMap, "format_map") X(kFullmatch, "fullmatch") X(kGet, "get") X(kGroup, "group") \
  X(kGroups, "groups") X(kHour, "hour") X(kIndex, "index") X(kInsert, "insert") \
  X(kIntersection, "intersection") X(kIntersectionUpdate, "intersection_update") \
  X(kIsGlobal, "is_global") X(kIsPrivate, "is_private") X(kIsdisjoint, "isdisjoint") \
  X(kIsocalendar, "isocalendar") X(kIsoformat, "isoformat") X(kIsoweekday, "isoweekday") \
  X(kIssuperset, "issuperset") X(kItems, "items") X(kJoin, "join") X(kKeys, "keys") X(kLn, "ln") \
  X(kLog10, "log10") X(kLower, "lower") X(kMatch, "match") X(kMaxlen, "maxlen") \
  X(kMicrosecond, "microsecond") X(kMicroseconds, "microseconds") X(kMinute, "minute") \
  X(kMonth, "month") X(kMostCommon, "most_common") X(kNormalize, "normalize") \
  X(kPartition, "partition") X(kPop, "pop") X(kPopItem, "popitem") X(kPopLeft, "popleft") \
  X(kQuantize, "quantize") X(kRandom, "random") X(kRemove, "remove") X(kReplace, "replace") \
  X(kRpartition, "rpartition") X(kRsplit, "rsplit") X(kScaleb, "scaleb") X(kSearch, "search") \
  X(kSecond, "second") X(kSeconds, "seconds") X(kSetDefault, "setdefault") X(kSort, "sort") \
  X(kSpan, "span") X(kSplit, "split") X(kSqrt, "sqrt") X(kStart, "start") \
  X(kStartsWith, "startswith") X(kStrftime, "strftime") X(kStrip, "strip") X(kSub, "sub") \
  X(kSubtract, "subtract") X(kTime, "time") X(kTimestamp, "timestamp") X(kTitle, "title") \
  X(kToIntegral, "to_integral") X(kToIntegralValue, "to_integral_value") \
  X(kToordinal, "toordinal") X(kTotal, "total") X(kTotalSeconds, "total_seconds") \
  X(kTzinfo, "tzinfo") X(kUnion, "union") X(kUpdate, "update") X(kUpper, "upper") \
  X(kUtcoffset, "utcoffset") X(kValues, "values") X(kWeek, "week") X(kWeekday, "weekday") \
  X(kYear, "year") X(kDecode, "decode") X(kZscore, "zscore") X(kBisectBisect, "bisect.bisect") X(kBisectBisectLeft, "bisect.bisect_left") \
  X(kBisectBisectRight, "bisect.bisect_right") X(kBisectInsort, "bisect.insort") \
  X(kBisectInsortRight, "bisect.insort_right") X(kAbs, "builtins.abs") X(kAll, "builtins.all") \
  X(kAny, "builtins.any") X(kBool, "builtins.bool") X(kDict, "builtins.dict") \
  X(kDictFromkeys, "builtins.dict.fromkeys") X(kDivmod, "builtins.divmod") \
  X(kEnumerate, "builtins.enumerate") X(kFilter, "builtins.filter") X(kFloat, "builtins.float") \
  X(kGetattr, "builtins.getattr") X(kHasattr, "builtins.hasattr") X(kHash, "builtins.hash") \
  X(kInt, "builtins.int") X(kIntFromBytes, "builtins.int.from_bytes") \
  X(kIsInstance, "builtins.isinstance") X(kIter, "builtins.iter") X(kLen, "builtins.len") \
  X(kList, "builtins.list") X(kMap, "builtins.map") X(kMax, "builtins.max") \
  X(kMin, "builtins.min") X(kNext, "builtins.next") X(kPow, "builtins.pow") \
  X(kPrint, "builtins.print") X(kRange, "builtins.range") X(kRepr, "builtins.repr") \
  X(kReversed, "builtins.reversed") X(kRound, "builtins.round") X(kSet, "builtins.set") \
  X(kSetattr, "builtins.setattr") X(kSlice, "builtins.slice") X(kSorted, "builtins.sorted") \
  X(kStr, "builtins.str") X(kSum, "builtins.sum") X(kTuple, "builtins.tuple") \
  X(kType, "builtins.type") X(kVars, "builtins.vars") X(kZip, "builtins.zip") \
  X(kCounter, "collections.Counter") \
  X(kCollectionsOrderedDictFromkeys, "collections.OrderedDict.fromkeys") \
  X(kDefaultDict, "collections.defaultdict") X(kDeque, "collections.deque") \
  X(kContextlibSuppress, "contextlib.suppress") X(kCopyCopy, "copy.copy") \
  X(kCopyDeepcopy, "copy.deepcopy") X(kCsvReader, "csv.reader") \
  X(kDataclassesAsdict, "dataclasses.asdict") X(kDataclassesReplace, "dataclasses.replace") \
  X(kDatetime, "datetime.datetime") X(kDatetimeFromtimestamp, "datetime.datetime.fromtimestamp") \
  X(kDatetimeUtcfromtimestamp, "datetime.datetime.utcfromtimestamp") \
  X(kDatetimeTimedelta, "datetime.timedelta") X(kDecimal, "decimal.Decimal") \
  X(kDecimalLocalcontext, "decimal.localcontext") X(kFunctoolsReduce, "functools.reduce") \
  X(kHeapify, "heapq.heapify") X(kHeapPop, "heapq.heappop") X(kHeapPush, "heapq.heappush") \
  X(kHeapPushpop, "heapq.heappushpop") X(kHeapReplace, "heapq.heapreplace") \
  X(kHeapqMerge, "heapq.merge") X(kHeapqNlargest, "heapq.nlargest") \
  X(kHeapqNsmallest, "heapq.nsmallest") X(kHmacDigest, "hmac.digest") X(kHmacNew, "hmac.new") \
  X(kIpaddressIPv4Address, "ipaddress.IPv4Address") \
  X(kIpaddressIpAddress, "ipaddress.ip_address") X(kItertoolsChain, "itertools.chain") \
  X(kItertoolsCombinations, "itertools.combinations") \
  X(kItertoolsCombinationsWithReplacement, "itertools.combinations_with_replacement") \
  X(kItertoolsDropwhile, "itertools.dropwhile") X(kItertoolsGroupby, "itertools.groupby") \
  X(kItertoolsIslice, "itertools.islice") X(kItertoolsPairwise, "itertools.pairwise") \
  X(kItertoolsPermutations, "itertools.permutations") X(kItertoolsProduct, "itertools.product") \
  X(kItertoolsTakewhile, "itertools.takewhile") X(kItertoolsZipLongest, "itertools.zip_longest") \
  X(kJsonDumps, "json.dumps") X(kMathCeil, "math.ceil") X(kMathCopysign, "math.copysign") \
  X(kMathDegrees, "math.degrees") X(kMathDist, "math.dist") X(kMathFabs, "math.fabs") \
  X(kMathFloor, "math.floor") X(kMathFsum, "math.fsum") X(kMathIsfinite, "math.isfinite") \
  X(kMathIsinf, "math.isinf") X(kMathIsnan, "math.isnan") X(kMathLog, "math.log") \
  X(kMathProd, "math.prod") X(kMathRadians, "math.radians") X(kMathSqrt, "math.sqrt") \
  X(kMathTrunc, "math.trunc") X(kOperatorAbs, "operator.abs") \
  X(kOperatorAttrgetter, "operator.attrgetter") X(kOperatorContains, "operator.contains") \
  X(kOperatorIndex, "operator.index") X(kOperatorItemgetter, "operator.itemgetter") \
  X(kOperatorMethodcaller, "operator.methodcaller") X(kReFinditer, "re.finditer") \
  X(kReSub, "re.sub") X(kStatisticsMean, "statistics.mean") \
  X(kStatisticsMedian, "statistics.median") \
  X(kStatisticsMedianGrouped, "statistics.median_grouped") \
  X(kStatisticsMedianHigh, "statistics.median_high") \
  X(kStatisticsMedianLow, "statistics.median_low") X(kStatisticsMode, "statistics.mode") \
  X(kStatisticsMultimode, "statistics.multimode") X(kStatisticsPstdev, "statistics.pstdev") \
  X(kStatisticsPvariance, "statistics.pvariance") \
  X(kStatisticsQuantiles, "statistics.quantiles") X(kStatisticsStdev, "statistics.stdev") \
  X(kStatisticsVariance, "statistics.variance") X(kStringCapwords, "string.capwords") \
  X(kTypingCast, "typing.cast")
// clang-format on

namespace chunkwise {

enum class Operation : uint16_t {
  kOther,
#define CW_ENUMERATOR(id, text) id,
  CW_OPERATIONS(CW_ENUMERATOR)
#undef CW_ENUMERATOR
};

}  // namespace chunkwise
