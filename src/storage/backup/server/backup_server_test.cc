#include "storage/backup/server/backup_server.h"

#include "storage/backup/repository/remote_repository.h"
#include "storage/testing/backup_story.h"

namespace spillway::storage {
namespace {

TEST(BackupServer, NoRequestLeavesItsDirectoryOrRemovesWhatHasNotExpired) {
  BackupStory::tell([](BackupStory& story) {
    must(story.back_up_at_rest({.location = "spillway://server-0:7300/monday"}));
    ASSERT_OK(story.server(0).disk().replace_file("/srv-secret", "key"));
    const auto server = make_remote_repository(story.simulation().environment(), {"server-0", 7300}, {});
    for (const char* path : {"/../srv-secret", "/monday/../../srv-secret", "-secret", "/.."}) {
      EXPECT_CODE(server->read(path), Code::invalid_argument) << path;
    }
    EXPECT_CODE(server->remove_part("/monday"), Code::not_permitted);
    EXPECT_CODE(server->remove_from_archive("/monday/label"), Code::invalid_argument);
    EXPECT_CODE(server->append_to_archive("/monday/expired", 0, ""), Code::invalid_argument);
    EXPECT_OK(story.rebuild({"spillway://server-0:7300/monday"}));
  });
}

}  // namespace
}  // namespace spillway::storage
