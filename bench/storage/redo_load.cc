#include "storage/redo_load.h"

#include <algorithm>
#include <array>

#include "storage/row_filler.h"

namespace spillway::bench {
namespace {

// They fill a page to 98%, which leaves the least disk space for redo.
constexpr uint64_t rows_per_page = 100;
constexpr size_t value_bytes = 144;

uint64_t key_of(uint64_t row) { return big_endian(row); }

// The rows of a page change in turn.
uint64_t balance_of(PageId page, uint64_t row, uint64_t changes) {
  const uint64_t changes_of_row = (changes + rows_per_page - 1 - row) / rows_per_page;
  return io::Random((raw(page) * rows_per_page + row) << 24 | changes_of_row).next();
}

}  // namespace

bool RedoLoad::Expectation::is_met_by(const page::Page& actual) const {
  for (uint64_t row = 0; row < actual.size(); ++row) {
    if (!actual.value(row).starts_with(bytes_of(balance_of(page, row, changes)))) return false;
  }
  return actual.size() == rows_per_page;
}

RedoLoad::RedoLoad(log::Tail& tail, uint64_t pages, uint64_t hot_pages)
    : tail_(tail), hot_pages_(hot_pages), before_(value_bytes, 'x'), after_(before_) {
  for (uint64_t page = 0; page < pages; ++page) pages_.push_back({.page = PageId{page}});
}

Status RedoLoad::format_all_pages() {
  std::string value(value_bytes, 'x');
  for (const Expectation& expected : pages_) {
    group_.begin_format(expected.page, {});
    for (uint64_t row = 0; row < rows_per_page; ++row) {
      write_row(row, balance_of(expected.page, row, 0), value);
      group_.add_entry({bytes_of(key_of(row)), value});
    }
    RETURN_IF_ERROR(append());
  }
  return tail_.wait_durable(tail_.end(), io::after(std::chrono::seconds(30)));
}

Status RedoLoad::append_group() {
  // Each record draws from a range of its own, because a group may not change a page twice.
  const uint64_t range = pages_.size() / records_per_group;
  for (size_t record = 0; record < records_per_group; ++record) {
    const uint64_t spread = record == 0 && hot_pages_ > 0 ? std::min(hot_pages_, range) : range;
    Expectation& page = pages_[record * range + random_.below(spread)];
    const uint64_t row = page.changes % rows_per_page;
    group_.begin_change(page.page, page.version, RootId{});
    write_row(row, balance_of(page.page, row, page.changes), before_);
    after_ = before_;
    store(after_.data(), balance_of(page.page, row, page.changes + 1));
    group_.update(bytes_of(key_of(row)), before_, after_);
    ++page.changes;
  }
  return append();
}

RedoLoad::Expectation RedoLoad::pick_durable_page() {
  while (true) {
    const Expectation& page = pages_[hot_pages_ + random_.below(pages_.size() - hot_pages_)];
    if (page.version < tail_.durable()) return page;
  }
}

Status RedoLoad::append() {
  const Bytes group = group_.finish();
  ASSIGN_OR_RETURN(auto reservation, tail_.reserve(group.size(), io::after(std::chrono::seconds(30))));
  page::RecordReader records(group, tail_.append(reservation, group));
  while (const std::optional<page::Record> record = records.next()) {
    pages_[raw(record->page)].version = record->lsn;
  }
  group_.clear();
  return {};
}

}  // namespace spillway::bench
