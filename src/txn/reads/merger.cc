#include "txn/reads/merger.h"

#include <algorithm>

namespace spillway::txn {
namespace {

constexpr size_t max_bytes_copied = 32 * KiB;

}  // namespace

void Merger::start(btree::Forest& forest, const Stack& stack, page::KeySpan keys, btree::Order order) {
  order_ = order;
  depends_on_ = no_lsn;
  sources_.assign(1 + stack.parts().size(), {.has_more = true});
  sources_.front().has_more = stack.draft() != nullptr;
  if (stack.draft() != nullptr) {
    lower_ = keys.lower;
    upper_ = keys.upper;
  }
  while (readers_.size() < stack.parts().size()) readers_.push_back({forest.range_reader()});
  for (size_t index = 0; const Stack::Part& part : stack.parts()) {
    readers_[index++].range.start(part.root, keys, order, stack.position_of(part));
  }
}

bool Merger::is_finished() const { return std::ranges::none_of(sources_, &Source::is_active); }

Result<std::span<const page::Entry>> Merger::next(const Stack& stack, size_t wanted, io::Deadline deadline,
                                                  PastRows* past) {
  RETURN_IF_ERROR(refill(stack, wanted, deadline, past));
  if (std::ranges::count_if(sources_, &Source::is_active) == 1) {
    return std::exchange(std::ranges::find_if(sources_, &Source::is_active)->pending, {});
  }
  return merge();
}

Status Merger::refill(const Stack& stack, size_t wanted, io::Deadline deadline, PastRows* past) {
  if (sources_.front().pending.empty() && sources_.front().has_more) copy_from_memory(stack, wanted);
  for (size_t index = 0; index < stack.parts().size(); ++index) {
    Source& source = sources_[1 + index];
    if (!source.pending.empty() || !source.has_more) continue;
    auto& [reader, remembered] = readers_[index];
    const Stack::Part& part = stack.parts()[index];
    PastRows::Batch batch;
    if (past != nullptr && !part.is_own) {
      ASSIGN_OR_RETURN(batch, past->next(reader, wanted, remembered, deadline));
    } else {
      ASSIGN_OR_RETURN(batch.entries, reader.next(wanted, deadline));
      batch.leaf_version = reader.leaf_version();
    }
    source = {.pending = batch.entries, .has_more = !reader.is_finished()};
    if (!part.is_own) depends_on_ = std::max(depends_on_, std::min(batch.leaf_version, reader.position()));
  }
  return {};
}

void Merger::copy_from_memory(const Stack& stack, size_t wanted) {
  const auto rows = stack.draft()->rows.between(lower_, upper_);
  const bool ascends = order_ == btree::Order::ascending;
  auto first = rows.begin();
  auto end = rows.end();
  copies_.reset();
  copied_.clear();
  while (first != end && copied_.size() < wanted && copies_.used_bytes() < max_bytes_copied) {
    const DraftRow& row = ascends ? *first++ : *--end;
    if (const Version* version = row.as_of(stack.step())) {
      copied_.push_back({copies_.copy(row.key()), copies_.copy(version->stored_value())});
    }
  }
  sources_.front() = {.pending = copied_, .has_more = first != end};
  if (first == end) return;
  if (ascends) {
    lower_ = (*first).key();
  } else {
    upper_ = (*end).key();
  }
}

// It stops when a source runs dry, because that source's next key could be the next of all.
std::span<const page::Entry> Merger::merge() {
  const bool ascends = order_ == btree::Order::ascending;
  merged_.clear();
  while (true) {
    const page::Entry* next = nullptr;
    for (const Source& source : sources_) {
      if (source.pending.empty()) {
        if (source.has_more) return merged_;
        continue;
      }
      const page::Entry& head = source.pending.front();
      if (next == nullptr || (ascends ? head.key < next->key : head.key > next->key)) next = &head;
    }
    if (next == nullptr) return merged_;
    merged_.push_back(*next);
    for (Source& source : sources_) {
      if (!source.pending.empty() && source.pending.front().key == next->key) {
        source.pending = source.pending.subspan(1);
      }
    }
  }
}

}  // namespace spillway::txn
