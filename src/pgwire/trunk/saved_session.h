// SavedSession is what a gateway keeps of a session, so that another primary can go on with it: its ticket, its
// settings and its prepared statements. These are entries, whose names and values mean nothing to the gateway,
// but for those of known_statement.h.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"

namespace spillway::pgwire::trunk {

class SavedSession {
 public:
  using Entries = std::map<std::string, std::string, std::less<>>;

  // Appends to a list of changes. An empty value removes the entry.
  static void put_change(std::string& changes, Bytes name, Bytes value);

  // False if they are malformed.
  [[nodiscard]] bool apply(Bytes changes);
  // The changes that lead from no entries to the present ones.
  std::string state() const;

  // Removes the entry. Empty if there is none.
  std::string take(Bytes name);

  const Entries& entries() const { return entries_; }

 private:
  Entries entries_;
};

}  // namespace spillway::pgwire::trunk
