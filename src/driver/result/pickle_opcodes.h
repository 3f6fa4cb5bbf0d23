// The opcodes of Python's pickle format that the driver writes itself. Numbers after them are
// little-endian, except for a float. `pickletools` describes each.
#pragma once

namespace chunkwise::pickle {

inline constexpr char kMark = '(';
inline constexpr char kPop = '0';
inline constexpr char kStop = '.';
inline constexpr char kShortPut = 'q';
inline constexpr char kLongPut = 'r';
inline constexpr char kShortGet = 'h';
inline constexpr char kLongGet = 'j';

inline constexpr char kNone = 'N';
inline constexpr char kTrue = '\x88';
inline constexpr char kFalse = '\x89';
inline constexpr char kInt32 = 'J';
inline constexpr char kShortLong = '\x8a';
inline constexpr char kLongLong = '\x8b';
inline constexpr char kFloat = 'G';
inline constexpr char kShortStr = '\x8c';
inline constexpr char kLongStr = '\x8d';
inline constexpr char kShortBytes = 'C';
inline constexpr char kLongBytes = '\x8e';

inline constexpr char kEmptyTuple = ')';
inline constexpr char kOneTuple = '\x85';
inline constexpr char kTwoTuple = '\x86';
inline constexpr char kThreeTuple = '\x87';
inline constexpr char kEmptyList = ']';
inline constexpr char kEmptySet = '\x8f';

// These take the items since the last mark.
inline constexpr char kTuple = 't';
inline constexpr char kList = 'l';
inline constexpr char kDict = 'd';
inline constexpr char kFrozenSet = '\x91';
inline constexpr char kAppends = 'e';
inline constexpr char kSetItems = 'u';
inline constexpr char kAddItems = '\x90';

inline constexpr char kGlobal = 'c';
inline constexpr char kReduce = 'R';
inline constexpr char kNewObject = '\x81';
inline constexpr char kBuild = 'b';

}  // namespace chunkwise::pickle
