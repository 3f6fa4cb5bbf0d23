// Puts the hooks into a job's source. What the source means is unchanged: each hook hands back or
// calls what it is given, unless that draws on the table. See hooks.h for what happens then.
//
//   for x in E        for x in <loop>(site, E)
//   sum(E)            <call>(use, sum, E), for the functions that have models
//   A is B            <is>(A, B)
//   [F for x in E]    <list>(F for x in <loop>(site, <take>())) if <offer>(E)
//                     else [F for x in <take>()]
//
// Where the result may stay in the cluster, <call> is <hold>, which takes its variable's name
// first. remote/hooks.h lists the hooks around such a result's uses, and remote/spread.h those
// around what a loop that looks into one goes through.
#pragma once

#include <unordered_map>

#include "frontend/source/syntax.h"
#include "frontend/uses/flow.h"

namespace chunkwise {

// Lambdas that share a line are told apart by giving each this line plus its node's id. Only the
// code object's first line changes, not the lines of its body.
inline constexpr uint32_t kLambdaLineBase = 100'000'000;

// Changes `module`, an ast.Module. `modelled` holds the last names of the functions to hook.
void rewrite(py::handle module, const SyntaxTree& tree, const CollectionFlow& flow,
             const std::unordered_map<PyObject*, const Node*>& origins, Names modelled);

}  // namespace chunkwise
