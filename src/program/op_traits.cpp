#include "program/op_traits.h"

namespace chunkwise {

const OpTraits& traits_of(Op op) {
  using enum IndexUse;
  constexpr uint32_t kAny = UINT32_MAX;
  constexpr std::string_view kOperators = ",+,-,*,/,//,%,**,<<,>>,&,|,^,";
  static constexpr OpTraits kTraits[] = {
      {"constant"},
      {"move", 1, 1},
      {"field", 0, 0, kColumn},
      {"record"},
      {"load", 0, 0, kVariable},
      {"store", 0, 1, kVariable},
      {"is_bound", 0, 0, kVariable},
      {"unary", 1, 1, kNone, 0, ",-,+,~,not,bool,"},
      {"binary", 2, 2, kNone, 0, kOperators},
      {"in_place", 2, 2, kNone, 0, kOperators},
      {"compare", 2, 2, kNone, 0, ",==,!=,<,<=,>,>=,is,is not,in,not in,"},
      {"get_item", 2, 2},
      {"set_item", 3, 3},
      {"delete_item", 2, 2},
      {"get_attribute", 1, 1},
      {"set_attribute", 2, 2},
      {"unpack", 1, 1, kCount},
      {"tuple", 0, kAny},
      {"list", 0, kAny},
      {"set", 0, kAny},
      {"dict", 0, kAny},
      {"slice", 3, 3},
      {"object", 0, kAny, kClass},
      {"closure", 0, kAny, kFunction},
      {"format", 2, 2, kNone, 0, ",,r,s,a,"},
      {"concatenate", 0, kAny},
      {"unbox", 1, 1, kBox},
      {"make_record", 0, kAny},
      {"field_by_name", 1, 2},
      {"decide", 2, kAny},
      {"call_library", 0, kAny},
      {"call_method", 1, kAny},
      {"call_function", 0, kAny, kFunction},
      {"call", 1, kAny},
      {"if", 1, 1, kNone, 2},
      {"block", 0, 0, kNewLabel, 1},
      {"loop", 0, 0, kNewLabel, 1},
      {"for_each", 1, 1, kNewLabel, 1},
      {"leave", 0, 0, kLabel},
      {"continue", 0, 0, kLabel},
      {"return", 0, 1},
      {"try", 0, kAny, kNone, 2},
      {"raise", 1, 1},
      {"stop"},
      {"emit", 0, kAny, kSink},
      {"add_all", 1, 2},
  };
  static_assert(std::size(kTraits) == static_cast<size_t>(Op::kAddAll) + 1);
  return kTraits[static_cast<size_t>(op)];
}

}  // namespace chunkwise
