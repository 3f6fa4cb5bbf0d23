#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/job.h"

namespace chunkwise {
namespace {

TEST(Codec, RoundTripsNestedStructs) {
  JobOutcome outcome{.value = "x", .failure = JobFailure{ErrorCode::kDenied, "no"}};
  outcome.passes.push_back({.line = 7, .statistics = {.chunks = {{"range", 3}}}});
  const auto back = decode<JobOutcome>(encode(outcome));
  EXPECT_EQ(back.failure.value().code, ErrorCode::kDenied);
  EXPECT_EQ(back.passes.at(0).statistics.chunks.at("range"), 3);
  EXPECT_EQ(fmt::format("{}", decode<Epoch>(encode(Epoch{9}))), "9");
}

TEST(Codec, RefusesEveryTruncation) {
  const Bytes bytes = encode(JobRequest{.sources = {{"m", "m.py", "pass"}}, .function = "f"});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<JobRequest>(bytes.substr(0, size)), Error);
  }
}

TEST(Codec, RefusesAnImpossibleLength) {
  EXPECT_THROW(decode<std::vector<std::string>>("\xff\xff\xff\x7f"), Error);
}

}  // namespace
}  // namespace chunkwise
