// Page is the one format of all pages: an ordered map from byte keys to byte values between two
// fence keys. docs/internals/page-and-redo-format.md draws it. It does no locking of its own.
//   G1. Outside this layer, a page changes only through apply(), so it is a function of its redo.
//   G2. Whether a change fits depends on the entries and fences alone, never on how they are laid
//       out, so every role that applies the same redo agrees.
//   G3. A slice is a leaf cut down to narrower fences. It has the leaf's id, version and, at most, its free
//       space, so a change inside its fences applies to it only if it applies to the whole leaf.
//   G4. After verify() or read_image() succeeds, no accessor reads outside the page.
//   G5. A page that lacks a record of its log, since that did not apply, is quarantined until it is
//       formatted anew. The mark travels with every copy, and expect() refuses such a page.
//   G6. A sealed page holds nothing but what it has itself contained. Its gap is whatever had the memory
//       before, which may be another page or a client's password, so seal() clears it.
//   G7. A node names its tree by a root and a generation, and no two trees ever have both in common. A slice
//       leaves the generation out.
//   G8. A slice may lie in less memory than a page: its extent. Only assign() copies such a one. A change
//       that exceeds room_bytes() fails, and a format must not be applied to it.
//   G9. A quarantine shows that the primary's copy differed from the stores'. So no cache's copy is proven
//       either, and neither is a change that passes its proof: `balance + 1` may have read a damaged balance.
//  G10. A quarantined leaf keeps its upper fence when it is split, so its fences cover all keys in doubt.
//  G11. It has a second mark if it has had to skip an update. Only a cache has that row as it was committed.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/status.h"
#include "page/key_span.h"

namespace spillway::page {

inline constexpr size_t page_bytes = 16 * 1024;
inline constexpr size_t max_key_bytes = 2 * 1024 + 64;
inline constexpr size_t max_entry_bytes = 4 * 1024;  // Key and value together.

enum class Kind : uint8_t {
  blank,  // Never formatted. A page of zeros is blank.
  free,
  node,  // Of a B+tree; level 0 is a leaf.
  allocator,
};

// Tells apart the trees that have had the same root: it is where the log ended when the tree was created.
// Trees from before 0.3.0 have generation zero, and keep it.
enum class Generation : uint64_t {};

// No page of a confidential tree goes to a memory node, even once its owner has died and nobody knows what
// the tree was for. It is the top bit of the generation, so every page bears it.
enum class Confidential : uint64_t { no = 0, yes = uint64_t{1} << 63 };

// What a page is, apart from its entries.
struct Shape {
  Kind kind = Kind::node;
  uint8_t level = 0;
  RootId root{};
  KeySpan fences;
  Generation generation{};
};

struct Entry {
  Bytes key;
  Bytes value;

  bool operator==(const Entry&) const = default;
};

struct ImageHeader {
  uint32_t checksum;  // Of the rest of the image.
  uint8_t is_slice;
  uint8_t is_quarantined;  // 2 if it also lacks an update.
  uint16_t absent_bytes;
  PageId id;
  Lsn lsn;
};

// For those who pass an image on without opening it. They check nothing.
Kind kind_of_image(Bytes image);
inline ImageHeader header_of_image(Bytes image) { return Decoder(image).get<ImageHeader>(); }

class alignas(8) Page {
 public:
  struct Position {
    size_t index;  // Of the first entry whose key is not less than the one sought.
    bool found;
  };

  struct Indexes {
    size_t first;
    size_t end;
  };

  static constexpr size_t header_bytes = 48;
  static constexpr size_t slot_bytes = 8;
  static constexpr size_t capacity_bytes = page_bytes - header_bytes;  // For fences and entries.
  static constexpr size_t footprint(size_t key_size, size_t value_size) {
    return slot_bytes + key_size + value_size;
  }
  static constexpr size_t footprint(const Entry& entry) {
    return footprint(entry.key.size(), entry.value.size());
  }

  PageId id() const { return header_.id; }
  Lsn lsn() const { return header_.lsn; }  // The page's version: the LSN of its last record.
  Kind kind() const { return header_.kind; }
  uint8_t level() const { return header_.level; }
  RootId root() const { return header_.root; }
  Generation generation() const { return is_slice() ? Generation{} : header_.generation; }
  bool is_confidential() const { return (raw(generation()) & raw(Confidential::yes)) != 0; }
  bool is_leaf() const { return kind() == Kind::node && level() == 0; }
  bool is_slice() const { return header_.is_slice != 0; }
  bool is_quarantined() const { return header_.is_quarantined != 0; }
  bool lacks_an_update() const { return header_.lacks_an_update != 0; }
  KeySpan fences() const {
    const char* const upper = data() + extent() - header_.upper_size;
    return {{upper - header_.lower_size, header_.lower_size}, {upper, header_.upper_size}};
  }
  Shape shape() const { return {kind(), level(), root(), fences(), generation()}; }

  size_t size() const { return header_.count; }
  size_t free_bytes() const { return capacity_bytes - header_.used_bytes - header_.absent_bytes; }
  size_t extent() const { return page_bytes - (is_slice() ? header_.missing_bytes : 0); }
  size_t least_extent() const { return header_bytes + header_.used_bytes; }
  size_t room_bytes() const { return extent() - least_extent(); }
  Entry entry(size_t index) const {
    const Slot& slot = slots_[index];
    const char* const key = data() + slot.offset;
    return {{key, slot.key_size}, {key + slot.key_size, slot.value_size}};
  }
  // The room between the slots and the entries. A new entry takes from both its ends.
  Bytes gap() const { return {data() + header_bytes + size() * slot_bytes, data() + header_.heap_start}; }
  Bytes key(size_t index) const { return entry(index).key; }
  Bytes value(size_t index) const { return entry(index).value; }
  // A hint, since it depends on the layout: whether the entry is among the last few to have come.
  bool is_recent(size_t index) const { return slots_[index].offset < header_.heap_start + page_bytes / 32; }
  Position search(Bytes key) const { return search(key, candidates_for(key)); }
  Position search(Bytes key, Indexes candidates) const;
  std::optional<Bytes> find(Bytes key) const;
  Indexes entries_in(KeySpan keys) const;
  // The entries whose keys search() would have to look at. It reads only the fences and the slots.
  Indexes candidates_for(Bytes key) const;
  // Whether all entries before those are less than the key, and all after them greater. It reads the fences,
  // and the slot on each side. It may say no although they are.
  bool are_candidates_for(Bytes key, Indexes entries) const;
  // The header says where the fences are, so reading one and then the other would wait for memory twice.
  void prefetch_fences() const { __builtin_prefetch(data() + page_bytes - 1); }
  // Starts loading the slots that candidates_for() will read.
  void preload_slots(Bytes key) const;

  // All 16 KiB, as they go to a disk or over a socket: seal, send, receive, verify.
  void seal();
  Bytes bytes() const { return {data(), page_bytes}; }
  char* data() { return reinterpret_cast<char*>(this); }
  const char* data() const { return reinterpret_cast<const char*>(this); }
  Status verify() const;
  Status verify(PageId id, Lsn version) const;  // R2.
  // For a page that has passed verify(): whether redo could have made it. Only then does a search find its
  // keys, and a change apply to it. No accident gets past a checksum, so this is for what may be forged.
  bool is_orderly() const;

  // An image is the compact, checksummed form of a page or a slice. These append to `out`.
  void write_image(std::string& out) const;
  // Writes nothing and returns false unless this is a leaf that `keys` overlaps and makes smaller.
  bool write_slice_image(KeySpan keys, std::string& out) const {
    return write_slice_image(keys, entries_in(keys), out);
  }
  // For a caller who has entries_in(keys) already. It reads no other entries.
  bool write_slice_image(KeySpan keys, Indexes entries, std::string& out) const;
  // Check the result with expect(). After an error the page is blank.
  Status read_image(Bytes image);
  // Which page an image claims to be. Nothing is checked.
  static PageId id_in_image(Bytes image);
  Status expect(PageId id, Lsn version) const;

  // Brings a whole leaf up to the version of one of its slices. The leaf's own version may be any from
  // the one at which the slice was cut to the slice's: in between, nothing outside the slice changed.
  // After an error the page is blank.
  Status graft(const Page& slice);

  // Copies another page, and writes only within the extent. Only a slice may have less than page_bytes.
  void assign(const Page& source, size_t extent);

  // Touches only the header, so it is cheap.
  void make_blank(PageId id) { header_ = {.id = id}; }

 private:
  friend class PageEditor;

  struct Header {
    uint32_t checksum;  // Of everything after it. Meaningful only between seal() and the next change.
    RootId root;
    PageId id;
    Lsn lsn;
    union {
      Generation generation;
      uint64_t missing_bytes;  // Of a slice: by how much its extent falls short of a page.
    };
    Kind kind : 2;
    uint8_t lacks_an_update : 1;
    uint8_t is_slice : 1;
    uint8_t is_quarantined : 1;
    uint8_t format_version : 3;
    uint8_t level;
    uint16_t count;
    uint16_t heap_start;    // Keys and values lie from here to the fences, at the end of the page.
    uint16_t used_bytes;    // By fences and live entries.
    uint16_t absent_bytes;  // How much more than this slice the whole leaf uses.
    uint16_t lower_size;
    uint16_t upper_size;
    uint16_t prefix_size;  // What the fences, and therefore all keys, have in common.
  };
  struct Slot {
    uint16_t head;  // The two key bytes after the prefix, so most comparisons stay in the slots.
    uint16_t offset;
    uint16_t key_size;
    uint16_t value_size;
  };
  static_assert(sizeof(Header) == header_bytes && Plain<Header> && sizeof(Slot) == slot_bytes);
  static constexpr uint8_t current_format_version = 2;

  uint16_t head_of(Bytes key) const;
  Indexes guess_slots(uint32_t head) const;
  Indexes slots_around(uint32_t head) const;
  size_t count_heads_below(uint32_t head) const;
  uint32_t compute_checksum() const;
  bool is_well_formed() const;
  bool has_overlapping_cells() const;
  void write_image(KeySpan fences, size_t first, size_t end, size_t absent_bytes, bool slice,
                   std::string& out) const;

  Header header_;
  std::array<Slot, capacity_bytes / slot_bytes> slots_;  // Only the first `count`; the heap shares the rest.
};

// What is told to whoever wants to use a quarantined page.
Status quarantine_error(PageId id);

static_assert(sizeof(Page) == page_bytes && std::is_trivial_v<Page>);

}  // namespace spillway::page
