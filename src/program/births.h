// A constructor makes an object and then sets its attributes one by one. Here the object is made
// last, with all of them, so that one instruction says what it is born with. Pure.
#pragma once

#include "program/program.h"

namespace chunkwise {

// Whether reading or setting an attribute of this name never runs a property.
bool is_plain_attribute(const Program& program, const std::string& name);

// `function` may be one of the program's own.
void complete_births(const Program& program, Function& function);

}  // namespace chunkwise
