// Which special methods a lowered loop may still leave Python to call.
//
// The lowering inlines a special method wherever it knows the receiver's class. A class needs its
// methods in the pieces only if an instance also reaches a step that might call one, such as a sort
// or a library function. Any step that is not known to leave its operands alone might call all.
#pragma once

#include <functional>
#include <string_view>

#include "transform/survey.h"

namespace chunkwise {

// `ask` is given a class and the names of methods, between spaces. No names stand for all.
void for_each_question(const analysis::Survey& survey,
                       const std::function<void(uint32_t type, std::string_view methods)>& ask);

}  // namespace chunkwise
