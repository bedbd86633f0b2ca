// Files and replies whose checksums fit, and which no honest node would make. test/fuzz looks for more.
#include <gmock/gmock.h>

#include "backup/blobs/directory_store.h"
#include "backup/compare_logs.h"
#include "backup/rebuild/archived_log.h"
#include "backup/repository/remote_repository.h"
#include "backup/repository/repository_protocol.h"
#include "backup/testing/backup_story.h"
#include "io/channel/channel_server.h"
#include "log/vacancy.h"
#include "log/wire.h"

namespace spillway::backup {
namespace {

using namespace storage;

Status restore_monday(BackupStory& story) {
  return story.tool().run([&] {
    return restore_pages(story.tool(), {{"/monday"}, ClusterId{8}, {{{}, "/restored"}}}, quietly).status();
  });
}

// Of a backup that has just been taken.
void with_label(absl::FunctionRef<void(BackupStory&, io::Disk&, BackupLabel)> forge) {
  BackupStory::tell([&](BackupStory& story) {
    story.write(50);
    must(story.back_up_at_rest({.location = "/monday"}));
    io::Disk& disk = story.tool().disk();
    forge(story, disk, must(BackupLabel::decode(must(disk.read_file("/monday/label")))));
  });
}

// It answers the first request on each connection to that service.
std::unique_ptr<io::ChannelServer> start_liar(io::Machine& machine, ClusterId cluster, io::Service service,
                                              std::function<Status(io::Channel&)> answer) {
  auto server = must(io::ChannelServer::listen(machine, {machine.name(), 9000}, cluster));
  const auto serve = [answer = std::move(answer)](io::Channel& channel) {
    if (channel.receive(io::after(1s)).ok() && answer(channel).ok()) channel.flush(io::after(1s)).ignore();
  };
  server->serve(service, serve);
  return server;
}

TEST(ForgedBackup, ALayoutThatNoStoreCanHaveIsRefused) {
  with_label([](BackupStory& story, io::Disk& disk, BackupLabel label) {
    DirectoryStore files(disk);
    for (const uint32_t block_bytes : {0U, 100U, 4096U, 1U << 30}) {
      label.plan.layout.block_bytes = block_bytes;
      ASSERT_OK(save_backup_file(files, "/monday", label_file_name, encode_fields(label)));
      EXPECT_CODE(restore_monday(story), Code::corrupt);
    }
  });
}

TEST(ForgedBackup, WhatIsNoImageOfAPageIsNotPutIntoAStore) {
  with_label([](BackupStory& story, io::Disk& disk, const BackupLabel& label) {
    DirectoryStore files(disk);
    const PieceName name = label.pieces.front();
    const page::ImageHeader header{.id = label.plan.layout.first_page(name.extent), .lsn = name.as_of};
    for (const size_t size : {10, 100'000}) {
      PieceWriter piece = must(PieceWriter::create(files, "/monday", label.plan, name, {}));
      ASSERT_OK(piece.add_image(std::string(bytes_of(header)).append(size, 'x')));
      must(piece.finish());
      EXPECT_CODE(restore_monday(story), Code::corrupt);
    }
  });
}

TEST(ForgedBackup, AFileThatIsLongerThanAnyTrueOneIsNotRead) {
  with_label([](BackupStory& story, io::Disk& disk, const BackupLabel&) {
    ASSERT_OK(must(disk.open("/monday/label", {}))->truncate(400 * MiB));
    EXPECT_THAT(restore_monday(story).to_string(), testing::HasSubstr("it has 419430400 bytes"));
  });
}

TEST(ForgedArchive, HeadersThatEachClaimTheRestOfTheFileAreNotAllChecked) {
  constexpr ClusterId cluster{0x1122'3344'5566'7788};
  constexpr uint32_t file_bytes = 16 * MiB;  // They would come to 4 TiB.
  std::string file;
  while (file.size() < file_bytes) {
    Encoder(file).put(uint32_t{1}).put(cluster).put(Lsn{}).put(int64_t{0});
    Encoder(file).put(static_cast<uint32_t>(file_bytes - file.size() - sizeof(uint32_t)));
  }
  EXPECT_EQ(must(ArchiveExcerpt::of(file, {cluster})).stop, ArchiveExcerpt::Stop::damaged_end);
}

TEST(LyingBackupServer, NamesNoFileElsewhereAndNoPositionThatAFileCannotReach) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.environment();
    std::string reply;
    const auto liar = start_liar(machine, any_cluster, io::Service::backup, [&](io::Channel& channel) {
      return channel.send({io::type_of(RepositoryMessage::result), reply}, io::after(1s));
    });
    const auto server = make_remote_repository(machine, liar->address(), {});
    reply = encode_fields(std::vector<std::string>{"../elsewhere"});
    EXPECT_CODE(server->list("/backups"), Code::corrupt);

    reply = encode_fields(max_list_items + 1) + std::string(sizeof(uint32_t) * (max_list_items + 1), '\0');
    EXPECT_FALSE(server->list("/backups").ok());

    const ArchiveFile file{server.get()};
    reply = encode_fields(ArchiveExcerpt{.end = Lsn{1 * TiB}});
    EXPECT_CODE(ArchivedLog().read(file, {}), Code::corrupt);
    reply = encode_fields(ArchiveExcerpt{.stamp = io::WallTime::min()});
    EXPECT_EQ(must(ArchivedLog().read(file, {})).stamp, io::WallTime());
  });
}

TEST(LyingKeeper, ThatClaimsAnEndlessLogDoesNotKeepVerifyGoing) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(20));
    io::Machine& machine = simulation.environment();
    const ClusterId cluster = fleet.options(0).cluster;
    log::Ballot ballot = must(log::survey(machine, cluster, fleet.address(0), io::after(1s)));
    ballot.report.durable = ballot.report.synced = Lsn{1000 * TiB};
    const auto liar = start_liar(machine, cluster, io::Service::log, [&](io::Channel& channel) {
      return log::send(channel, ballot, io::after(1s));
    });

    std::vector<std::string> problems;
    io::Wakeup ended;
    io::TaskGroup command(machine);
    command.spawn([&] {
      compare_logs(machine, cluster, {liar->address(), fleet.address(1), fleet.address(2)}, problems,
                   quietly);
      ended.wake();
    });
    EXPECT_OK(ended.wait(io::after(40s)));
    EXPECT_THAT(problems, testing::ElementsAre(testing::HasSubstr(liar->address().to_string())));
  });
}

}  // namespace
}  // namespace spillway::backup
