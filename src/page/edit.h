// The edits that make up a change record. edit.cc has their layout.
//   ED1. The last patch of an update carries a proof: the checksum of the whole value that it leaves. An insert
//        and an erase need none, since they state their whole result.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/ids.h"
#include "page/record_kind.h"

namespace spillway::page {

// At `offset` in the value of `key`, `before` became `after`. An insert has only an `after` and an
// erase only a `before`: the whole value.
struct Edit {
  // The most that its encoding adds to its key and its bytes.
  static constexpr size_t most_overhead_bytes = 13;

  // A patch of no bytes at the start of a value changes nothing. It says that the key was erased and written
  // again by one transaction.
  bool marks_reuse() const {
    return shape_of(kind).is_patch() && offset == 0 && before.empty() && after.empty();
  }

  EditKind kind{};
  Bytes key;
  size_t offset = 0;
  Bytes before;
  Bytes after;
  std::optional<uint32_t> proof = {};  // ED1. Up to 0.4.0, no patch had one.
  Lsn lsn = no_lsn;                    // Of its record, if it comes from a walk through the history.
};

inline uint32_t proof_of(Bytes value) { return crc32c(value); }

// The first byte of an edit.
struct EditHead {
  enum class Form : uint8_t {
    insert = 1,
    erase,
    inner_patch,  // It keeps the value's size, and has no proof.
    ensure_present,
    ensure_absent,
    last_patch,  // It keeps the size, and has a proof.
    resizing_patch,
  };

  // The values of `key_code` that are not one more than the key's size.
  static constexpr uint8_t of_an_earlier_release = 0;
  static constexpr uint8_t size_follows = 31;

  Form form : 3;
  uint8_t key_code : 5;
};

static_assert(sizeof(EditHead) == 1);

// A patch that changes the value's size must have a proof.
void write_edit(const Edit& edit, std::string& out);

// In edit_upgrade.cc. `in` is just past the first byte.
std::optional<Edit> read_older_edit(EditKind kind, Decoder& in);

inline size_t read_short_size(Decoder& in) {
  const size_t low = in.get<uint8_t>();
  return low < 0x80 ? low : (low - 0x80) | size_t{in.get<uint8_t>()} << 7;
}

// Reads the next edit of a change record's payload; nothing at its end, or if `in` fails.
[[gnu::always_inline]] inline std::optional<Edit> read_edit(Decoder& in) {
  using enum EditHead::Form;
  if (in.at_end()) return std::nullopt;
  const auto head = in.get<EditHead>();
  if (head.key_code == EditHead::of_an_earlier_release) [[unlikely]] {
    Decoder copy = in;  // So the caller's can stay in registers.
    const std::optional<Edit> older = read_older_edit(static_cast<EditKind>(head.form), copy);
    in = copy;
    return older;
  }
  Edit edit{.kind = static_cast<EditKind>(head.form)};
  edit.key = in.get_raw(head.key_code == EditHead::size_follows ? read_short_size(in) : head.key_code - 1U);
  const size_t number = read_short_size(in);
  if (head.form == insert || head.form == ensure_present) {
    edit.after = in.get_raw(number);
  } else if (head.form == erase || head.form == ensure_absent) {
    edit.before = in.get_raw(number);
  } else if (head.form >= inner_patch) {
    edit.kind = EditKind::patch;
    edit.offset = number;
    edit.before = in.get_raw(read_short_size(in));
    edit.after = in.get_raw(head.form == resizing_patch ? read_short_size(in) : edit.before.size());
    if (head.form != inner_patch) edit.proof = in.get<uint32_t>();
  } else {
    in.fail();
  }
  return in.ok() ? std::optional(edit) : std::nullopt;
}

}  // namespace spillway::page
