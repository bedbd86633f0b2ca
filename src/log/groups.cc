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
  for (size_t whole = 0;;) {
    ASSIGN_OR_RETURN(const size_t size, page::check_group(bytes.substr(whole)));
    if (size == 0) return whole;
    whole += size;
  }
}

}  // namespace spillway::log
