// Expressions that a job makes from text, with `eval` and `compile`. For the driver's thread only.
//
// Such code has no hooks, and no analysis of the job's source has seen it. So it is *followed* only
// if it could tell no split run from a plain one. Any other makes the job run as plain Python.
#pragma once

#include "frontend/source/syntax.h"

namespace chunkwise {

void add_text_hooks(const py::dict& builtins);
bool is_eval(py::handle function);

// For a str or a code object that is followed: a lambda without parameters that returns what it
// stands for. Else null.
const Node* syntax_of_text(py::handle source);

// Null unless it is the code of a lambda that is all of a followed text.
const Node* lambda_from_text(py::handle code);

// At the end of a run.
void forget_texts();

}  // namespace chunkwise
