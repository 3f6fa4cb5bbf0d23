// What was concluded from the job's source, or from its objects as they were, and is watched until
// the job ends. If one fails, the job starts again without that conclusion. For the driver's thread
// only.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// The name under which what proof.h concludes is banned.
inline constexpr const char* kProofs = "<proofs>";

// These four are for proof.h. This one is false if the class cannot be watched.
[[nodiscard]] bool assume_same_methods(pybind11::handle type);
void assume_same_function(pybind11::handle function);
void assume_same_names(pybind11::handle module);
// No class has one of the job's functions for an operator, a length or a truth, under a name that
// the source does not spell.
void assume_spelt_operators();

// For source/effects.h: any question (`__eq__` and its like) that a class has been given otherwise
// than by a definition or an assignment is harmless. If not, the job runs as plain Python.
void assume_spelt_questions();

// The job is about to change the code or the defaults of this object, if it is a function.
void note_change_to_function(pybind11::handle object);

}  // namespace chunkwise
