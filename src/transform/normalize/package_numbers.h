// Loops that meet the values of packages (program/packages.h).
#pragma once

#include "analysis/loop.h"

namespace chunkwise::analysis {

bool meets_package_values(const Loop& loop);

// Why no pass can run it, if a variable that it changes holds an array, a frame or a model.
std::string find_changed_package_value(const Loop& loop);

// In `if t.amount > limit`, puts the float for a limit that is NumPy's, so that it may compile.
void compare_with_plain_numbers(Loop& loop);

}  // namespace chunkwise::analysis
