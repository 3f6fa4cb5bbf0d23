#include <gtest/gtest.h>

#include "worker/zygote.h"

int main(int argc, char** argv) {
  chunkwise::run_zygote_if_asked(argc, argv);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
