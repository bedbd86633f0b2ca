#include "sql/settings/settings.h"

#include <gtest/gtest.h>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

Settings settings_of() { return {{"ada", Access::read_write}, "ledger"}; }

std::string outcome_of(std::string_view name, std::string_view value, Settings settings = settings_of()) {
  try {
    settings.set(name, value, false);
  } catch (const SqlError& error) {
    return std::string(error.state.code);
  }
  return settings.show(name);
}

TEST(Settings, ValuesAreShownAsPostgresSpellsThem) {
  EXPECT_EQ(outcome_of("statement_timeout", "120000"), "2min");
  EXPECT_EQ(outcome_of("LOCK_TIMEOUT", "1.5 s"), "1500ms");
  EXPECT_EQ(outcome_of("client_encoding", "'utf-8'"), "UTF8");
  EXPECT_EQ(outcome_of("datestyle", "iso"), "ISO, MDY");
  EXPECT_EQ(outcome_of("default_transaction_read_only", "TRUE"), "on");
}

TEST(Settings, ThoseOfTcpTakeAUnitAndShowNone) {
  EXPECT_EQ(outcome_of("tcp_keepalives_idle", "2min"), "120");
  EXPECT_EQ(outcome_of("tcp_keepalives_interval", "45"), "45");
  EXPECT_EQ(outcome_of("tcp_user_timeout", "3s"), "3000");
  EXPECT_EQ(outcome_of("tcp_keepalives_idle", "-1"), "22023");
}

TEST(Settings, WhatWouldNotBeHonouredIsRefused) {
  EXPECT_EQ(outcome_of("synchronous_commit", "off"), "0A000");
  EXPECT_EQ(outcome_of("deadlock_timeout", "2000"), "2s");
  EXPECT_EQ(outcome_of("client_encoding", "KOI8R"), "0A000");
  EXPECT_EQ(outcome_of("intervalstyle", "sql_standard"), "0A000");
  EXPECT_EQ(outcome_of("statement_timeout", "soon"), "22023");
  EXPECT_EQ(outcome_of("statement_timeout", "-1"), "22023");
  EXPECT_EQ(outcome_of("timezone", "Mars/Olympus"), "22023");
  EXPECT_EQ(outcome_of("server_version", "16"), "55P02");
  EXPECT_EQ(outcome_of("no_such_thing", "1"), "42704");
}

TEST(Settings, ChangesFollowTheTransaction) {
  Settings settings = settings_of();
  settings.set_initial("lock_timeout", "1s");
  settings.set("lock_timeout", "2s", false);
  const Settings::Mark savepoint = settings.mark();
  settings.set("lock_timeout", "3s", false);
  settings.rollback_to(savepoint);
  settings.set("lock_timeout", "4s", true);
  EXPECT_EQ(settings.limits().lock_timeout, std::chrono::seconds(4));
  settings.commit();
  EXPECT_EQ(settings.show("lock_timeout"), "2s");
  settings.reset_all();
  EXPECT_EQ(settings.show("lock_timeout"), "1s");
  settings.rollback();
  EXPECT_EQ(settings.show("lock_timeout"), "2s");
}

TEST(Settings, ANewDefaultAppliesFromTheNextTransaction) {
  Settings settings = settings_of();
  settings.set("default_transaction_isolation", "serializable", false);
  EXPECT_EQ(settings.transaction_options().isolation, Isolation::read_committed);
  settings.commit();
  EXPECT_EQ(settings.transaction_options().isolation, Isolation::serializable);
}

TEST(Settings, ASessionOnAStandbyCannotSwitchToWriting) {
  Settings settings = settings_of();
  settings.enter_hot_standby();
  EXPECT_EQ(outcome_of("transaction_read_only", "off", settings), "0A000");
  EXPECT_THROW(settings.set("transaction_read_only", std::nullopt, false), SqlError);
  EXPECT_THROW(settings.set_initial("transaction_read_only", "off"), SqlError);
  settings.set("default_transaction_read_only", "off", false);
  settings.commit();
  EXPECT_TRUE(settings.transaction_options().read_only);
}

}  // namespace
}  // namespace spillway::sql
