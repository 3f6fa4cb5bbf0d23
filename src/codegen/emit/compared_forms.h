// The job's enums and dataclasses as the plain values that they are compared by. Each function
// gives up on an instance of a class that it did not expect.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

// The class or function of a value in memory.
Wire emit_number_of(Flow& f, Ref value);

// Whether it is a member of an enum that equals only itself.
bool expect_unique_member(Flow& f, Ref value);
// The value of a member of an IntEnum or the like; otherwise null.
Ref emit_member_value(Flow& f, Ref value);
// Its number, if it is an instance of one dataclass with equality.
std::optional<int64_t> dataclass_of(Flow& f, Ref value);
// The tuple of the fields that such an instance compares.
Ref emit_compared_fields(Flow& f, Ref instance);

}  // namespace chunkwise::codegen
