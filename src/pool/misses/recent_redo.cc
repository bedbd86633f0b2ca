#include "pool/misses/recent_redo.h"

#include <array>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_account.h"
#include "page/apply.h"

namespace spillway::pool {
namespace {

std::optional<page::RecordHeader> record_header_at(const log::TailView& tail, Lsn lsn) {
  std::array<char, page::RecordHeader::most_bytes> bytes;
  if (!tail.read(lsn, {bytes.data(), page::RecordHeader::least_bytes})) return std::nullopt;
  const size_t size = page::size_of_header({bytes.data(), page::RecordHeader::least_bytes});
  if (!tail.read(lsn, {bytes.data(), size})) return std::nullopt;
  const std::optional<page::RecordHeader> header = page::read_record_header({bytes.data(), size}, lsn);
  return header && header->previous < lsn ? header : std::nullopt;
}

bool apply_records(const log::TailView& tail, Lsn after, Lsn version, page::Page& copy) {
  const ChargedTo nobody(nullptr);
  std::vector<std::pair<Lsn, std::string>> records;
  for (Lsn lsn = version; lsn > after;) {
    const std::optional<page::RecordHeader> header = record_header_at(tail, lsn);
    if (!header) return false;
    std::string bytes(header->size + header->payload_size, '\0');
    if (!tail.read(lsn, bytes)) return false;
    records.emplace_back(std::exchange(lsn, header->previous), std::move(bytes));
  }
  for (const auto& [at, bytes] : records | std::views::reverse) {
    Decoder in(bytes);
    const std::optional<page::Record> record = page::read_record(in, at);
    if (!record || !page::apply_to_cache(*record, copy).ok()) return false;
  }
  return copy.lsn() == version;
}

}  // namespace

std::optional<Lsn> version_before_edits(const log::TailView& tail, Lsn version, Lsn position) {
  while (version >= position) {
    const std::optional<page::RecordHeader> header = record_header_at(tail, version);
    if (!header || !page::holds_edits(header->kind)) return std::nullopt;
    version = header->previous;
  }
  return version;
}

bool roll_forward(const log::TailView& tail, page::Page& copy, Lsn version) {
  return apply_records(tail, copy.lsn(), version, copy);
}

bool rebuild(const log::TailView& tail, PageId id, Lsn version, size_t most_records, page::Page& out) {
  for (Lsn lsn = version; most_records > 0; --most_records) {
    const std::optional<page::RecordHeader> header = record_header_at(tail, lsn);
    if (!header) break;
    lsn = header->previous;
    if (!page::replaces_page(header->kind)) continue;
    out.make_blank(id);
    return apply_records(tail, lsn, version, out);
  }
  return false;
}

}  // namespace spillway::pool
