#include "cluster/json.h"

#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "cluster/monitor/node_status.h"

namespace spillway::cluster {
namespace {

Result<NodeStatus> read_status(std::string_view text) { return parse_json<NodeStatus>(text, "status"); }

TEST(Json, AStatusIsReadAsItWasWritten) {
  const NodeStatus written{.state = NodeState::catching_up, .pid = 7, .epoch = Epoch{UINT64_MAX}};
  const NodeStatus read = must(read_status(to_text(written)));
  EXPECT_EQ(read.state, written.state);
  EXPECT_EQ(read.pid, written.pid);
  EXPECT_EQ(read.epoch, written.epoch);
}

TEST(Json, AFloatingPointNumberIsNeverCastToAnInteger) {
  for (const char* text : {R"({"pid": 1e30})", R"({"epoch": -1.5})", R"({"counters": {"commits": 1e300}})",
                           R"({"uptime_s": 99999999999999999999999})"}) {
    EXPECT_CODE(read_status(text), Code::invalid_argument) << text;
  }
}

TEST(Json, AFloatingPointFieldTakesAnyNumber) {
  EXPECT_EQ(must(read_status(R"({"commit_p99_ms": 1e30})")).commit_p99_ms, 1e30);
}

TEST(Json, DeepNestingIsRefused) {
  EXPECT_CODE(parse_json<Json>(std::string(10'000, '[') + std::string(10'000, ']'), "answer"),
              Code::invalid_argument);
}

std::string empty_objects(size_t count) {
  std::string text = "[{}";
  for (size_t i = 1; i < count; ++i) text += ",{}";
  return text + "]";
}

// In quadratic time this takes a minute.
TEST(Json, ALongArrayOfObjectsIsRead) {
  EXPECT_EQ(must(parse_json<Json>(empty_objects(200'000), "answer")).size(), 200'000);
}

TEST(Json, TooManyValuesAreRefused) {
  EXPECT_CODE(parse_json<Json>(empty_objects(max_json_values), "answer"), Code::invalid_argument);
}

TEST(Json, BracketsInAStringNeitherCountNorHideThoseAfterIt) {
  const std::string open(100, '[');
  const std::string close(100, ']');
  EXPECT_EQ(must(parse_json<std::string>(R"("\")" + open + '"', "answer")), '"' + open);
  EXPECT_CODE(parse_json<Json>(R"([")" + close + R"(\\",)" + open + close + "]", "answer"),
              Code::invalid_argument);
}

}  // namespace
}  // namespace spillway::cluster
