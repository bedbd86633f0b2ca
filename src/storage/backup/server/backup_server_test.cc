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

TEST(BackupServer, OneThatFreezesInTheMiddleOfAnAppendCostsAnArchiverOnlySeconds) {
  BackupStory::tell([](BackupStory& story) {
    story.server(0).disk().set_delay({100ms, 100ms});
    io::TaskGroup freezer(story.simulation().environment());
    freezer.spawn([&] {
      pass(50ms);
      story.server(0).pause();
    });
    const auto server = make_remote_repository(story.simulation().environment(), {"server-0", 7300}, {});
    const io::Instant began = io::now();
    EXPECT_CODE(server->append_to_archive("/" + ArchiveFileName().to_string(), 0, "chunks"), Code::timed_out);
    EXPECT_LT(io::now() - began, 6s);
  });
}

}  // namespace
}  // namespace spillway::storage
