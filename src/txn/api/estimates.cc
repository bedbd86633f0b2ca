// The methods of Transaction that serve a planner. They read the latest pages of a tree's base.
#include "btree/estimates.h"

#include <algorithm>
#include <chrono>

#include "base/memory_account.h"
#include "btree/structure/workshop.h"
#include "spillway/transaction.h"
#include "txn/common/stored_format.h"
#include "txn/session.h"

namespace spillway {
namespace {

// `read` is given the pool, the root, the stored keys of the range and a deadline.
template <typename Outcome, typename Read>
Result<Outcome> glance_at(Transaction& transaction, txn::Context& context, TreeId tree, const KeyRange& range,
                          Read read) {
  // A statement whose own pages are at hand should not hang on one that only its planner wants.
  constexpr std::chrono::milliseconds patience{250};
  const auto refusal = MemoryRefusal::forbidden();
  // A snapshot that is older than our look at the root keeps its pages from being freed.
  ASSIGN_OR_RETURN(const View guard, transaction.view());
  const txn::Tree* found = context.find_tree(tree);
  const RootId root = found == nullptr ? no_root : found->base();
  if (root == no_root) return Outcome();
  std::string lower;
  std::string upper;
  return read(context.engine().forest().workshop().pool, root, txn::make_row_span(range, lower, upper),
              std::min(context.deadline(), io::after(patience)));
}

}  // namespace

Result<RangeSize> Transaction::estimate_size(TreeId tree, const KeyRange& range) {
  ASSIGN_OR_RETURN(const btree::SpanSize size, glance_at<btree::SpanSize>(*this, session_->context(), tree,
                                                                          range, btree::estimate_range));
  return RangeSize{size.entries, size.leaves};
}

Result<TreeSample> Transaction::sample_rows(TreeId tree, size_t leaves, size_t rows) {
  const auto read = [&](pool::BufferPool& pool, RootId root, page::KeySpan keys,
                        io::Deadline deadline) -> Result<TreeSample> {
    TreeSample sample;
    const auto keep = [&](Bytes key, Bytes value) {
      if (!key.empty() && txn::tag_of(value) == txn::Tag::whole)
        sample.rows.emplace_back(txn::key_of_row(key), txn::payload_of(value));
    };
    ASSIGN_OR_RETURN(sample.rows_per_leaf,
                     btree::sample_range(pool, root, keys, leaves, rows, keep, deadline));
    return sample;
  };
  return glance_at<TreeSample>(*this, session_->context(), tree, {}, read);
}

}  // namespace spillway
