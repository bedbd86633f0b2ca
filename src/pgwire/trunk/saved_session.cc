#include "pgwire/trunk/saved_session.h"

#include "pgwire/trunk/fields.h"

namespace spillway::pgwire::trunk {

void SavedSession::put_change(std::string& changes, Bytes name, Bytes value) {
  put_field(changes, name);
  put_field(changes, value);
}

bool SavedSession::apply(Bytes changes) {
  for (Decoder in(changes); !in.at_end();) {
    Bytes name;
    Bytes value;
    get_field(in, name);
    get_field(in, value);
    if (!in.ok()) return false;
    const auto found = entries_.find(name);
    if (found == entries_.end()) {
      if (!value.empty()) entries_.emplace(name, value);
    } else if (value.empty()) {
      entries_.erase(found);
    } else {
      found->second = value;
    }
  }
  return true;
}

std::string SavedSession::take(Bytes name) {
  const auto found = entries_.find(name);
  return found == entries_.end() ? std::string() : std::move(entries_.extract(found).mapped());
}

std::string SavedSession::state() const {
  std::string changes;
  for (const auto& [name, value] : entries_) put_change(changes, name, value);
  return changes;
}

}  // namespace spillway::pgwire::trunk
