// An edit begins with one byte. Its three low bits are the form, and the others are one more than the size of
// the key. If they are all ones, that size follows. Then comes the key. A size or an offset takes one byte
// below 128, and otherwise two: its seven low bits with the eighth set, and then the rest.
//
//   Form                                 Goes on with
//   1, insert                            size, value
//   2, erase                             size, old value
//   3, a patch that others follow        offset, size, old bytes, new bytes
//   4, ensure present; 5, ensure absent  As 1 and 2, but they apply whatever the leaf holds for the key
//   6, the last patch of an update       As 3, then the proof (4): the CRC-32C of the whole new value
//   7, a patch that changes the size     offset, size, old bytes, size, new bytes, proof (4)
//
// A patch of no bytes at offset 0 may come before a key's other patches. It changes nothing, and tells the
// primary that the transaction had erased that key before it wrote it (transactions.md).
#include "page/edit.h"

#include <algorithm>

#include "base/check.h"
#include "base/varint.h"

namespace spillway::page {
namespace {

using Form = EditHead::Form;

static_assert(raw(Form::insert) == raw(EditKind::insert) && raw(Form::erase) == raw(EditKind::erase) &&
              raw(Form::ensure_present) == raw(EditKind::ensure_present) &&
              raw(Form::ensure_absent) == raw(EditKind::ensure_absent));

Form form_of(const Edit& edit) {
  if (!shape_of(edit.kind).is_patch()) return static_cast<Form>(edit.kind);
  if (edit.before.size() == edit.after.size()) return edit.proof ? Form::last_patch : Form::inner_patch;
  CHECK(edit.proof.has_value());  // ED1.
  return Form::resizing_patch;
}

char* put_size(char* out, size_t size) {
  CHECK(size < 1U << 14);
  return put_varint(out, size);
}

char* put_sized(char* out, Bytes bytes) { return copy_bytes(put_size(out, bytes.size()), bytes); }

}  // namespace

// A hot leaf is latched meanwhile, and each call into the string would cost more than its field.
void write_edit(const Edit& edit, std::string& out) {
  const size_t start = out.size();
  out.resize(start + Edit::most_overhead_bytes + edit.key.size() + edit.before.size() + edit.after.size());
  const EditHead head{form_of(edit),
                      static_cast<uint8_t>(std::min<size_t>(edit.key.size() + 1, EditHead::size_follows))};
  char* end = copy_bytes(out.data() + start, bytes_of(head));
  end = head.key_code == EditHead::size_follows ? put_sized(end, edit.key) : copy_bytes(end, edit.key);
  if (const EditShape shape = shape_of(edit.kind); !shape.is_patch()) {
    end = put_sized(end, shape.key_remains ? edit.after : edit.before);
  } else {
    end = put_sized(put_size(end, edit.offset), edit.before);
    end = head.form == Form::resizing_patch ? put_sized(end, edit.after) : copy_bytes(end, edit.after);
    if (edit.proof) end = copy_bytes(end, bytes_of(*edit.proof));
  }
  out.erase(end - out.data());
}

}  // namespace spillway::page
