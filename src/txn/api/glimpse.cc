#include "txn/api/glimpse.h"

#include "base/memory_account.h"
#include "btree/access/prefetcher.h"
#include "txn/api/housekeeping.h"
#include "txn/reads/scan.h"
#include "txn/session.h"

namespace spillway::txn {

std::vector<std::pair<std::string, std::string>> glimpse_rows(Transaction& transaction, TreeId tree_id,
                                                              const KeyRange& range, Direction direction,
                                                              size_t most_rows) {
  const auto refusal = MemoryRefusal::forbidden();
  std::vector<std::pair<std::string, std::string>> rows;
  Session& session = Housekeeping::session_of(transaction);
  const Tree* const tree = session.context().find_tree(tree_id);
  if (tree == nullptr || most_rows == 0) return rows;
  const Reader::HistoryPin pin(session.reader());  // It keeps the base from being destroyed.
  const RootId base = tree->lasting_base_at(pin.position()).value_or(no_root);
  if (base == no_root) return rows;
  std::string lower;
  std::string upper;
  session.context().prefetcher().glimpse_entries(
      base, make_row_span(range, lower, upper), order_of(direction),
      io::recent_time() + longest_wait_for_hints, [&](Bytes key, Bytes value) {
        if (tag_of(value) == Tag::whole) rows.emplace_back(key_of_row(key), payload_of(value));
        return rows.size() < most_rows;
      });
  return rows;
}

}  // namespace spillway::txn
