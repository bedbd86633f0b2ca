// The methods of Reader that look at the durable version of a row, so that an answer need not wait for a
// later one.
#include <absl/cleanup/cleanup.h>

#include "txn/common/long_value.h"
#include "txn/reads/reader.h"

namespace spillway::txn {

Result<bool> Reader::find_committed(const Tree& tree, Bytes stored_key, Lsn position,
                                    std::string& stored_value, bool unpacks) {
  Engine& engine = context_.engine();
  ASSIGN_OR_RETURN(const Layout layout, engine.catalog().layout_at(tree, position, context_.deadline()));
  if (layout.base == no_root) return false;
  Stack stack(engine.forest(), nullptr, latest_step);
  stack.add_committed(layout, position);
  ASSIGN_OR_RETURN(const Found found, stack.find(stored_key, stored_value, context_.deadline()));
  if (found.exists && unpacks)
    RETURN_IF_ERROR(stack.unpack(key_of_row(stored_key), stored_value, context_.deadline()));
  return found.exists;
}

Result<bool> Reader::get_durable(TreeId tree_id, Bytes key, std::string& value) {
  ASSIGN_OR_RETURN(const Tree* const tree, context_.use_tree(tree_id, TreeMode::read));
  if (key.size() > max_key_bytes) return false;
  const absl::Cleanup unpin = [this] { update_pin(); };
  return find_committed(*tree, make_row_key(key, stored_key_), slot_->pin(context_.tail()), value,
                        /*unpacks=*/true);
}

void Reader::depend_on_row_if_it_differs(const Tree& tree, Bytes stored_key, const Found& found,
                                         Bytes stored_value, const ValueProjection* used) {
  Gate& gate = context_.gate();
  const Gate::DeferredRow* const own =
      found.is_own ? gate.find_deferred(tree.id(), key_of_row(stored_key)) : nullptr;
  if (own == nullptr && found.depends_on <= context_.tail().durable())
    return gate.depend_only_on(found.depends_on);

  const Lsn durable = slot_->pin(context_.tail());
  const absl::Cleanup unpin = [this] { update_pin(); };
  const auto shows = [&](Bytes value) {
    return found.exists && tag_of(stored_value) == Tag::whole && used != nullptr &&
           used->is_same_for(payload_of(stored_value), value);
  };
  const auto is_same = [&] {
    if (found.is_own) return own != nullptr && own->from_durable && shows(*own->from_durable);
    std::string then;
    const Result<bool> existed = find_committed(tree, stored_key, durable, then, /*unpacks=*/false);
    if (!existed.ok() || *existed != found.exists) return false;
    return !found.exists || (!is_long(then) && then == stored_value) ||
           (tag_of(then) == Tag::whole && shows(payload_of(then)));
  };
  const Lsn seen = own != nullptr ? gate.deferred() : found.depends_on;
  // The statements of one snapshot must not each be excused by another position.
  if (snapshot_.value_or(durable) <= durable && is_same()) return gate.excuse_read(seen, durable);
  gate.depend_only_on(seen);
}

}  // namespace spillway::txn
