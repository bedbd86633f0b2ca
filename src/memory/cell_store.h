// CellStore keeps compressed pages in the slots that it is given. As in Linux's zsmalloc, each has a cell of the
// next larger size class, and the cells of a class lie end to end through that class's slots. It is not
// thread-safe.
//   CS1. The cells of a class have no gaps, since its last one fills any that opens. So nothing fragments, and
//        a class wastes less than one slot.
//   CS2. A cell gets its owner after its content, so a kill leaves every cell that has an owner whole, but for
//        one that write() was changing. A page that was being moved may be left in both places.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "memory/segment_layout.h"

namespace spillway::memory {

// The slot in which it begins, times cells_in_a_slot, and its number there.
using Cell = size_t;

class CellStore {
 public:
  static constexpr size_t least_bytes = 2304;
  static constexpr size_t most_bytes = 7 * least_bytes;

  CellStore(PageSlot* slots, SlotOfCells* tables, size_t capacity);

  // Goes on with what an earlier process has left in the first so many slots, as far as `keeps` agrees.
  // It then visits each cell.
  void adopt(size_t slots, absl::FunctionRef<bool(CellOwner)> keeps, absl::FunctionRef<void(Cell)> visit);
  bool uses_slot(size_t slot) const { return slot_count_ > 0 && tables_[slot].rank.cell_bytes != 0; }
  size_t slot_count() const { return slot_count_; }
  double cells_for_a_slot() const;  // On average, at their present sizes. There must be one.

  bool has_room_for(size_t bytes) const;
  void add_slot(size_t slot, size_t bytes);  // After that it has.
  Cell add(CellOwner owner, Bytes content);

  struct Removal {
    std::optional<Cell> moved;  // Its page is now in the cell that was removed (CS1).
    std::optional<size_t> freed_slot;
  };
  Removal remove(Cell cell);

  CellOwner owner_of(Cell cell) const { return owner(cell); }
  // Whether the cell is large enough, and not much larger.
  bool suits(Cell cell, size_t bytes) const;
  void write(Cell cell, Bytes content);
  void read(Cell cell, std::string& out, size_t wanted_bytes = most_bytes) const;
  void preload(Cell cell) const;

 private:
  struct SizeClass {
    size_t cell_bytes = 0;
    std::vector<size_t> slots;
    size_t cells = 0;
  };

  size_t class_for(size_t bytes) const;
  size_t class_of(Cell cell) const { return class_for(tables_[cell / cells_in_a_slot].rank.cell_bytes); }
  static Cell cell_at(const SizeClass& size_class, size_t index);
  CellOwner& owner(Cell cell) const { return tables_[cell / cells_in_a_slot].owners[cell % cells_in_a_slot]; }
  // The second is empty unless the cell goes on in another slot.
  std::array<std::span<char>, 2> parts_of(Cell cell) const;

  PageSlot* const slots_;
  SlotOfCells* const tables_;
  const size_t step_bytes_;
  std::vector<SizeClass> classes_;
  size_t slot_count_ = 0;
  std::string moving_;
};

}  // namespace spillway::memory
