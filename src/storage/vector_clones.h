// Nodes' processors differ, so a function marked CW_VECTOR_CLONES is compiled for several vector
// widths, and the loader picks the widest that this one can run.
#pragma once

#if defined(__x86_64__)
#define CW_VECTOR_CLONES __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define CW_VECTOR_CLONES
#endif
