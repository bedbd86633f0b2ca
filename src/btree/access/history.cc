#include "btree/access/history.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/check.h"
#include "io/tasks/task.h"
#include "log/groups.h"

namespace spillway::btree {
namespace {

using Buffer = absl::InlinedVector<char, 512>;

constexpr size_t usual_record_bytes = 160;
constexpr size_t records_between_yields = 256;
constexpr size_t scanned_bytes_per_read = 64 * KiB;

// The log is known to reach `known_end`. If that is far enough, a small record takes one read.
Result<page::Record> read_record(History& history, Lsn lsn, Lsn known_end, Buffer& buffer) {
  constexpr size_t header_bytes = sizeof(page::RecordHeader);
  const size_t first_bytes = std::clamp<size_t>(known_end - lsn, header_bytes, usual_record_bytes);
  RETURN_IF_ERROR(history.read(lsn, {buffer.data(), first_bytes}));
  const auto header = load<page::RecordHeader>(buffer.data());
  if (const size_t size = header_bytes + header.payload_size; size > first_bytes) {
    if (buffer.size() < size) buffer.resize(size);
    RETURN_IF_ERROR(history.read(lsn + first_bytes, {buffer.data() + first_bytes, size - first_bytes}));
  }
  return page::Record{header.page, lsn,         header.previous,
                      header.root, header.kind, {buffer.data() + header_bytes, header.payload_size}};
}

// One chain of records that is still to be followed, and the keys that it is followed for.
struct Branch {
  Lsn head;
  std::string lower;
  std::string upper;
};

void add_branch(Lsn head, page::KeySpan keys, std::vector<Branch>& branches) {
  if (!keys.is_empty()) branches.push_back({head, std::string(keys.lower), std::string(keys.upper)});
}

// Follows one chain until it is older than `position`, or forks at a merge.
Status follow_chain(History& history, Lsn position, Lsn lsn, page::KeySpan keys,
                    absl::FunctionRef<void(const page::Edit&)> visit, std::vector<Branch>& branches) {
  Buffer buffer(usual_record_bytes);
  const Lsn head = lsn;
  for (size_t records = 1; lsn > position; ++records) {
    // Behind a hot leaf, an old snapshot finds millions of records.
    if (records % records_between_yields == 0) io::yield();
    ASSIGN_OR_RETURN(const page::Record record, read_record(history, lsn, head, buffer));
    Decoder payload(record.payload);
    lsn = record.previous;
    if (record.kind == page::RecordKind::change) {
      while (const std::optional<page::Edit> edit = page::read_edit(payload)) {
        if (keys.contains(edit->key)) visit(*edit);
      }
    } else if (record.kind == page::RecordKind::format) {
      const page::Ancestry ancestry = page::read_ancestry(payload);
      if (ancestry.boundary.empty()) {
        lsn = ancestry.above;
      } else {
        add_branch(ancestry.below, keys.intersection({.upper = ancestry.boundary}), branches);
        add_branch(ancestry.above, keys.intersection({.lower = ancestry.boundary}), branches);
      }
    }
    if (!payload.ok() || lsn >= record.lsn)
      return error(Code::corrupt, "the history is damaged at {}", record.lsn);
  }
  return {};
}

}  // namespace

Status TailHistory::read(Lsn from, std::span<char> out) {
  if (tail_.read(from, out)) return {};
  return error(Code::snapshot_too_old, "the log at {} is no longer in memory", from);
}

Status for_each_edit_since(History& history, Lsn position, Lsn version, const page::KeySpan& keys,
                           absl::FunctionRef<void(const page::Edit&)> visit, Order order) {
  std::vector<Branch> branches;
  const auto follow = [&](Lsn head, page::KeySpan span) {
    const auto older_branches = std::ssize(branches);
    Status status = follow_chain(history, position, head, span, visit, branches);
    if (order == Order::ascending) std::reverse(branches.begin() + older_branches, branches.end());
    return status;
  };
  RETURN_IF_ERROR(follow(version, keys));
  for (size_t count = 1; !branches.empty(); ++count) {
    if (count % records_between_yields == 0) io::yield();
    const Branch branch = std::move(branches.back());
    branches.pop_back();
    const page::KeySpan span{branch.lower, branch.upper};
    if (!span.intersection(keys).is_empty()) RETURN_IF_ERROR(follow(branch.head, span));
  }
  return {};
}

void undo(const page::Edit& edit, bool& exists, std::string& value) {
  CHECK(exists == (edit.kind != page::EditKind::erase));
  if (!exists) value.clear();
  CHECK(edit.offset + edit.after.size() <= value.size());
  value.replace(edit.offset, edit.after.size(), edit.before);
  exists = edit.kind != page::EditKind::insert;
}

Status for_each_changed_key(History& history, Lsn from, Lsn to,
                            absl::FunctionRef<Status(RootId, Bytes)> visit) {
  const auto read = [&history](Lsn at, std::span<char> out) { return history.read(at, out); };
  std::string groups;
  for (; from < to; from += groups.size()) {
    RETURN_IF_ERROR(log::read_whole_groups(read, from, to, scanned_bytes_per_read, groups));
    page::RecordReader reader(groups, from);
    while (const std::optional<page::Record> record = reader.next()) {
      if (record->kind != page::RecordKind::change || record->root == no_root) continue;
      Decoder payload(record->payload);
      while (const std::optional<page::Edit> edit = page::read_edit(payload)) {
        RETURN_IF_ERROR(visit(record->root, edit->key));
      }
    }
    RETURN_IF_ERROR(reader.status());
  }
  return {};
}

}  // namespace spillway::btree
