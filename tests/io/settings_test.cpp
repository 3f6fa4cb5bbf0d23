#include "io/settings.h"

#include <gtest/gtest.h>

#include "io/error_code.h"

namespace chunkwise {
namespace {

class SettingsTest : public testing::Test {
 protected:
  SettingsTest() {
    settings.add("bytes", bytes, "", 10);
    settings.add("count", count, "");
    settings.add("wait", wait, "");
    settings.add("on", on, "");
  }

  uint64_t bytes = 100;
  uint32_t count = 1;
  Duration wait = 1s;
  bool on = false;
  Settings settings;
};

TEST_F(SettingsTest, ReadsAndShowsUnits) {
  settings.apply("bytes=1.5GiB");
  settings.apply("wait=0.3s");
  settings.apply("on=true");
  EXPECT_EQ(bytes, 1536ULL << 20);
  EXPECT_EQ(wait, 300ms);
  EXPECT_TRUE(on);
  EXPECT_EQ(settings.entries().find("bytes")->second.show(), "1536M");
  EXPECT_EQ(settings.entries().find("wait")->second.show(), "300ms");
}

TEST_F(SettingsTest, RefusesWhatItCannotUse) {
  for (const char* text : {"byte=1", "bytes", "bytes=", "bytes=9", "bytes=-20", "bytes=20.5",
                           "bytes=nan", "bytes=20x", "count=4G", "wait=5", "on=yes"}) {
    EXPECT_EQ(error_code_of([&] { settings.apply(text); }), ErrorCode::kInvalidInput) << text;
  }
  EXPECT_EQ(bytes, 100);
}

}  // namespace
}  // namespace chunkwise
