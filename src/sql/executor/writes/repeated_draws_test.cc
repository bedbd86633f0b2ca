// Only OpenSSL's older interface can make its generator repeat itself.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/cleanup/cleanup.h>
#include <openssl/rand.h>

#include "io/random.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

int draw_as_after_a_snapshot(unsigned char* bytes, int count) {
  io::Random random(1);
  std::generate_n(bytes, count, [&] { return static_cast<unsigned char>(random.below(256)); });
  return 1;
}

TEST(RandomKeys, APrimaryThatIsResumedFromASnapshotOverwritesNoRow) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(
        "CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int); CREATE INDEX ON event "
        "(n)");
    const RAND_METHOD repeating{.bytes = draw_as_after_a_snapshot};
    RAND_set_rand_method(&repeating);
    const absl::Cleanup restore = [] { RAND_set_rand_method(RAND_OpenSSL()); };
    for (int life = 0; life < 2; ++life) {
      TestSession(engine).must("INSERT INTO event (n) SELECT generate_series(1, 30)");
      engine.restart();
    }
    EXPECT_EQ(TestSession(engine)("SELECT count(DISTINCT id) FROM event"), "60");
  });
}

}  // namespace
}  // namespace spillway::sql
