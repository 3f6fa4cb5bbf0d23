#include "server/api/json.h"

#include <gmock/gmock.h>

namespace chunkwise {
namespace {

using testing::HasSubstr;

std::string refusal(std::string_view text, const JsonLimits& limits = {}) {
  const auto parsed = capture([&] { return parse_json(text, limits); });
  return parsed.ok() ? "" : parsed.error().what();
}

TEST(ParseJson, KeepsValuesAndTheirOrder) {
  const std::string text = R"({"z":[1,-2,0.5,null,true,[],{}],"a":{"y":"é","b":[{"c":1}]}})";
  EXPECT_EQ(to_text(parse_json(text)), text);
  EXPECT_EQ(parse_json("7"), 7);
}

TEST(ParseJson, RefusesByName) {
  EXPECT_THAT(refusal(R"([{"a":1,"b":2,"a":3}])"), HasSubstr(R"("a" twice)"));
  EXPECT_THAT(refusal(std::string(200, '[')), HasSubstr("nests"));
  EXPECT_THAT(refusal("[1,2,3]", {.values = 3}), HasSubstr("over 3 values"));
  EXPECT_THAT(refusal("{} x"), HasSubstr("not valid JSON"));
}

TEST(ParseJson, ChecksUnreadMembersAndLeavesThemEmpty) {
  const JsonLimits limits{.values = 4, .unread = {"p"}};
  EXPECT_EQ(to_text(parse_json(R"({"p":{"x":[1,2,3,4],"y":{}},"q":{"p":1}})", limits)),
            R"({"p":{},"q":{"p":1}})");
  EXPECT_THAT(refusal(R"({"p":{"x":1,"x":2}})", limits), HasSubstr("twice"));
}

}  // namespace
}  // namespace chunkwise
