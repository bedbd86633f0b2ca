// What a page store or a restore reads from disk: whatever is accepted must be safe to use, and must
// survive being written again. The first byte chooses the file. Checksums are repaired.
#include "backup/format/archive_format.h"
#include "backup/format/fields.h"
#include "backup/format/piece.h"
#include "base/checksum.h"
#include "fuzz.h"
#include "io/sim/simulation.h"
#include "storage/extents/extent_view.h"
#include "storage/files/manifest.h"

namespace spillway {
namespace {

using namespace backup;
using namespace storage;

constexpr Layout layout = Layout::tiny();

void read_manifest(Bytes bytes) {
  const Result<Manifest> manifest = Manifest::decode(bytes);
  if (!manifest.ok()) return;
  CHECK_OK(Manifest::decode(manifest->encode()).status());
  if (manifest->placement) manifest->placement->shards_of(manifest->owner);
}

std::string framed(Bytes body, uint32_t version) {
  std::string file;
  Encoder(file).put_raw("SPILLBAK").put(version).put_raw(body).put(uint64_t{body.size()});
  Encoder(file).put(crc32c(file));
  return file;
}

void read_backup_file(Bytes body) {
  for (const uint32_t earlier : {2U, 4U}) BackupLabel::decode(framed(body, earlier)).status().ignore();
  const std::string file = framed(body, 5);
  if (const Result<BackupLabel> label = BackupLabel::decode(file); label.ok())
    CHECK(encode_fields(*label) == body);
  BackupPlan::decode(file).status().ignore();
  std::string piece(file);
  Piece::decode(piece, {.layout = layout}, {}, {}).status().ignore();
}

void read_archive(Bytes bytes) {
  Decoder in(bytes);
  while (ArchiveChunk::read(ClusterId{}, in)) {
  }
  std::string file;
  ArchiveChunk{.groups = bytes}.write(ClusterId{}, file);
  ArchiveExcerpt::of(file, {.layout = layout, .wanted = ShardSet::all()}).status().ignore();
}

// The input is the index, and then the frames that begin at slots 0, 1 and so on, each after its size.
void read_run(Bytes input, io::Machine& machine) {
  constexpr uint64_t run_id = 1;
  Decoder in(input);
  const Bytes index = in.get_raw(in.get<uint8_t>());
  std::string content;
  for (Slot slot = 0; !in.at_end() && content.size() < layout.block_bytes / 2; ++slot) {
    const Bytes body = in.get_raw(in.get<uint8_t>());
    Encoder(content).put(Run::checksum(run_id, slot, body)).put_raw(body);
  }
  const auto index_offset = static_cast<uint32_t>(content.size());
  Encoder(content).put(Run::checksum(run_id, Run::index_slot, index)).put_raw(index);

  CHECK_OK(machine.disk().create_directories("/pages"));
  const std::unique_ptr<BlockFile> file = *BlockFile::open(machine, "/pages", layout.block_bytes);
  BlockFile::Lease lease(*file);
  io::AlignedBuffer buffer(content.size());
  copy_bytes(buffer.data(), content);
  CHECK_OK(file->write(*lease.extend(content.size()), buffer.bytes()));

  const RunDescriptor descriptor{
      run_id, {}, index_offset, static_cast<uint32_t>(content.size() - index_offset)};
  const auto run = std::make_shared<Run>(descriptor, std::move(lease));
  Sectors sectors = run->index_sectors();
  CHECK_OK(file->read(std::array{sectors.request()}));
  if (!run->load_index(sectors, layout).ok()) return;
  const ExtentView view{.runs = {run, run}};
  ExtentScanner scanner(*file, layout, view, 1);
  const auto page = std::make_unique<page::Page>();
  for (Slot slot = 0; slot < layout.extent_pages; ++slot) {
    scanner.merge(slot).status().ignore();
    PageHistory history;
    view.collect_buffered(slot, history);
    if (view.collect_stored(*file, slot, view.runs.size(), history).ok()) {
      history.build(max_lsn, *page).ignore();
    }
  }
}

void read_redo_fragment(Bytes body) {
  PageHistory history;
  history.start(PageId{0});
  history.add_older({FragmentKind::formatted_redo, body});
  const auto page = std::make_unique<page::Page>();
  std::string image;
  if (history.condense(*page, image).ok()) CHECK_OK(page->read_image(image));
}

}  // namespace

void fuzz(Bytes input) {
  Decoder in(input);
  switch (in.get<uint8_t>() % 5) {
    case 0:
      return read_manifest(in.rest());
    case 1:
      return read_backup_file(in.rest());
    case 2:
      return read_archive(in.rest());
    case 3:
      return read_redo_fragment(in.rest());
    default:
      io::Simulation simulation(1);
      simulation.run([&] { read_run(in.rest(), simulation.environment()); });
  }
}

}  // namespace spillway
