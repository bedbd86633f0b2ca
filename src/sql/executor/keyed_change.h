// KeyedChange describes an UPDATE or DELETE that reads and writes nothing but one row, which it names by its
// primary key. It is immutable, and belongs to its plan.
//   KC1. It `only adds` if it can fail for nothing but an overflow or a NULL, once it has passed a trial on any
//        version of the row with the same other columns. Its effect then depends only on its parameters.
#pragma once

#include <optional>
#include <string>

#include "sql/catalog/table.h"

namespace spillway::sql {

class Execution;

class KeyedChange {
 public:
  virtual ~KeyedChange() = default;

  virtual const Table& table() const = 0;
  virtual bool only_adds() const = 0;
  // False if no row can have it.
  virtual bool make_key(Execution& execution, std::string& key) const = 0;

  // ---- For one that only adds. A column's room is half of its range on either side of zero.

  // How much of the room it would take. Nothing if it would fail, or give NULL.
  virtual std::optional<double> share_of_room(Execution& execution) const = 0;
  // Locks the row in mode `add`, and reads it into the frame. False if there is none.
  virtual bool lock_to_add(Execution& execution, Bytes key) const = 0;
  // Whether that row has all the room left, and passes the trial.
  virtual bool passes_trial(Execution& execution) const = 0;
  enum class Lock : uint8_t { beside_adders, after_adders };
  virtual void apply(Execution& execution, Bytes key, Lock lock) const = 0;
};

}  // namespace spillway::sql
