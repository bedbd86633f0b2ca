#include "pgwire/trunk/definition_pool.h"

#include <gtest/gtest.h>

#include "pgwire/trunk/session_entries.h"

namespace spillway::pgwire::trunk {
namespace {

TEST(DefinitionPool, ResumedSessionsShareEqualStatementsForAsLongAsOneHasThem) {
  const Signer signer({}, "");
  DefinitionPool pool;
  const auto resume = [&](SessionId session, const char* text) {
    sql::SessionProfile profile;
    profile.parsed.set(sql::SharedName("s"), std::make_shared<const sql::StatementDefinition>(text));
    std::string changes;
    put_profile(changes, {}, profile, session, signer);
    SavedSession saved;
    EXPECT_TRUE(saved.apply(changes));
    return *values_in(saved, session, signer, pool).value().profile->parsed.find("s");
  };
  const Definition first = resume(SessionId{1}, "SELECT 1");
  EXPECT_EQ(resume(SessionId{2}, "SELECT 1"), first);
  EXPECT_EQ(resume(SessionId{3}, "SELECT 2")->text, "SELECT 2");
  EXPECT_EQ(first.use_count(), 1);
}

}  // namespace
}  // namespace spillway::pgwire::trunk
