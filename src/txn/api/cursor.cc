#include "spillway/cursor.h"

#include "base/memory_account.h"
#include "txn/reads/reader.h"
#include "txn/reads/scan.h"

namespace spillway {
namespace {

// Where a cursor stands when it has no rows.
constexpr Cursor::Row no_row;

}  // namespace

void Cursor::Release::operator()(txn::Scan* scan) const {
  const auto refusal = MemoryRefusal::forbidden();
  scan->view().reader().release(scan);
}

Cursor::Cursor(txn::Scan* scan) : scan_(scan), row_(&no_row), batch_end_(&no_row + 1) {}

void Cursor::leave_out(PartSet parts) { scan_->leave_out(parts); }

Bytes Cursor::torn_key() const { return scan_->torn_key(); }

Result<bool> Cursor::next_batch() {
  const auto refusal = MemoryRefusal::forbidden();
  row_ = &no_row;
  batch_end_ = &no_row + 1;
  ASSIGN_OR_RETURN(const std::span<const Row> rows, scan_->next_batch());
  if (rows.empty()) return false;
  row_ = rows.data();
  batch_end_ = row_ + rows.size();
  return true;
}

void View::Release::operator()(txn::ReadView* view) const {
  const auto refusal = MemoryRefusal::forbidden();  // The list of idle views may grow, within a destructor.
  view->reader().release(view);
}

View View::share() const {
  view_->retain();
  return View(view_.get());
}

Result<Snapshot> View::export_snapshot() const {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Reader& reader = view_->reader();
  return reader.context().gate().pass(reader.export_snapshot(*view_));
}

Result<bool> View::get(TreeId tree, Bytes key, std::string& value, PartSet unwanted,
                       const ValueProjection* used) const {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Reader& reader = view_->reader();
  return reader.context().gate().pass(reader.get(*view_, tree, key, value, unwanted, used));
}

Result<Cursor> View::scan(TreeId tree, const KeyRange& range, Direction direction) const {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Reader& reader = view_->reader();
  const Result<txn::Scan*> scan = reader.open_scan(*view_, tree, range, direction);
  if (!scan.ok()) return reader.context().gate().pass(scan.status());
  return Cursor(*scan);
}

Result<bool> View::was_written_since(TreeId tree, Bytes key) const {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Reader& reader = view_->reader();
  return reader.context().gate().pass(reader.was_written_since(*view_, tree, key));
}

bool View::shows(LogPosition commit) const { return raw(commit) <= raw(view_->position()); }

bool View::is_older_than(TreeId tree) const {
  const auto refusal = MemoryRefusal::forbidden();
  const txn::Tree* const found = view_->reader().context().find_tree(tree);
  return found != nullptr && found->creation() > view_->position();
}

Result<bool> View::was_erased_since(TreeId tree, Bytes key) const {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Reader& reader = view_->reader();
  return reader.context().gate().pass(reader.was_erased_since(*view_, tree, key));
}

}  // namespace spillway
