// The note is an array of Refusal, one for each tree that has had one and still exists.
#include "txn/repair/refusals.h"

#include <algorithm>
#include <mutex>

#include "base/codec.h"
#include "btree/access/node.h"
#include "btree/structure/strays.h"
#include "io/crypto.h"
#include "txn/common/stored_format.h"

namespace spillway::txn {
namespace {

constexpr io::Duration patience_with_refusals = std::chrono::seconds(30);

struct Refusal {
  TreeId tree;
  // Fingerprints of the losses. A repair that discards the doubtful rows does not see which are unreadable.
  uint64_t if_kept;
  uint64_t if_discarded;
};
static_assert(sizeof(Refusal) == 24);

constexpr size_t most_refusals = page::max_entry_bytes / sizeof(Refusal) - 1;

uint64_t fingerprint_of(const Salvage& losses, bool keeps_doubtful_rows) {
  std::string text;
  for (const auto& [begin, end] : losses.doubtful_ranges)
    text += fmt::format("{}-{},", to_hex(begin), end ? to_hex(*end) : "last");
  for (const std::string& key : losses.unreadable_rows) {
    const auto holds_it = [&key](const Salvage::Range& range) {
      return range.begin <= key && (!range.end || key < *range.end);
    };
    if (keeps_doubtful_rows || std::ranges::none_of(losses.doubtful_ranges, holds_it))
      text += to_hex(key) + ",";
  }
  return load<uint64_t>(io::sha256(text).data());
}

Result<std::vector<Refusal>> read_refusals(Engine& engine, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::string note, engine.catalog().read_note(Note::refusals, deadline));
  std::vector<Refusal> refusals;
  for (size_t at = 0; at + sizeof(Refusal) <= note.size(); at += sizeof(Refusal))
    refusals.push_back(load<Refusal>(note.data() + at));
  return refusals;
}

bool all_lie_within(page::KeySpan fences, const Salvage& losses) {
  const auto holds_part_of_row = [fences](const std::string& key) {
    ChunkKeys chunks(key);
    const std::string first_chunk(chunks.key(0));
    std::string buffer;
    return fences.contains(make_row_key(key, buffer)) ||
           !fences.intersection({first_chunk, chunks.end()}).is_empty();
  };
  const auto holds_range = [&](const Salvage::Range& range) {
    if (range.end == range.begin + '\0') return holds_part_of_row(range.begin);
    std::string lower;
    std::string upper;
    const page::KeySpan rows = make_row_span({range.begin, range.end}, lower, upper);
    return rows.intersection(fences) == rows;
  };
  return std::ranges::all_of(losses.doubtful_ranges, holds_range) &&
         std::ranges::all_of(losses.unreadable_rows, holds_part_of_row);
}

Result<bool> are_all_of_page(Engine& engine, TreeId tree, const Salvage& losses, PageId id,
                             io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::vector<RecordedDoubt> doubts, engine.doubts().list(deadline));
  for (const RecordedDoubt& doubt : doubts) {
    if (doubt.tree == tree && doubt.page == id && all_lie_within(doubt.keys.span(), losses)) return true;
  }
  const auto page = std::make_unique<page::Page>();
  if (const Status read = btree::read_best_copy(engine.forest().workshop(), id, *page, deadline); !read.ok())
    return read.is(Code::not_found) ? Result<bool>(false) : read;
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> entries,
                   read_entries(engine.forest(), {base_key(tree), end_of_entries(tree)}, max_lsn, deadline));
  // A page that has missed its format has neither a name nor fences. Only a root's keys are known then.
  const auto has_it = [&](const CatalogEntry& entry) {
    return entry.name().is_borne_by(*page) || btree::page_of(entry.root) == id;
  };
  return std::ranges::any_of(entries, has_it) && all_lie_within(page->fences(), losses);
}

}  // namespace

Status Refusals::record(Engine& engine, TreeId tree, const Salvage& losses) {
  const std::lock_guard guard(recording_);
  const io::Deadline deadline = io::after(patience_with_refusals);
  ASSIGN_OR_RETURN(std::vector<Refusal> refusals, read_refusals(engine, deadline));
  std::erase_if(refusals, [&](const Refusal& earlier) {
    return earlier.tree == tree || engine.catalog().find(earlier.tree) == nullptr;
  });
  if (refusals.size() >= most_refusals)
    return error(Code::unavailable, "{} tables wait for consent; repair one of those first", refusals.size());
  refusals.push_back({tree, fingerprint_of(losses, true), fingerprint_of(losses, false)});
  std::string note;
  for (const Refusal& each : refusals) note += bytes_of(each);
  RETURN_IF_ERROR(engine.catalog().write_note(Note::refusals, note, deadline));
  return engine.tail().wait_durable(engine.tail().end(), deadline);  // RF1.
}

Result<bool> Refusals::is_covered_by_consent(Engine& engine, TreeId tree, const Salvage& losses,
                                             std::optional<PageId> named_page) {
  const io::Deadline deadline = io::after(patience_with_refusals);
  ASSIGN_OR_RETURN(const std::vector<Refusal> refusals, read_refusals(engine, deadline));
  if (const auto last = std::ranges::find(refusals, tree, &Refusal::tree); last != refusals.end()) {
    return fingerprint_of(losses, losses.keeps_doubtful_rows) ==
           (losses.keeps_doubtful_rows ? last->if_kept : last->if_discarded);
  }
  if (!named_page) return true;  // RF2.
  return are_all_of_page(engine, tree, losses, *named_page, deadline);
}

}  // namespace spillway::txn
