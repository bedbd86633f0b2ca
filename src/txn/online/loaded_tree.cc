#include "txn/online/loaded_tree.h"

#include <utility>

#include "btree/access/prefetcher.h"
#include "txn/reads/stack.h"

namespace spillway::txn {
namespace {

Status check_sizes(Bytes key, Bytes value) {
  if (key.size() <= max_key_bytes && value.size() <= max_value_bytes) return {};
  return error(Code::too_large, "a key of {} bytes with a value of {} is over the limits of {} and {}",
               key.size(), value.size(), max_key_bytes, max_value_bytes);
}

}  // namespace

LoadedTree::~LoadedTree() {
  if (root_ != no_root) context_.store().discard(root_);
}

Result<bool> LoadedTree::get(Bytes key, std::string& value) const {
  Stack stack(context_.forest(), nullptr, latest_step);
  stack.add_committed({.base = root_}, max_lsn);
  std::string stored_key;
  ASSIGN_OR_RETURN(const Found found, stack.find(make_row_key(key, stored_key), value, context_.deadline()));
  if (found.exists) RETURN_IF_ERROR(stack.unpack(key, value, context_.deadline()));
  return found.exists;
}

void LoadedTree::prefetch(Bytes key) const {
  std::string stored_key;
  context_.forest().prefetcher().fetch_key(root_, make_row_key(key, stored_key));
}

Status LoadWriter::add(Bytes key, Bytes value) {
  RETURN_IF_ERROR(check_sizes(key, value));
  if (fits_in_row(key, value)) [[likely]] {
    return write_row(key, value, Tag::whole);
  }
  RETURN_IF_ERROR(write_chunks(key, value));
  return write_row(key, bytes_of(ChunkedValue{.size = static_cast<uint32_t>(value.size()), .revision = 1}),
                   Tag::chunked);
}

Status LoadWriter::replace(Bytes key, Bytes value) {
  RETURN_IF_ERROR(check_sizes(key, value));  // Before the old value is touched.
  RETURN_IF_ERROR(erase_chunks(key));
  return add(key, value);
}

Status LoadWriter::erase(Bytes key) {
  if (key.size() > max_key_bytes) return {};
  RETURN_IF_ERROR(erase_chunks(key));
  return write_row(key, {}, Tag::erased);
}

Status LoadWriter::flush() {
  Status status = rows_.flush();
  copies_.reset();
  if (!status.ok()) tree_.has_lost_rows_ = true;
  if (std::exchange(has_rows_, false)) --tree_.writers_with_rows_;
  return status;
}

BulkWriter LoadWriter::new_bulk_writer() const {
  return {tree_.context_.store(), tree_.root_, Erasures::apply, tree_.context_.interrupt()};
}

Bytes LoadWriter::join(Bytes first, Bytes second) {
  char* const joined = copies_.allocate(first.size() + second.size());
  copy_bytes(copy_bytes(joined, first), second);
  return {joined, first.size() + second.size()};
}

Status LoadWriter::write_row(Bytes key, Bytes payload, Tag tag) {
  if (!std::exchange(has_rows_, true)) ++tree_.writers_with_rows_;
  rows_.add(join(row_prefix, key), join(payload, bytes_of(tag)));
  return rows_.is_full() ? flush() : Status();
}

// Chunks do not lie in the order of their rows, so they cannot wait in the same batch.
Status LoadWriter::write_chunks(Bytes key, Bytes value) {
  tree_.has_chunks_ = true;
  RETURN_IF_ERROR(flush());
  ChunkKeys chunks(key);
  for (size_t index = 0; index < chunks.count_for(value.size()); ++index) {
    const Bytes piece = value.substr(index * chunks.chunk_bytes(), chunks.chunk_bytes());
    rows_.add(copies_.copy(chunks.key(index)), join(piece, bytes_of(Tag::whole)));
    if (rows_.is_full()) RETURN_IF_ERROR(flush());
  }
  return flush();
}

Status LoadWriter::erase_chunks(Bytes key) {
  if (!tree_.has_chunks_) return {};
  ChunkKeys chunks(key);
  const std::string first(chunks.key(0));
  Status status = new_bulk_writer().erase({first, chunks.end()});
  if (!status.ok()) tree_.has_lost_rows_ = true;
  return status;
}

}  // namespace spillway::txn
