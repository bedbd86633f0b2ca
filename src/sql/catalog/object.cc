#include "sql/catalog/object.h"

#include <algorithm>
#include <array>

#include "base/memory_account.h"

namespace spillway::sql {

size_t Object::bytes() const {
  size_t bytes = name_bytes + 2 * entry_bytes + dependencies.size() * 2 * sizeof(ObjectDependency);
  for (const Comment& comment : comments) bytes += sizeof comment + with_rounding(comment.text.size());
  return bytes;
}

void Object::set_comment(ObjectAddress address, std::string_view text) {
  std::erase_if(comments, [&](const Comment& comment) { return comment.on == address; });
  if (!text.empty()) comments.push_back({address, std::string(text)});
}

std::string_view name_of(ObjectKind kind) {
  constexpr std::array names = {"database", "schema",   "table",       "sequence",    "view",
                                "type",     "function", "publication", "subscription"};
  return names.at(static_cast<size_t>(kind) - 1);
}

}  // namespace spillway::sql
