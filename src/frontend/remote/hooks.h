// The hooks that keep stand-ins from code which could tell them from the real thing. Each costs one
// C call, and hands back anything that is no stand-in. uses/flow.h says where they go.
//
//   <real>(x)             what x stands for, filled
//   <within>(x, depth)    x, with those filled that it has if it is a small container
//   <small>(x)            a comprehension's result, behind <within> unless it is small
//   <store>(v, c, .., k)  c[k] = v, and <append> likewise; behind <real> unless c is small, and
//                         only the variable that the flow knows of has it
//   <kind>(x)             an object of the type that x stands for
//   <result>(x)           x, behind <real> if it is returned to a call that was not followed
//   <callee>(f, call)     f if the call's arguments were followed into it; else f behind <real>
//   <looped>(x)           x in `return iter(x)`, behind <real> unless only a loop gets the iterator
//   <owner>(o).a = x      o.a = x, behind <real> unless the attribute is guarded (attributes.h)
//   <groups>(d.items())   for a dict of groups, its view with the stand-ins left in
//   <operate>(op, a, b)   a op b, or what `a op= b` assigns to the variable a
//   <slice>(x, a:b)       x[a:b], which only here may be a stand-in
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

void add_stand_in_hooks(const pybind11::dict& builtins);

}  // namespace chunkwise
