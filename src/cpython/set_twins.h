// Gives a set that came from the client the order that it has there, although its members hash
// otherwise here. The set itself is an ordinary one, and answers every lookup. Its twin has the
// same members in the client's slots, under the client's hashes, and is what iteration goes
// through. CPython's operators use a set's stored hashes, so the same operator on twins gives the
// twin of the result. A twin decides order only: it is checked against its set whenever that is
// gone through. Single-threaded. See journal/order-of-sent-sets.md.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Hooks set, frozenset and dict.fromkeys. Call it once, before any class derives from them.
void install_set_twins();

// `twin` is a plain set that nothing else holds.
void give_twin(pybind11::handle set, pybind11::object twin);
// The set whose table has the order of `set`: its twin, or else itself.
pybind11::object in_own_order(pybind11::handle set);

void forget_twins();  // Between jobs.

}  // namespace chunkwise
