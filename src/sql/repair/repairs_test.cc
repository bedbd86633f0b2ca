#include "sql/repair/repairs.h"

#include "base/testing/status_matchers.h"
#include "btree/access/range_reader.h"
#include "sql/catalog/records.h"
#include "sql/testing/test_engine.h"
#include "txn/api/database_parts.h"
#include "txn/common/stored_format.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::HasSubstr;

void make_accounts(TestEngine& engine) {
  TestSession sql(engine);
  sql.must("CREATE TABLE accounts (id int PRIMARY KEY, code text UNIQUE, balance int, memo text)");
  sql.must(
      "INSERT INTO accounts SELECT 2 * n, 'code ' || n, 0, repeat('m', 100) FROM generate_series(1, 2000) n");
}

// The first record that holds `text` does not apply. Returns its page, of which no cache has a copy any more.
PageId commit_with_bad_redo(TestEngine& engine, std::string_view statement, std::string_view text) {
  std::optional<PageId> spoiled;
  engine.database().storage().spoil_redo([&](const page::Record& record) {
    if (spoiled || record.payload.find(text) == Bytes::npos) return false;
    spoiled = record.page;
    return true;
  });
  TestSession(engine).must(statement);
  io::sleep_for(100ms).ignore();
  engine.database().storage().spoil_redo({});
  engine.restart();
  return spoiled.value();
}

void expect_all_sound(TestEngine& engine) {
  io::sleep_for(1s).ignore();
  EXPECT_OK((*engine).repairs().check_rows());
  EXPECT_OK(engine.database()->verify());
  EXPECT_TRUE(engine.database().storage().quarantined_pages().empty());
}

// In an index a text ends with a zero, and in a row it does not.
constexpr std::string_view new_code_in_index("new code\0", 9);
constexpr std::string_view insert_new_code = "INSERT INTO accounts VALUES (1001, 'new code', 7, 'new memo')";

TEST(Repairs, APartialIndexOnAnExpressionIsBuiltAnew) {
  with_engine([](TestEngine& engine) {
    make_accounts(engine);
    TestSession(engine).must(
        "CREATE TYPE e AS ENUM ('a'); CREATE UNIQUE INDEX ON accounts (upper(code)) WHERE id > 900 AND "
        "'a'::e IS NOT NULL");
    const PageId page = commit_with_bad_redo(engine, insert_new_code, "NEW CODE");
    EXPECT_OK((*engine).repairs().release_page(page, Consent::none));
    EXPECT_EQ(TestSession(engine)("INSERT INTO accounts VALUES (5001, 'New Code', 8, '')"), "23505");
    expect_all_sound(engine);
  });
}

TEST(Repairs, AnIndexGivesNoWrongAnswerWheneverItsRepairIsKilled) {
  bool has_finished = false;
  for (int records = 0; !has_finished; records += 3) {
    ASSERT_LE(records, 300);
    with_engine([&](TestEngine& engine) {
      make_accounts(engine);
      const PageId page = commit_with_bad_redo(engine, insert_new_code, new_code_in_index);
      io::TaskGroup repair(engine.environment());
      int left = records;
      engine.database().storage().spoil_redo([&](const page::Record&) {
        if (left-- == 0) engine.database().storage().pause();
        return false;
      });
      repair.spawn([&] { has_finished = (*engine).repairs().release_page(page, Consent::none).ok(); },
                   io::StackSize::large);
      io::sleep_for(1s).ignore();
      repair.cancel();
      repair.join();
      engine.database().storage().spoil_redo({});
      engine.restart();

      TestSession sql(engine);
      EXPECT_THAT(sql("SELECT id FROM accounts WHERE code = 'new code'"), AnyOf("1001", "XX001"));
      EXPECT_THAT(sql("INSERT INTO accounts VALUES (3, 'new code')"), AnyOf("23505", "XX001"));
      (*engine).repairs().release_page(page, Consent::none).status().ignore();
      EXPECT_EQ(sql("SELECT id FROM accounts WHERE code = 'new code'"), "1001");
      expect_all_sound(engine);
    });
  }
}

TEST(Repairs, ATableLosesRowsOnlyByConsentAndNoneThatIsWrittenMeanwhile) {
  with_engine([](TestEngine& engine) {
    make_accounts(engine);
    const PageId page = commit_with_bad_redo(engine, insert_new_code, "new memo");
    TestSession sql(engine);
    const Status refusal = (*engine).repairs().release_page(page, Consent::none).status();
    EXPECT_THAT(std::string(refusal.message()),
                testing::ContainsRegex("from id = '[0-9]{3}' to before id = '1[0-9]{3}'"));
    EXPECT_EQ(sql("SELECT count(*) FROM accounts WHERE balance >= 0"), "XX001");

    int payments = 0;
    std::atomic<bool> is_repairing = true;
    io::TaskGroup payer(engine.environment());
    payer.spawn(
        [&] {
          for (TestSession other(engine); is_repairing; ++payments, io::sleep_for(1ms).ignore())
            other.must(fmt::format(
                "UPDATE accounts SET balance = balance + 1, code = 'paid {}' WHERE id = 3000", payments));
        },
        io::StackSize::large);
    EXPECT_OK((*engine).repairs().release_page(page, Consent::accept_loss));
    is_repairing = false;
    payer.join();

    EXPECT_GT(payments, 1);
    EXPECT_EQ(sql("SELECT count(*), sum(balance) FROM accounts"), fmt::format("2000|{}", payments));
    EXPECT_EQ(sql(insert_new_code), "INSERT 0 1");
    expect_all_sound(engine);
  });
}

TEST(Repairs, ARowThatHasMissedItsDeletionBreaksNoUniqueKey) {
  with_engine([](TestEngine& engine) {
    make_accounts(engine);
    TestSession(engine).must(insert_new_code);
    const PageId page = commit_with_bad_redo(
        engine, "DELETE FROM accounts WHERE id = 1001; INSERT INTO accounts VALUES (1, 'new code')",
        "new memo");

    const Status refusal = (*engine).repairs().release_page(page, Consent::accept_loss).status();
    EXPECT_THAT(std::string(refusal.message()), HasSubstr("--discard-rows"));
    EXPECT_OK((*engine).repairs().release_page(page, Consent::discard_rows));
    EXPECT_EQ(TestSession(engine)("SELECT id FROM accounts WHERE code || '' = 'new code'"), "1");
    expect_all_sound(engine);
  });
}

std::string refusal_of(const Result<std::string>& outcome) { return std::string(outcome.status().message()); }

TEST(Repairs, ConsentCoversOnlyWhatTheLastRefusalNamedAlsoAfterAFailover) {
  for (const Consent consent : {Consent::accept_loss, Consent::discard_rows}) {
    for (const bool names_page : {false, true}) {
      with_engine([&](TestEngine& engine) {
        make_accounts(engine);
        const PageId page = commit_with_bad_redo(engine, insert_new_code, "new memo");
        const auto repair = [&](Consent given) {
          Repairs& repairs = (*engine).repairs();
          return names_page ? repairs.release_page(page, given) : repairs.repair_table("accounts", given);
        };
        EXPECT_THAT(refusal_of(repair(Consent::none)), HasSubstr("may have lost"));
        commit_with_bad_redo(engine, "UPDATE accounts SET memo = 'far away' WHERE id = 3500", "far away");

        EXPECT_THAT(refusal_of(repair(consent)), testing::ContainsRegex("from id = '3[0-9]{3}'"));
        EXPECT_OK(repair(consent));
        expect_all_sound(engine);
      });
    }
  }
}

TEST(Repairs, WithoutARefusalConsentCoversOnlyThePageThatIsNamed) {
  for (const std::string_view text : {std::string_view("new memo"), new_code_in_index}) {
    with_engine([&](TestEngine& engine) {
      make_accounts(engine);
      const PageId page = commit_with_bad_redo(engine, insert_new_code, text);
      commit_with_bad_redo(engine, "UPDATE accounts SET memo = 'far away' WHERE id = 3500", "far away");
      EXPECT_THAT(refusal_of((*engine).repairs().release_page(page, Consent::discard_rows)),
                  HasSubstr("Your consent was not for these rows"));
    });
  }
}

TEST(Repairs, NoStaleRowIsKeptThatBreaksALaterConstraint) {
  for (const std::string_view rule : {"ADD CHECK (memo IS NOT NULL)", "ALTER memo SET NOT NULL"}) {
    with_engine([&](TestEngine& engine) {
      make_accounts(engine);
      TestSession(engine).must("UPDATE accounts SET memo = NULL WHERE id = 1000");
      const PageId page = commit_with_bad_redo(
          engine,
          fmt::format(
              "BEGIN; UPDATE accounts SET memo = 'filled' WHERE id = 1000; COMMIT; ALTER TABLE accounts {}",
              rule),
          "filled");
      EXPECT_THAT(refusal_of((*engine).repairs().release_page(page, Consent::accept_loss)),
                  HasSubstr("the row with id = '1000' breaks"));
      EXPECT_OK((*engine).repairs().release_page(page, Consent::discard_rows));
      expect_all_sound(engine);
    });
  }
}

TEST(Repairs, NoStaleRowIsKeptOutsideTheBoundsOfItsPartition) {
  with_engine([&](TestEngine& engine) {
    TestSession(engine).must(
        "CREATE TABLE doc (id int PRIMARY KEY, state text); INSERT INTO doc VALUES (1, 'open'), (2, "
        "'filed'); "
        "CREATE TABLE docs (id int NOT NULL, state text) PARTITION BY LIST (state)");
    const PageId page = commit_with_bad_redo(engine,
                                             "BEGIN; UPDATE doc SET state = 'filed' WHERE id = 1; COMMIT; "
                                             "ALTER TABLE docs ATTACH PARTITION doc FOR VALUES IN ('filed')",
                                             "filed");
    EXPECT_THAT(refusal_of((*engine).repairs().release_page(page, Consent::accept_loss)),
                HasSubstr("the row with id = '1' lies outside the bounds"));
    EXPECT_OK((*engine).repairs().release_page(page, Consent::discard_rows));
    expect_all_sound(engine);
  });
}

TEST(Repairs, RowsInDoubtAreNamedAlsoIfTheirKeyCannotBeDecoded) {
  for (const std::string_view type : {"numeric(18)", "char(8)", "float8", "interval", "jsonb"}) {
    with_engine([&](TestEngine& engine) {
      TestSession(engine).must(fmt::format(
          "CREATE TABLE t (id {0} PRIMARY KEY, n int, memo text); INSERT INTO t SELECT n::text::{0}, n, "
          "repeat('m', 100) FROM generate_series(1001, 2000) n",
          type));
      const PageId page = commit_with_bad_redo(engine, "UPDATE t SET memo = 'new' WHERE n = 1500", "new");
      EXPECT_THAT(refusal_of((*engine).repairs().release_page(page, Consent::none)),
                  testing::ContainsRegex("from after id = '[0-9: ]+' to before id = '[0-9: ]+'"));
    });
  }
}

void reopen_as_after_an_upgrade(TestEngine& engine, Bytes stage = "") {
  txn::Catalog& notes = txn::DatabaseParts::engine_of(*engine.database()).catalog();
  ASSERT_OK(notes.write_note(txn::Note::rows_compared, stage, io::no_deadline));
  TestSession(engine).must("CREATE SEQUENCE that_makes_the_note_durable");
  engine.restart();
  ASSERT_OK((*engine).repairs().upgrade().open());
}

// As `release-page` of 0.2.0 could.
void empty_the_index(TestEngine& engine) {
  btree::Forest& forest = txn::DatabaseParts::engine_of(*engine.database()).forest();
  const TreeId newest = must(txn::read_entries(forest, {}, max_lsn, io::no_deadline)).back().tree;
  Transaction transaction(*engine.database());
  ASSERT_OK(transaction.begin());
  ASSERT_OK(transaction.truncate_tree(newest));
  ASSERT_OK(transaction.commit());
}

TEST(IndexUpgrade, AnIndexServesNothingBeforeItsCheckWhicheverVersionHasLeftIt) {
  for (const Bytes stage : {"", "done", "expr", "held", "0.4.0"}) {
    SCOPED_TRACE(stage);
    with_engine([&](TestEngine& engine) {
      make_accounts(engine);
      empty_the_index(engine);
      reopen_as_after_an_upgrade(engine, stage);
      TestSession sql(engine);
      EXPECT_EQ(sql("SELECT id FROM accounts WHERE code = 'code 7'"), "14");
      EXPECT_EQ(sql("INSERT INTO accounts VALUES (1, 'code 7')"), "XX001");

      (*engine).repairs().upgrade().run();
      EXPECT_EQ(sql("INSERT INTO accounts VALUES (1, 'code 7')"), "23505");
      expect_all_sound(engine);
    });
  }
}

TEST(IndexUpgrade, TheOperatorsWordCoversExpressionsOnlyIfTheirValuesAreTheSame) {
  for (const auto& [stage, answer] : {std::pair("0.4.0", "INSERT 0 1"), {"done", "XX001"}}) {
    with_engine([&](TestEngine& engine) {
      make_accounts(engine);
      TestSession(engine).must("CREATE TABLE names (name text); CREATE UNIQUE INDEX ON names (lower(name))");
      reopen_as_after_an_upgrade(engine, stage);
      EXPECT_OK((*engine).repairs().upgrade().trust_indexes());
      engine.restart();
      EXPECT_OK((*engine).repairs().upgrade().open());
      EXPECT_OK((*engine).repairs().upgrade().trust_indexes());
      EXPECT_EQ(TestSession(engine)(insert_new_code), "INSERT 0 1");
      EXPECT_EQ(TestSession(engine)("INSERT INTO names VALUES ('Ada')"), answer);
    });
  }
}

TEST(IndexUpgrade, AnIndexThatTheOperatorHasVouchedForIsStillChecked) {
  with_engine([](TestEngine& engine) {
    make_accounts(engine);
    empty_the_index(engine);
    reopen_as_after_an_upgrade(engine, "0.4.0");
    EXPECT_OK((*engine).repairs().upgrade().trust_indexes());
    (*engine).repairs().upgrade().run();
    EXPECT_EQ(TestSession(engine)("INSERT INTO accounts VALUES (1, 'code 7')"), "23505");
    expect_all_sound(engine);
  });
}

TEST(IndexUpgrade, ACheckThatCannotBeJudgedBecomesNotValidAndOneThatReadsTheClockStays) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(
        "CREATE SEQUENCE calls; CREATE FUNCTION counts() RETURNS bool LANGUAGE sql AS 'SELECT "
        "nextval(''calls'') > 0'; CREATE TABLE t (n int CONSTRAINT plain CHECK (n > 0) CONSTRAINT writes "
        "CHECK "
        "(n < 5 AND counts()), ends timestamptz CONSTRAINT expires CHECK (ends >= now())); "
        "INSERT INTO t VALUES (1, now())");
    reopen_as_after_an_upgrade(engine, "0.4.0");
    (*engine).repairs().upgrade().run();
    TestSession sql(engine);
    EXPECT_EQ(sql("SELECT conname FROM pg_constraint WHERE NOT convalidated"), "writes");
    EXPECT_EQ(sql("INSERT INTO t VALUES (7)"), "23514");
  });
}

TEST(IndexUpgrade, ACheckWhoseFunctionRaisesACodeOfItsOwnBecomesNotValid) {
  for (const char* code : {"KP001", "program_limit_exceeded", "serialization_failure", "disk_full"}) {
    with_engine([&](TestEngine& engine) {
      TestSession(engine).must(fmt::format(R"(
          CREATE TABLE most AS SELECT 9 AS n;
          CREATE FUNCTION fits(v int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            IF v > (SELECT n FROM public.most) THEN RAISE 'too much' USING ERRCODE = '{}'; END IF; RETURN true; END $$;
          CREATE TABLE t (n int CONSTRAINT small CHECK (fits(n))); INSERT INTO t VALUES (7); UPDATE most SET n = 5)",
                                           code));
      reopen_as_after_an_upgrade(engine, "0.4.0");
      io::TaskGroup upgrade(engine.environment());
      upgrade.spawn([&] { (*engine).repairs().upgrade().run(); }, io::StackSize::large);
      ASSERT_OK(io::sleep_for(30s));
      EXPECT_EQ((*engine).repairs().upgrade().trouble(), "") << code;
      EXPECT_EQ(TestSession(engine)("SELECT conname FROM pg_constraint WHERE NOT convalidated"), "small");
    });
  }
}

TEST(IndexUpgrade, AnOpenReportKeepsNoIndexOutOfUse) {
  for (const bool trusts : {false, true}) {
    with_engine([&](TestEngine& engine) {
      TestSession(engine).must(
          "CREATE TABLE currency (name text UNIQUE); CREATE TABLE payment (reference text UNIQUE)");
      reopen_as_after_an_upgrade(engine, "0.4.0");
      TestSession report(engine);
      report.must("BEGIN; TABLE currency");
      io::TaskGroup upgrade(engine.environment());
      IndexUpgrade& check = (*engine).repairs().upgrade();
      upgrade.spawn([&] { trusts ? check.trust_indexes().status().ignore() : check.run(); },
                    io::StackSize::large);
      ASSERT_OK(io::sleep_for(5s));
      EXPECT_EQ(TestSession(engine)("INSERT INTO payment VALUES ('first')"), "INSERT 0 1");
      EXPECT_EQ(report("INSERT INTO currency VALUES ('EUR')"), "INSERT 0 1");
      EXPECT_EQ(report("INSERT INTO currency VALUES ('EUR')"), "23505");
    });
  }
}

TEST(IndexUpgrade, OnlyTheFirstPrimaryKeepsItsClientsWaitingForTheCheck) {
  for (const Bytes stage : {"0.4.0", "0.5.0 begun"}) {
    with_engine([&](TestEngine& engine) {
      reopen_as_after_an_upgrade(engine, stage);
      const io::Deadline deadline = io::after(8s);
      (*engine).repairs().upgrade().await_first_pass(deadline);
      EXPECT_EQ(io::now() >= deadline, stage == "0.4.0");
    });
  }
}

// Leaves the newest table as 0.3.0 wrote it. Each of its long rows has one piece in chunks.
void remove_checksums(TestEngine& engine) {
  btree::Forest& forest = txn::DatabaseParts::engine_of(*engine.database()).forest();
  const RootId root = must(txn::read_entries(forest, {}, max_lsn, io::no_deadline)).back().root;
  std::map<std::string, std::string> entries;
  btree::RangeReader reader = forest.range_reader();
  for (reader.start(root, {}, btree::Order::ascending, max_lsn); !reader.is_finished();) {
    for (const page::Entry& entry : must(reader.next(100, io::no_deadline)))
      entries.emplace(entry.key, entry.value);
  }
  for (auto& [key, value] : entries) {
    if (txn::tag_of(value) == txn::Tag::parted)
      value.erase(value.size() - 1 - sizeof(uint32_t), sizeof(uint32_t));
    if (txn::tag_of(value) == txn::Tag::summed_chunk) value.back() = raw(txn::Tag::whole);
    const btree::Mutation mutation{root, key, value};
    ASSERT_OK(forest.apply({&mutation, 1}, io::no_deadline));
  }
}

TEST(IndexUpgrade, UntilItHasReadATableARepairKeepsNoLongRowWithoutAChecksum) {
  for (const bool has_been_read : {false, true}) {
    with_engine([&](TestEngine& engine) {
      TestSession(engine).must(
          "CREATE TABLE doc (id int PRIMARY KEY, memo text, body text); INSERT INTO doc SELECT n, "
          "repeat('m', "
          "100), CASE n WHEN 1 THEN (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300) i) END "
          "FROM generate_series(1, 500) n");
      remove_checksums(engine);
      reopen_as_after_an_upgrade(engine, "done");
      if (has_been_read) (*engine).repairs().upgrade().run();
      const PageId page = commit_with_bad_redo(engine, "UPDATE doc SET memo = 'new' WHERE id = 2", "new");
      ASSERT_OK((*engine).repairs().upgrade().open());

      const std::string report = must((*engine).repairs().release_page(page, Consent::accept_loss));
      EXPECT_EQ(report.find("id = '1', which cannot be read") == std::string::npos, has_been_read) << report;
      EXPECT_EQ(TestSession(engine)("SELECT count(*), count(body) FROM doc"),
                has_been_read ? "500|1" : "499|0");
    });
  }
}

TEST(Repairs, NothingIsLostWhileTheCacheHasASoundCopyThoughItsLeavesNeedConsent) {
  with_engine([](TestEngine& engine) {
    log::InProcessStorage& storage = engine.database().storage();
    storage.spoil_redo([](const page::Record&) { return true; });
    make_accounts(engine);
    io::sleep_for(100ms).ignore();
    storage.spoil_redo({});
    ASSERT_THAT(storage.quarantined_pages(),
                testing::IsSupersetOf({PageId{0}, PageId{1}, PageId{2}, PageId{3}}));

    Repairs& repairs = (*engine).repairs();
    int refusals = 0;
    for (int releases = 0; releases < 6 && !storage.quarantined_pages().empty(); ++releases) {
      const PageId page = storage.quarantined_pages().front();
      const Status release = repairs.release_page(page, Consent::none).status();
      if (release.ok()) continue;
      ++refusals;
      EXPECT_THAT(std::string(release.message()), HasSubstr("Nothing was changed"));
      ASSERT_OK(repairs.release_page(page, Consent::accept_loss, /*is_proof_waived=*/true));
    }
    EXPECT_EQ(refusals, 3);  // The list of trees, the catalog and the table.
    engine.restart();
    EXPECT_EQ(TestSession(engine)("SELECT count(memo) FROM accounts"), "2000");
    expect_all_sound(engine);
  });
}

TEST(Repairs, ALargeCommitThatTheDamageHasHeldUpIsFinished) {
  const auto story = [](TestEngine& engine) {
    make_accounts(engine);
    log::InProcessStorage& storage = engine.database().storage();
    std::optional<PageId> leaf;
    storage.spoil_redo([&](const page::Record& record) {
      if (record.payload.find("new memo") != Bytes::npos && !leaf) leaf = record.page;
      const bool is_of_fold = record.page == leaf && record.payload.find("folded") != Bytes::npos;
      if (is_of_fold) storage.pause();  // The primary dies early in the fold.
      return is_of_fold;
    });
    TestSession(engine).must("UPDATE accounts SET memo = 'new memo' WHERE id = 2");
    io::TaskGroup client(engine.environment());
    client.spawn(
        [&] {
          TestSession{engine}(
              "UPDATE accounts SET balance = 1, memo = repeat('folded', CASE WHEN id < 300 THEN 1 ELSE 200 "
              "END)");
        },
        io::StackSize::large);
    client.join();
    storage.spoil_redo({});
    engine.restart();
    io::sleep_for(1s).ignore();
    ASSERT_EQ(engine.database().metric("overlay_folds_in_background"), 1);

    EXPECT_OK((*engine).repairs().release_page(leaf.value(), Consent::accept_loss));
    EXPECT_EQ(TestSession(engine)("SELECT count(*), sum(balance) FROM accounts"), "2000|2000");
    expect_all_sound(engine);
  };
  with_engine(story, {}, {.limits = txn::tiny_limits});
}

}  // namespace
}  // namespace spillway::sql
