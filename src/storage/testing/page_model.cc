#include "storage/testing/page_model.h"

#include <set>

#include "base/check.h"
#include "page/apply.h"
#include "page/page_editor.h"

namespace spillway::storage {
namespace {

// With these, a page cannot overflow.
constexpr size_t max_rows = 100;
constexpr size_t longest_value = 140;

std::string key_of(size_t row) { return fmt::format("{:04}", row); }

}  // namespace

std::string PageModel::change(PageId id) {
  add_change(id);
  return finish_group();
}

std::string PageModel::format(PageId id, size_t rows) {
  add_format(id, rows);
  return finish_group();
}

std::string PageModel::free(PageId id) {
  group_.free(id);
  std::string group = finish_group();
  pages_.erase(id);
  return group;
}

std::string PageModel::change_that_does_not_apply(PageId id) {
  page::GroupBuilder group;
  group.begin_change(pages_.at(id));
  group.erase("no such row", "");
  const std::string bytes(group.finish());
  page::PageEditor(pages_.at(id)).set_lsn(end_ + sizeof(page::GroupHeader));
  end_ += bytes.size();
  return bytes;
}

std::string PageModel::change_at_random(uint64_t page_count) {
  std::set<PageId> ids{PageId{random_.below(page_count)}, PageId{random_.below(page_count)}};
  if (random_.chance(0.3)) ids.insert(PageId{0});
  for (const PageId id : ids) {
    if (random_.chance(0.01)) {
      add_format(id, random_.below(max_rows));
    } else {
      add_change(id);
    }
  }
  return finish_group();
}

Status PageModel::check_page(page::PageSource& source, PageId id, io::Deadline deadline) const {
  std::string expected;
  pages_.at(id).write_image(expected);
  const Lsn wanted = version(id);
  page::Page page;
  RETURN_IF_ERROR(source.read(id, wanted, page, page::ReadPriority::demand, deadline));
  RETURN_IF_ERROR(page.verify(id, wanted));
  std::string actual;
  page.write_image(actual);
  return actual == expected ? Status() : error(Code::corrupt, "page {} differs from the model", id);
}

Status PageModel::check_all_pages(page::PageSource& source) const {
  const io::Duration patience = std::chrono::seconds(30);
  std::vector<Lsn> versions(raw(pages_.rbegin()->first) + 50);
  RETURN_IF_ERROR(source.read_versions(PageId{0}, end_, versions, io::after(patience)));
  for (PageId id{}; raw(id) < versions.size(); id = id + 1) {
    const Lsn expected = pages_.contains(id) ? version(id) : no_lsn;
    if (versions[raw(id)] != expected) {
      return error(Code::corrupt, "page {} is listed at {}, not {}", id, versions[raw(id)], expected);
    }
    if (expected != no_lsn) RETURN_IF_ERROR(check_page(source, id, io::after(patience)));
  }
  return {};
}

void PageModel::add_format(PageId id, size_t rows) {
  group_.begin_format(id, {});
  for (size_t row = 0; row < std::min(rows, max_rows); ++row) group_.add_entry({key_of(row), random_value()});
}

void PageModel::add_change(PageId id) {
  if (!pages_.contains(id)) return add_format(id, random_.below(max_rows));
  const page::Page& page = pages_.at(id);
  const std::string key = key_of(random_.below(max_rows));
  group_.begin_change(page);
  if (const std::optional<Bytes> value = page.find(key); !value) {
    group_.insert(key, random_value());
  } else if (random_.chance(0.2)) {
    group_.erase(key, *value);
  } else if (key.ends_with('0')) {
    group_.replace(key, *value, random_value());
  } else {
    group_.update(key, *value, random_value());
  }
}

std::string PageModel::finish_group() {
  std::string group(group_.finish());
  group_.clear();
  page::RecordReader records(group, end_);
  while (const std::optional<page::Record> record = records.next()) {
    CHECK_OK(page::apply(*record, pages_[record->page]));
  }
  end_ += group.size();
  return group;
}

std::string PageModel::random_value() {
  std::string value(random_.below(longest_value), static_cast<char>('a' + random_.below(26)));
  if (!has_compressible_values_)
    std::ranges::generate(value, [this] { return static_cast<char>(noise_.next()); });
  return value;
}

}  // namespace spillway::storage
