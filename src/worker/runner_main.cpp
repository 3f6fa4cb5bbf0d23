// chunkwise-python3.N, the zygote of environments with that version of Python.
#include <cstdio>

#include "worker/zygote.h"

int main(int argc, char** argv) {
  chunkwise::run_zygote_if_asked(argc, argv);
  std::fputs("this program is started by a node; see the setting python_environments\n", stderr);
  return 2;
}
