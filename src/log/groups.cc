#include "log/groups.h"

#include <string>

#include "page/group_builder.h"
#include "page/redo.h"

namespace spillway::log {

Bytes epoch_marker() {
  static const std::string marker(page::GroupBuilder().finish());
  return marker;
}

size_t first_group_size(Bytes bytes) {
  if (bytes.size() < sizeof(page::GroupHeader)) return 0;
  const size_t size = load<page::GroupHeader>(bytes.data()).size;
  return size >= sizeof(page::GroupHeader) && size <= page::max_group_bytes ? size : 0;
}

size_t whole_groups_size(Bytes bytes) {
  Bytes rest = bytes;
  for (size_t size = first_group_size(rest); size > 0 && size <= rest.size(); size = first_group_size(rest)) {
    rest.remove_prefix(size);
  }
  return bytes.size() - rest.size();
}

Result<size_t> checked_groups_size(Bytes bytes) {
  size_t whole = 0;
  for (;;) {
    ASSIGN_OR_RETURN(const size_t size, page::check_group(bytes.substr(whole)));
    if (size == 0) break;
    whole += size;
  }
  // Once durable, a group that cannot be taken apart would stop every page store for good.
  page::RecordReader records(bytes.substr(0, whole), Lsn{});
  while (records.next()) {
  }
  RETURN_IF_ERROR(records.status());
  return whole;
}

}  // namespace spillway::log
