#include <gmock/gmock.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"
#include "io/testing/master_keys.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;
using testing::IsEmpty;

void give_keys(io::Machine& machine, std::string_view digits) {
  io::Credentials credentials = machine.credentials();
  credentials.master_key = digits.empty() ? nullptr : io::fixed_master_key(digits);
  machine.set_credentials(std::move(credentials));
}

void give_keepers_keys(BackupStory& story, std::string_view digits) {
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
    give_keys(story.fleet().machine(node), digits);
}

// Those who read and write the files.
void give_tools_keys(BackupStory& story, std::string_view digits) {
  give_keys(story.tool(), digits);
  for (size_t server = 0; server < BackupStory::server_count; ++server)
    give_keys(story.server(server), digits);
}

class EncryptedBackups : public testing::TestWithParam<std::string> {
 protected:
  static std::string place(const std::string& name) { return GetParam() + name; }
  static RestoreSource with_archive(const std::string& backup) {
    return {place(backup), place("/archive"), {.accepts_archive_end = true}};
  }

  static void tell(absl::FunctionRef<void(BackupStory&)> story) {
    BackupStory::tell(
        [&](BackupStory& setting) {
          give_keepers_keys(setting, "1");
          give_tools_keys(setting, "1");
          setting.objects().connect(setting.tool()).may_delete = true;
          setting.write(300);
          story(setting);
        },
        BackupStory::archiving_to(place("/archive")));
  }
};

TEST_P(EncryptedBackups, NoneIsBegunWithoutTheClustersKey) {
  tell([](BackupStory& story) {
    for (const char* keys : {"", "2"}) {
      give_tools_keys(story, keys);
      const Status refusal = story.back_up_at_rest({.location = place("/daily/monday")}).status();
      EXPECT_CODE(refusal, Code::not_permitted);
      EXPECT_THAT(refusal.message(), HasSubstr(io::master_keys("1").current_id()));
    }
    EXPECT_THAT(story.objects().keys("daily"), IsEmpty());
    EXPECT_THAT(BackupStory::paths_on(story.server(0), "daily"), IsEmpty());
  });
}

TEST_P(EncryptedBackups, AWrongKeyIsNoDamageAndNothingExpiresForIt) {
  tell([](BackupStory& story) {
    for (const char* name : {"/daily/monday", "/daily/tuesday"})
      must(story.back_up_under_load({.location = place(name)}));
    for (const char* keys : {"", "2"}) {
      give_tools_keys(story, keys);
      EXPECT_CODE(story.rebuild({place("/daily/monday")}), Code::not_permitted);
      story.tool().run([&] {
        EXPECT_CODE(check_backup(story.tool(), {place("/daily/monday")}, quietly), Code::not_permitted);
        EXPECT_CODE(
            expire_backups(story.tool(), {.backups = place("/daily"), .policy = {.keep_newest = 1}}, quietly),
            Code::not_permitted);
      });
    }
    give_tools_keys(story, "1");
    EXPECT_OK(story.rebuild({place("/daily/monday")}).status());
  });
}

TEST_P(EncryptedBackups, NoneIsRestoredInTheClear) {
  tell([](BackupStory& story) {
    must(story.back_up_at_rest({.location = place("/daily/monday")}));
    give_keys(story.tool(), "");
    const RestoreOptions options{.source = {place("/daily/monday")},
                                 .new_cluster = ClusterId{77},
                                 .stores = {{{StoreRole::beside_keeper, {"new", 1}}, "/restored"}}};
    const Status refusal =
        story.tool().run([&] { return restore_pages(story.tool(), options, quietly).status(); });
    EXPECT_CODE(refusal, Code::not_permitted);
    EXPECT_THAT(refusal.message(), HasSubstr(io::master_keys("1").current_id()));
  });
}

TEST_P(EncryptedBackups, EachTimeRestoresWithTheKeysOfThatTime) {
  tell([](BackupStory& story) {
    must(story.back_up_under_load({.location = place("/daily/monday")}));
    story.write(200);
    RestoreSource before = with_archive("/daily/monday");
    pass(10ms);
    before.target.until = io::wall_time();
    story.write(200);
    pass(3s);
    give_keepers_keys(story, "21");
    give_tools_keys(story, "21");
    story.write(200);
    pass(3s);
    // It rests on nothing of a base that has another key.
    must(story.back_up_under_load({.location = place("/daily/tuesday"), .is_incremental = true}));
    story.write(200);
    pass(3s);

    give_tools_keys(story, "2");
    EXPECT_CODE(story.rebuild(with_archive("/daily/monday")), Code::not_permitted);
    EXPECT_GE(must(story.rebuild(with_archive("/daily/tuesday"))).position, story.fleet().model().end());
    give_tools_keys(story, "1");
    EXPECT_OK(story.rebuild(before).status());
    story.tool().run([&] {
      EXPECT_OK(check_backup(story.tool(), before, quietly).status());
      EXPECT_CODE(check_backup(story.tool(), with_archive("/daily/monday"), quietly), Code::not_permitted);
    });
    EXPECT_CODE(story.rebuild(with_archive("/daily/monday")), Code::not_permitted);
    give_tools_keys(story, "21");
    EXPECT_GE(must(story.rebuild(with_archive("/daily/monday"))).position, story.fleet().model().end());
  });
}

INSTANTIATE_TEST_SUITE_P(OnServersAndInABucket, EncryptedBackups,
                         testing::Values(BackupStory::on_servers(""), "s3://ledger"));

}  // namespace
}  // namespace spillway::backup
