#include "txn/reads/folded_rows.h"

#include <optional>
#include <string>

#include "txn/common/stored_format.h"

namespace spillway::txn {

// If the base lacked the overlay's version, then one edit was needed to bring it there. A writer moves the
// row before it changes it (OF3), so its change would be a second edit. Equal values alone would prove
// nothing: the balance may have gone from 10 to 7 and back.
Result<bool> was_only_folded(btree::Forest& forest, const Layout& then, Lsn snapshot, Bytes stored_key,
                             io::Deadline deadline) {
  using Stored = std::optional<std::string>;
  const auto get = [&](RootId root, Lsn position) -> Result<Stored> {
    std::string value;
    ASSIGN_OR_RETURN(const btree::Lookup lookup, forest.get(root, stored_key, position, value, deadline));
    return lookup.found ? Stored(std::move(value)) : Stored();
  };
  Stored seen;
  for (const RootId overlay : then.overlays) {
    if (seen) break;
    ASSIGN_OR_RETURN(seen, get(overlay, snapshot));
  }
  if (!seen) return false;
  if (tag_of(*seen) == Tag::erased) seen.reset();
  ASSIGN_OR_RETURN(const Stored before, get(then.base, snapshot));
  ASSIGN_OR_RETURN(const Stored now, get(then.base, max_lsn));
  if (before == seen || now != seen) return false;

  size_t edits = 0;
  const auto count = [&](const page::Edit& edit) { edits += edit.key == stored_key ? 1 : 0; };
  std::string lower(stored_key);
  std::string upper = lower + '\0';
  RETURN_IF_ERROR(
      forest.for_each_edit_near(then.base, stored_key, lower, upper, snapshot, count, deadline, nullptr)
          .status());
  return edits == 1;
}

}  // namespace spillway::txn
