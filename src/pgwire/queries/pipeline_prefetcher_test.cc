#include <gtest/gtest.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

constexpr std::string_view lookup_text = "SELECT id FROM t WHERE id = $1";

// Sends 150 lookups of cold rows at once. Gives the overlap of their misses.
double overlap_of(const std::function<std::string(int id)>& lookup) {
  double overlap = 0;
  with_server({}, [&](TestServer& server) {
    TestClient client = server.log_in();
    client.query(
        "CREATE TABLE t (id int PRIMARY KEY, pad text);"
        "INSERT INTO t SELECT n, repeat('p', 1500) FROM generate_series(0, 19999) AS n");
    client.query("SELECT count(*) FROM t");  // It leaves the inner nodes in the cache.
    client.send(parse_message("named", lookup_text) + parse_message("", lookup_text) + frame('S'));
    client.replies();
    std::string pipeline;
    for (int id = 0; id < 150; ++id) pipeline += lookup(id * 30);
    overlap = server.database.storage().overlap_of_reads([&] {
      client.send(pipeline + frame('S'));
      EXPECT_TRUE(client.replies().ends_with("D(4470) C(SELECT 1) Z(I)"));
    });
  });
  return overlap;
}

TEST(PipelinePrefetcher, ALongPipelineWaitsForItsMissesTogether) {
  const auto bound = [](int id) {
    return bind_message("", "named", {std::to_string(id)}) + execute_message();
  };
  EXPECT_GT(overlap_of(bound), 10);
}

TEST(PipelinePrefetcher, APipelineThatParsesEachStatementAgainWaitsForItsMissesTogether) {
  const auto parsed = [](int id) {
    return parse_message("", lookup_text) + bind_message("", "", {std::to_string(id)}) + execute_message();
  };
  EXPECT_GT(overlap_of(parsed), 10);
}

}  // namespace
}  // namespace spillway::pgwire
