// The embedded CPython: one interpreter a process, used from one thread, never shut down.
#pragma once

#include <span>

namespace chunkwise {

// Starts CPython apart from the environment, with hash seed 0, and imports the standard modules
// that jobs commonly use. Later calls do nothing. Its library is that of `executable`, or else the
// one that is built in.
void start_python(const char* executable = nullptr);

// A process that forks with CPython started calls these around fork().
void before_fork();
void after_fork_in_parent();
void after_fork_in_child();

// The modules that start_python() imports, since jobs often do.
std::span<const char* const> preloaded_modules();

}  // namespace chunkwise
