// Which commands and operators can be an OperationList, and of which operations.
#include "sql/executor/operation_list.h"
#include "sql/executor/plan.h"
#include "sql/executor/query.h"
#include "sql/executor/writes/insert.h"

namespace spillway::sql {
namespace {

void flatten_returning(const Returning& returning, OperationList& list) {
  if (returning.outputs.empty()) return;
  list.add(operation::Compute{returning.outputs});
  list.add(operation::Emit{returning.outputs.front().slot, returning.outputs.size()});
}

Operation flatten_change(const RowChange& change, const TableWriter& writer) {
  std::vector<uint16_t> columns;
  for (const Assignment& assignment : change.assignments)
    columns.push_back(static_cast<uint16_t>(assignment.slot - change.new_row));
  std::optional<RowPatch> patch = writer.patch_for(columns);
  if (!patch) return operation::Update{&writer, &change};
  return operation::Patch{&writer, &change, *std::move(patch)};
}

}  // namespace

std::unique_ptr<const OperationList> OperationList::of(const Plan& plan) {
  OperationList list;
  if (plan.calls_functions || !plan.partition_maps.empty() || !plan.command->flatten(list)) return nullptr;
  return std::make_unique<const OperationList>(std::move(list));
}

bool Scan::flatten(OperationList& list) const {
  if (!has_whole_unique_key() || !search.any_of.empty() ||
      std::ranges::any_of(search.equal, &KeyPart::is_list))
    return false;
  list.add(operation::MakeKey{search.equal});
  list.add(operation::Read{this});
  if (filter != nullptr) list.add(operation::Filter{filter});
  return true;
}

bool LockRows::flatten(OperationList& list) const {
  if (locks.size() != 1 || !input->flatten(list)) return false;
  list.add(operation::LockRead{&locks.front(), &recheck, outputs});
  return true;
}

bool Query::flatten(OperationList& list) const {
  if (!root_->flatten(list)) return false;
  list.add(operation::Emit{first_, columns()->size()});
  list.set_verb(completion(0).verb);
  return true;
}

bool Modification::flatten(OperationList& list) const {
  const bool is_by_key = !parts_.primary_key.empty();
  if (is_by_key) {
    list.add(operation::MakeKey{parts_.primary_key});
    list.add(operation::Lock{&parts_.lock});
  } else {
    // After a Read of an index alone, the list would have the entry's key in place of the row's.
    const auto* const scan = dynamic_cast<const Scan*>(parts_.scan.get());
    if (scan == nullptr || scan->entry_reader || !scan->flatten(list)) return false;
    list.add(operation::LockRead{&parts_.lock, &parts_.recheck});
  }
  list.add(parts_.change ? flatten_change(*parts_.change, parts_.writer)
                         : operation::Erase{&parts_.writer, parts_.lock.slots().first});
  flatten_returning(parts_.returning, list);
  if (is_by_key && parts_.is_decided_by_row) list.add(operation::Excuse{this});
  list.set_verb(parts_.change ? "UPDATE" : "DELETE");
  return true;
}

bool Insertion::flatten(OperationList& list) const {
  if (parts_.query || parts_.rows.size() != 1 || parts_.xmax ||
      (parts_.on_conflict && parts_.on_conflict->update) ||
      expected_entries() == EntryQueue::Expected::several)
    return false;
  list.add(operation::Compute{parts_.rows.front()});
  if (parts_.on_conflict) {
    list.add(operation::InsertUnlessTaken{&parts_.writer, parts_.row, parts_.on_conflict->arbiters});
  } else {
    list.add(operation::Insert{&parts_.writer, parts_.row});
  }
  flatten_returning(parts_.returning, list);
  list.set_verb("INSERT 0");
  return true;
}

}  // namespace spillway::sql
