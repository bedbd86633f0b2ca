// The operations of an OperationList. They point into their plan, and pass the row on through the frame. The
// row's key stays in RowBuffers::locked_key.
#pragma once

#include <span>
#include <variant>

#include "sql/executor/operator.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {

class Modification;
class Recheck;
class RowLock;
class TableWriter;
struct KeyPart;
struct RowChange;
struct Scan;

namespace operation {

// ---- These end the list if there is no row that suits them.

struct MakeKey {
  std::span<const KeyPart> parts;
};
// Through the statement's view. A key of a secondary index is then replaced by that of its row.
struct Read {
  const Scan* scan;
};
struct Filter {
  const Expression* condition;
};
// The row's latest version, without a Read before it.
struct Lock {
  const RowLock* lock;
};
// The row that was read. If it has changed since, it is judged again.
struct LockRead {
  const RowLock* lock;
  const Recheck* recheck;
  std::span<const Assignment> outputs = {};
};
struct InsertUnlessTaken {
  const TableWriter* writer;
  Slot row;
  std::span<const Index* const> arbiters;
};

// ---- These always go on.

struct Compute {
  std::span<const Assignment> assignments;
};
struct Insert {
  const TableWriter* writer;
  Slot row;
};
struct Update {
  const TableWriter* writer;
  const RowChange* change;
};
// An Update that overwrites a few bytes of the stored row, and changes no index.
struct Patch {
  const TableWriter* writer;
  const RowChange* change;
  RowPatch patch;
};
struct Erase {
  const TableWriter* writer;
  Slot row;
};
// See Modification::excuse().
struct Excuse {
  const Modification* update;
};
struct Emit {
  Slot first;
  size_t columns;
};

}  // namespace operation

using Operation =
    std::variant<operation::MakeKey, operation::Read, operation::Filter, operation::Lock, operation::LockRead,
                 operation::InsertUnlessTaken, operation::Compute, operation::Insert, operation::Update,
                 operation::Patch, operation::Erase, operation::Excuse, operation::Emit>;

}  // namespace spillway::sql
