// SP1 and SP2 in sql/state/session_profile.h.
#include <gtest/gtest.h>

#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

TEST(SessionProfile, ATransactionThatKeepsNothingMakesNoNewOne) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    session.must("CREATE TABLE t (id serial PRIMARY KEY); SET lock_timeout = 5; PREPARE p AS TABLE t");
    const ProfileHistory::Pointer before = session->profiles().shared();
    for (const char* text :
         {"INSERT INTO t DEFAULT VALUES", "BEGIN ISOLATION LEVEL SERIALIZABLE; EXECUTE p; COMMIT",
          "BEGIN; SET LOCAL app.tenant = 7; SELECT pg_advisory_xact_lock(1); COMMIT",
          "BEGIN; SET lock_timeout = 6; ROLLBACK"}) {
      session.must(text);
      EXPECT_EQ(session->profiles().shared(), before) << text;
    }
  });
}

TEST(SessionProfile, ItOutlivesItsSessionAndItsEngine) {
  with_engine([](TestEngine& engine) {
    ProfileHistory::Pointer profile;
    {
      TestSession first(engine);
      first.must(
          "CREATE SCHEMA books; CREATE DOMAIN books.cents AS int CHECK (VALUE > 0); CREATE ROLE clerk; "
          "CREATE TABLE books.t (id int, n int); INSERT INTO books.t VALUES (1, 10); "
          "GRANT USAGE ON SCHEMA books TO clerk; GRANT SELECT ON books.t TO clerk");
      first.must("SET search_path = books; SET app.tenant = 7; SET ROLE clerk");
      first.must("PREPARE p (cents) AS SELECT n + $1 FROM t; PREPARE q AS SELECT 1");
      profile = first->profiles().shared();
      first.must("DISCARD ALL");
    }
    engine.restart();
    TestSession second(engine);
    second.must("SET lock_timeout = 5; PREPARE q AS SELECT 2; PREPARE r AS SELECT 3");
    second->adopt(*profile);
    EXPECT_EQ(second("SELECT current_user, current_setting('app.tenant'), current_setting('lock_timeout')"),
              "clerk|7|0");
    EXPECT_EQ(second("EXECUTE p (5)"), "15");
    EXPECT_EQ(second("EXECUTE q"), "1");
    EXPECT_EQ(second("EXECUTE r"), "26000");
  });
}

TEST(SessionProfile, AStatementThatComesBackKeepsItsColumnsAndTheTimeOfItsLiterals) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    session.must("CREATE TABLE t (n int); PREPARE p AS TABLE t; PREPARE q AS SELECT timestamptz 'now'");
    const std::string time = session("EXECUTE q");
    const ProfileHistory::Pointer profile = session->profiles().shared();
    session.must("DEALLOCATE ALL; ALTER TABLE t ADD m int; SELECT pg_sleep(1)");
    session->adopt(*profile);
    EXPECT_EQ(session("EXECUTE p"), "0A000");
    EXPECT_EQ(session("EXECUTE q"), time);
  });
}

TEST(SessionProfile, GoingBackReleasesLaterLocksAndTakesNoneAgain) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    TestSession other(engine);
    session.must("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    const ProfileHistory::Pointer profile = session->profiles().shared();
    session.must("SELECT pg_advisory_lock(1), pg_advisory_unlock(2), pg_advisory_lock(3)");
    session->adopt(*profile);
    EXPECT_EQ(other("SELECT pg_try_advisory_lock(n::bigint) FROM generate_series(1, 3) n"), "f;t;t");
    EXPECT_EQ(session("SELECT pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(2)"), "t|f|f");
  });
}

}  // namespace
}  // namespace spillway::sql
