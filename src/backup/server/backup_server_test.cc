#include "backup/server/backup_server.h"

#include "backup/repository/remote_repository.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;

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

TEST(BackupServer, ReadsAFileOfWholeGroupsOnceForAllStoresOfARestore) {
  BackupStory::tell([](BackupStory& story) {
    const auto server = make_remote_repository(story.simulation().environment(), {"server-0", 7300}, {});
    const std::string path = "/" + ArchiveFileName{.version = 3}.to_string();
    PageModel model(1);
    std::string file;
    const auto append_change_of = [&](ExtentId extent) {
      const size_t size = file.size();
      const Lsn start = model.end();
      const std::string group = model.format(Layout::tiny().first_page(extent), 100);
      ArchiveChunk{start, io::wall_time(), group}.write(ClusterId{1}, file);
      ASSERT_OK(server->append_to_archive(path, size, file.substr(size)));
    };
    const auto redo_of = [&](Shard shard) {
      ArchiveQuery query{.cluster = ClusterId{1}, .layout = Layout::tiny()};
      query.wanted.insert(shard);
      ExcerptsByShard records = must(server->read_archive(path, query)).records;
      EXPECT_GE(std::ranges::count(records, ""), shard_count - 1);
      return records.at(shard);
    };
    append_change_of(ExtentId{1});
    EXPECT_NE(redo_of(1), "");
    append_change_of(ExtentId{2});
    EXPECT_NE(redo_of(2), "");

    // Only a new reading of the file can meet this damage.
    story.server(0).disk().flip_bits("/srv" + path, 50);
    EXPECT_NE(redo_of(1), "");
    pass(30s);
    EXPECT_EQ(redo_of(1), "");
  });
}

TEST(BackupServer, OneWhoseDiskHangsSaysSoAndTakesAppendsAgainWhenThatPasses) {
  BackupStory::tell([](BackupStory& story) {
    const auto server = make_remote_repository(story.simulation().environment(), {"server-0", 7300}, {});
    const auto append = [&](uint64_t start) {
      return server->append_to_archive("/" + ArchiveFileName{Lsn{start}}.to_string(), 0, "chunks");
    };
    story.server(0).disk().set_delay({2min, 2min});
    const io::Instant began = io::now();
    EXPECT_CODE(append(8), Code::timed_out);
    EXPECT_CODE(append(16), Code::timed_out);
    EXPECT_LT(io::now() - began, 12s);
    EXPECT_CODE(server->read("/monday/label"), Code::timed_out);
    EXPECT_LT(io::now() - began, 45s);

    story.server(0).disk().set_delay({10us, 20us});
    pass(2min);
    EXPECT_OK(append(24));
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
}  // namespace spillway::backup
