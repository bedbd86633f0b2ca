#include "memory/cell_store.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/preload.h"

namespace spillway::memory {
namespace {

constexpr size_t slot_bytes = sizeof(PageSlot);
static_assert(CellStore::least_bytes * cells_in_a_slot >= slot_bytes && CellStore::most_bytes <= slot_bytes);

// In a smaller node, 55 slots that are partly empty would cost more than rounding up does.
constexpr size_t least_slots_for_fine_classes = 1024;
constexpr size_t fine_step_bytes = 256;

// CS2. Whatever this thread has stored when it is killed stays, so only the compiler could reorder or split it.
template <typename Word>
void publish(Word& place, Word value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(place).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

size_t first_cell_in(size_t ordinal, size_t cell_bytes) {
  return (ordinal * slot_bytes + cell_bytes - 1) / cell_bytes;
}

}  // namespace

CellStore::CellStore(PageSlot* slots, SlotOfCells* tables, size_t capacity)
    : slots_(slots),
      tables_(tables),
      step_bytes_(capacity >= least_slots_for_fine_classes ? fine_step_bytes : least_bytes) {
  for (size_t bytes = least_bytes; bytes <= most_bytes; bytes += step_bytes_) classes_.push_back({bytes});
}

void CellStore::adopt(size_t slots, absl::FunctionRef<bool(CellOwner)> keeps,
                      absl::FunctionRef<void(Cell)> visit) {
  std::vector<std::pair<uint32_t, size_t>> by_ordinal;
  for (size_t slot = 0; slot < slots; ++slot) {
    if (tables_[slot].rank.cell_bytes != 0) by_ordinal.emplace_back(tables_[slot].rank.ordinal, slot);
  }
  std::ranges::sort(by_ordinal);
  for (const auto& [ordinal, slot] : by_ordinal) {
    const auto size_class =
        std::ranges::find(classes_, tables_[slot].rank.cell_bytes, &SizeClass::cell_bytes);
    if (size_class != classes_.end() && size_class->slots.size() == ordinal) {
      size_class->slots.push_back(slot);
      ++slot_count_;
    } else {
      publish(tables_[slot].rank, {});
    }
  }
  for (SizeClass& size_class : classes_) {
    size_class.cells = size_class.slots.size() * slot_bytes / size_class.cell_bytes;
    for (size_t index = 0; index < size_class.cells; ++index) {
      CellOwner& found = owner(cell_at(size_class, index));
      if (found.is_taken != 0 && !keeps(found)) publish(found, {});
    }
    // From the end, so that what fills a gap is no gap itself.
    for (size_t index = size_class.cells; index-- > 0;) {
      if (const Cell cell = cell_at(size_class, index); owner(cell).is_taken == 0) remove(cell);
    }
    for (size_t index = 0; index < size_class.cells; ++index) visit(cell_at(size_class, index));
  }
}

size_t CellStore::class_for(size_t bytes) const {
  CHECK(bytes <= most_bytes);
  return (std::max(bytes, least_bytes) - least_bytes + step_bytes_ - 1) / step_bytes_;
}

Cell CellStore::cell_at(const SizeClass& size_class, size_t index) {
  const size_t ordinal = index * size_class.cell_bytes / slot_bytes;
  return size_class.slots.at(ordinal) * cells_in_a_slot + index -
         first_cell_in(ordinal, size_class.cell_bytes);
}

std::array<std::span<char>, 2> CellStore::parts_of(Cell cell) const {
  const size_t slot = cell / cells_in_a_slot;
  const size_t ordinal = tables_[slot].rank.ordinal;
  const SizeClass& size_class = classes_[class_of(cell)];
  const size_t bytes = size_class.cell_bytes;
  const size_t offset =
      (first_cell_in(ordinal, bytes) + cell % cells_in_a_slot) * bytes - ordinal * slot_bytes;
  CHECK(offset < slot_bytes);
  const std::span first(reinterpret_cast<char*>(&slots_[slot]) + offset,
                        std::min(bytes, slot_bytes - offset));
  if (first.size() == bytes) return {first};
  return {first, {reinterpret_cast<char*>(&slots_[size_class.slots.at(ordinal + 1)]), bytes - first.size()}};
}

double CellStore::cells_for_a_slot() const {
  size_t cells = 0;
  size_t bytes = 0;
  for (const SizeClass& size_class : classes_) {
    cells += size_class.cells;
    bytes += size_class.cells * size_class.cell_bytes;
  }
  return static_cast<double>(cells * slot_bytes) / static_cast<double>(bytes);
}

bool CellStore::has_room_for(size_t bytes) const {
  const SizeClass& size_class = classes_[class_for(bytes)];
  return (size_class.cells + 1) * size_class.cell_bytes <= size_class.slots.size() * slot_bytes;
}

void CellStore::add_slot(size_t slot, size_t bytes) {
  SizeClass& size_class = classes_[class_for(bytes)];
  tables_[slot].owners = {};
  publish(tables_[slot].rank,
          {static_cast<uint32_t>(size_class.cell_bytes), static_cast<uint32_t>(size_class.slots.size())});
  size_class.slots.push_back(slot);
  ++slot_count_;
}

Cell CellStore::add(CellOwner new_owner, Bytes content) {
  CHECK(has_room_for(content.size()));
  SizeClass& size_class = classes_[class_for(content.size())];
  const Cell cell = cell_at(size_class, size_class.cells++);
  write(cell, content);
  publish(owner(cell), new_owner);
  return cell;
}

CellStore::Removal CellStore::remove(Cell cell) {
  SizeClass& size_class = classes_[class_of(cell)];
  const Cell last = cell_at(size_class, --size_class.cells);
  Removal removal;
  publish(owner(cell), {});
  if (last != cell) {
    read(last, moving_);
    write(cell, moving_);
    publish(owner(cell), owner(last));
    publish(owner(last), {});
    removal.moved = last;
  }
  if (size_class.cells * size_class.cell_bytes <= (size_class.slots.size() - 1) * slot_bytes) {
    removal.freed_slot = size_class.slots.back();
    publish(tables_[size_class.slots.back()].rank, {});
    size_class.slots.pop_back();
    --slot_count_;
  }
  return removal;
}

// A page at the edge of a class would otherwise change its cell with every other record.
bool CellStore::suits(Cell cell, size_t bytes) const {
  return bytes <= most_bytes && class_for(bytes) <= class_of(cell) && class_for(bytes) + 1 >= class_of(cell);
}

void CellStore::write(Cell cell, Bytes content) {
  const auto [first, second] = parts_of(cell);
  CHECK(content.size() <= first.size() + second.size());
  copy_bytes(first.data(), content.substr(0, first.size()));
  if (content.size() > first.size()) copy_bytes(second.data(), content.substr(first.size()));
}

void CellStore::read(Cell cell, std::string& out, size_t wanted_bytes) const {
  out.clear();
  for (const std::span<char> part : parts_of(cell))
    out.append(Bytes(part.data(), part.size()).substr(0, wanted_bytes - out.size()));
}

// The processor fetches the rest by itself, once it sees them read in order.
void CellStore::preload(Cell cell) const {
  constexpr size_t stride_bytes = 1 * KiB;
  for (const std::span<char> part : parts_of(cell)) {
    for (size_t offset = 0; offset < part.size(); offset += stride_bytes) preload_shared(&part[offset]);
  }
}

}  // namespace spillway::memory
