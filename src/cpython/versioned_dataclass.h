// A dataclass's `==` as the client's Python has it. From 3.13 it compares field by field and not as
// tuples, so a NaN that both objects hold is no longer found equal by its identity.
#pragma once

#include <cstdint>

namespace chunkwise {

inline constexpr uint32_t kFirstPythonToCompareFields = 13;

// The rule for the dataclasses that this process makes from now on. It needs the GIL.
void compare_dataclasses_by_field(bool by_field);

}  // namespace chunkwise
