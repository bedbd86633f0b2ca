// Reads the edits of 0.1.0 to 0.4.0, which logs, stores, backups and archives may still hold. Such an edit is
// `kind (1), key_size (2), key`, then for a patch `offset (2)`, and then those of the old and the new bytes that
// its kind has, each after its size (2).
#include "page/edit.h"

namespace spillway::page {

std::optional<Edit> read_older_edit(EditKind kind, Decoder& in) {
  Edit edit{.kind = kind, .key = in.get_raw(in.get<uint16_t>())};
  const EditShape shape = shape_of(kind);
  if (!shape.is_known()) in.fail();
  if (shape.is_patch()) edit.offset = in.get<uint16_t>();
  if (shape.key_existed) edit.before = in.get_raw(in.get<uint16_t>());
  if (shape.key_remains) edit.after = in.get_raw(in.get<uint16_t>());
  return in.ok() ? std::optional(edit) : std::nullopt;
}

}  // namespace spillway::page
