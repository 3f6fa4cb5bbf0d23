// Whether jobs have left a trace in this interpreter that a later job could see. Jobs have their
// own modules and built-ins, but share the standard library, and can change it. Single-threaded.
//
// This guards an analyst against accidents. It is no wall: a process serves one user.
#pragma once

#include <cstddef>
#include <string_view>

namespace chunkwise {

// Lists the mutable objects that the loaded modules reach, and keeps them and their parts alive, so
// that no address is used again. Call it once, before any fork.
void watch_shared_objects();

// A job imports this module. Most have state in C that no digest would show.
void note_import(std::string_view module);

// A job has changed something else that no digest would show.
void note_hidden_change();

// Frees what jobs have left, and empties the standard library's caches. The result is the same as
// the last one only if the shared state is.
size_t digest_shared_state();

}  // namespace chunkwise
