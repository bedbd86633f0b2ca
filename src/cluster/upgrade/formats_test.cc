// If one of these fails, a stored format has changed. CONTRIBUTING.md says what that takes.
#include "base/formats.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "backup/blobs/directory_store.h"
#include "backup/format/archive_format.h"
#include "backup/format/piece.h"
#include "backup/format/redo_segment.h"
#include "base/checksum.h"
#include "base/testing/status_matchers.h"
#include "cluster/orders/order.h"
#include "cluster/registry/roster.h"
#include "cluster/upgrade/final_version.h"
#include "cluster/upgrade/version_record.h"
#include "io/sim/simulation.h"
#include "log/keeper/control_file.h"
#include "log/keeper/sector.h"
#include "log/protocol/encoding.h"
#include "log/protocol/keeper_bequest.h"
#include "memory/segment_layout.h"
#include "page/group_builder.h"
#include "page/page_editor.h"
#include "sql/activity/stops.h"
#include "sql/catalog/head.h"
#include "sql/catalog/records.h"
#include "sql/catalog/role.h"
#include "sql/feed/feed_record.h"
#include "storage/feed/backup_list.h"
#include "storage/files/manifest.h"
#include "storage/files/run.h"
#include "storage/placement/store_id.h"
#include "storage/settings/settings_replica.h"
#include "txn/trees/catalog.h"

namespace spillway::cluster {
namespace {

std::string hex_of(Bytes bytes) { return absl::BytesToHexString(std::string(bytes)); }
std::string summary_of(Bytes bytes) { return fmt::format("{} bytes, {:08x}", bytes.size(), crc32c(bytes)); }

TEST(StoredFormats, AFormatIsWrittenOnlyOnceItsVersionIsFinal) {
  constexpr ClusterVersion next{raw(first_cluster_version) + 1};
  constexpr formats::Format format{.version = 4, .since = next, .previous = 3};
  NodeVersions node{.spoken = next};
  EXPECT_EQ(format.to_write(node), 3);
  node.final = next;
  EXPECT_EQ(format.to_write(node), 4);
}

TEST(StoredFormats, OfAKeeper) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.add_machine("keeper");
    machine.run([&] {
      ASSERT_OK(machine.disk().create_directories("/log"));
      const log::ControlState state{.segment_bytes = MiB,
                                    .acceptor = {.promised = Epoch{3},
                                                 .history = {{{Epoch{3}, Lsn{8}}}},
                                                 .membership = {.voters = {{"a", 1}, {"b", 2}}},
                                                 .self = {"a", 1},
                                                 .id = NodeId{9}},
                                    .start = Lsn{8},
                                    .durable = Lsn{16},
                                    .base = Lsn{24}};
      ASSERT_OK(log::ControlFile(machine, ClusterId{42}, "/log").save(state));
      EXPECT_EQ(summary_of(machine.disk().read_file("/log/control")->substr(0, 256)), "256 bytes, df4d15d1");
      ASSERT_OK(write_final_version(machine.disk(), "/log", ClusterVersion{8}));
      EXPECT_EQ(*machine.disk().read_file("/log/final-version"), "8\n");
    });
  });
  EXPECT_EQ(hex_of(encode_fields(storage::SettingsRecord{Epoch{1}, 2, {3, "a"}, {4, "b"}, "c"})),
            "0100000000000000020000000000000003000000000000000100000061040000000000000001000000620100000063");
  const log::KeeperBequest bequest{
      {NodeId{1}, Epoch{2}, Epoch{3}, Epoch{4}, 5, log::TimelineId{6}, Lsn{7}, Lsn{8}}, io::Duration(9)};
  EXPECT_EQ(summary_of(encode_fields(bequest)), "72 bytes, 9ba0effd");
}

TEST(StoredFormats, OfAPageStore) {
  const storage::StoreIdentity store{storage::StoreRole::pages_only, {"a", 1}, "zone"};
  const storage::Manifest manifest{
      .cluster = ClusterId{42},
      .owner = store,
      .replay_from = Lsn{8},
      .extents = {{.id = storage::ExtentId{5}, .runs = {{.id = 6, .index_size = 7}}}}};
  EXPECT_EQ(summary_of(manifest.encode()), "190 bytes, 97cd2b8d");
  const storage::Placement placement{.extent_pages = 2048, .stores = {{store}}, .removed = {NodeId{9}}};
  EXPECT_EQ(summary_of(placement.encode()), "72 bytes, 3f43e68d");
  EXPECT_EQ(hex_of(storage::encode_store_id(NodeId{9})), "90181611010000000900000000000000");
}

TEST(StoredFormats, OfPagesAndRedo) {
  const auto leaf = std::make_unique<page::Page>();
  page::PageEditor editor(*leaf);
  ASSERT_TRUE(editor.reset(PageId{7}, {.root = RootId{3}}) && editor.insert(0, {"key", "value"}));
  editor.set_lsn(Lsn{100});
  leaf->seal();
  EXPECT_EQ(summary_of(leaf->bytes()), "16384 bytes, df651415");

  page::GroupBuilder group;
  group.begin_change(*leaf);
  group.insert("a", "b");
  group.update("key", "value", "valid");
  group.erase("y", "z");
  group.begin_format(PageId{8}, {.root = RootId{3}});
  group.add_entry({"c", "d"});
  group.free(PageId{9});
  EXPECT_EQ(summary_of(group.finish()), "94 bytes, e7b53481");
}

TEST(StoredFormats, OfTheCatalog) {
  EXPECT_EQ(hex_of(sql::encode_counter({.value = 5})), "05050000000000000000");
  const sql::Role role{
      .name = "a", .can_log_in = true, .lockouts = 2, .password = "b", .memberships = {{"c", "d"}}};
  EXPECT_EQ(summary_of(role.encode()), "47 bytes, 70418eac");
  const sql::Head head{.counter = {1, 2}, .digests = {{sql::BucketId{3}, {}}}};
  EXPECT_EQ(summary_of(head.sign(std::nullopt)), "93 bytes, e7b72882");
  EXPECT_EQ(summary_of(sql::FeedRecord().encode()), "68 bytes, 1fd1cf5c");
}

TEST(StoredFormats, OfSectorsRunsAndTheListOfTrees) {
  std::string sector(log::sector_bytes, '\0');
  const auto fill = [](Lsn, std::span<char> out) { std::ranges::fill(out, 'x'); };
  log::Sector(sector.data(), ClusterId{42}, 0)
      .store({Lsn{8}, Lsn{24}, 3, Lsn{8}}, fill, [](const auto& held) { return held.end; });
  EXPECT_EQ(summary_of(sector), "512 bytes, bee996ed");
  EXPECT_EQ(hex_of(storage::Run::encode_index({{1, 1, 2, 3}}, {{Lsn{4}, 3}})),
            "08000000010000800200030004000000000000000c00");
  EXPECT_EQ(hex_of(bytes_of(storage::Run::checksum(1, 2, "frame"))), "af7b1da3");
  EXPECT_EQ(hex_of(txn::overlay_key(TreeId{1}, RootId{2})), "000000000000000102000000");
  const auto [key, value] = *txn::entries_of_note(txn::Note::rows_compared, txn::indexes_current).begin();
  EXPECT_EQ(hex_of(key + value), "00000000000000006632");
}

TEST(StoredFormats, OfBackupsAndTheArchive) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Disk& disk = simulation.environment().disk();
    ASSERT_OK(disk.create_directories("/backup"));
    backup::DirectoryStore blobs(disk);
    const backup::BackupPlan plan{.id = backup::BackupId{1}, .cluster = ClusterId{42}, .began_at = Lsn{8}};
    const backup::PieceName piece{storage::ExtentId{0}, Lsn{16}};
    backup::PieceWriter writer = must(backup::PieceWriter::create(blobs, "/backup", plan, piece, {}));
    ASSERT_OK(writer.add_unchanged(PageId{7}, Lsn{12}));
    ASSERT_OK(writer.finish());
    // Such a file ends with its own checksum, which would cancel that of the summary.
    const auto summary_of_file = [&](const std::string& name) {
      const std::string file = must(disk.read_file("/backup/" + name));
      return name + ": " + summary_of(Bytes(file).substr(0, file.size() - sizeof(uint32_t)));
    };
    EXPECT_EQ(summary_of_file(piece.to_string()),
              "pages-0000000000000000-0000000000000010: 4092 bytes, 400f2649");
    const backup::SegmentName segment{Lsn{8}, Lsn{24}};
    ASSERT_OK(backup::write_segment(blobs, "/backup", plan.id, segment,
                                    backup::ExcerptsByShard(storage::shard_count, "redo"), {}));
    EXPECT_EQ(summary_of_file(segment.to_string()),
              "redo-0000000000000008-0000000000000018: 4092 bytes, d39fa6c8");
    const backup::BackupLabel label{
        .plan = plan, .position = Lsn{24}, .pieces = {piece}, .segments = {segment}, .keepers = {{"a", 1}}};
    EXPECT_EQ(summary_of(encode_fields(label)), "187 bytes, 334b5c9d");

    storage::BackupList(disk, "/backup").add("record", Lsn{24}, /*is_owed=*/true);
    EXPECT_EQ(hex_of(must(disk.read_file("/backup/backup-records"))),
              "4fba42b001000000060000007265636f726418000000000000000100000000");

    const backup::ArchiveFileName object{
        .start = Lsn{8}, .attempt = 1, .timeline = {.id = log::TimelineId{2}}, .log_bytes = 3};
    EXPECT_EQ(object.to_string(),
              "0000000000000008.1-0000000000000000-0000000000000000-0000000000000002-0.v4-3");
    // A tick and a trailer. Another zstd may compress them otherwise, so this pins only what is read.
    const std::string chunks = absl::HexStringToBytes(
        "285949d62a00000000000000080000000000000000000000000000003c00000029000000000000001b00000000000000"
        "05000000001b0302000001000013000000000200003050309828b52ffd6000014d00001000000100fb2ac002f6f70152"
        "2a00000000000000ffffffffffffffff000000000000000000000000");
    const backup::ArchiveExcerpt excerpt = must(backup::ArchiveExcerpt::of(chunks, {ClusterId{42}, Lsn{8}}));
    EXPECT_EQ(excerpt.end, Lsn{35});
    EXPECT_EQ(excerpt.stop, backup::ArchiveExcerpt::Stop::end_of_file);
    EXPECT_EQ(excerpt.agreed_time, page::ClusterTime::of(io::Duration(1000), io::WallTime()));
  });
}

// io/master_key_test.cc and io/encrypted_file_test.cc pin the wrapped keys and the ciphers.
TEST(StoredFormats, OfOrdersRostersStopsKeptPagesAndRoles) {
  // JSON may gain fields, so these two pin only what is read.
  const OrdersRow row =
      must(parse_json<OrdersRow>(R"({"cluster": "000000000000002a", "version": 2, "orders": [
      {"id": 1, "kind": "replace-storage", "state": "aborting", "node": {"name": "a", "address": "b:2", "keeps_log": true},
       "successor": {"name": "c"}}]})",
                                 "orders"));
  EXPECT_EQ(std::tie(row.cluster, row.version), std::tuple(ClusterId{42}, OrdersRow::present_version));
  EXPECT_EQ(row.orders.at(0).command(), "replace-storage a --with c");
  EXPECT_EQ(row.orders.at(0).state, OrderState::aborting);
  EXPECT_TRUE(row.orders.at(0).node.is_same_as({"a", {"b", 2}, true}));
  const Roster roster{.records = {{"a", {.name = "a", .kind = NodeKind::memory, .address = {"b", 2}}}},
                      .intents = {{"a", Intent::remove}},
                      .cluster = ClusterId{42},
                      .seeds = {{"c", 3}},
                      .forgotten = {{"d", 4}}};
  EXPECT_EQ(must(parse_json<Roster>(R"({"records": {"a": {"name": "a", "kind": "memory", "address": "b:2"}},
      "intents": {"a": "remove"}, "cluster": "000000000000002a", "seeds": ["c:3"], "forgotten": {"d": 4}})",
                                    "roster")),
            roster);
  EXPECT_EQ(hex_of(encode_fields(sql::Stop{true, {"a"}, {{1, 2}}})),
            "010100000001000000610100000001000000000000000200000000000000");
  const memory::SegmentLayout kept(1000);
  EXPECT_EQ(fmt::format("{:x} {} {} {} {}", memory::SegmentHeader::current_version, kept.slots_offset,
                        kept.tables_offset, kept.dictionaries_offset, kept.bytes),
            "53504c574d450001 65536 17025536 17097536 17163072");
  EXPECT_EQ(summary_of(io::Keyring::derive("sixteen or more characters", io::Principal::memory).to_text()),
            "654 bytes, 807f0205");
}

TEST(StoredFormats, OfANodesRecord) {
  const VersionRecord record{.cluster = ClusterId{42}, .current = {"id", "0.5.0", first_cluster_version}};
  const std::string text =
      R"({"cluster": "000000000000002a", "current": {"id": "id", "release": "0.5.0", "version": 7},
                               "news": {"verdict": "confirmed"}, "of a later release": 1})";
  EXPECT_EQ(*parse_json<VersionRecord>(text, "record"), record);
}

}  // namespace
}  // namespace spillway::cluster
