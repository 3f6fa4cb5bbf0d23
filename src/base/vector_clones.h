// Nodes' processors differ, so a function marked CW_VECTOR_CLONES is compiled for several vector
// widths, and the loader picks the widest that this one can run. Clang 19 fails to link one that
// iterates over a std::span, so they index instead.
#pragma once

#if defined(__x86_64__)
#define CW_VECTOR_CLONES \
  __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define CW_VECTOR_CLONES
#endif
