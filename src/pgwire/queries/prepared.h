// Prepared holds one connection's statements and portals by name. The empty name is the unnamed one.
#pragma once

#include <array>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "pgwire/wire/requests.h"
#include "sql/session/session.h"
#include "sql/types/hash_table.h"

namespace spillway::pgwire {

struct BoundPortal {
  sql::Portal portal;
  Formats result_formats;
  bool bound = false;
};

class Prepared {
 public:
  static constexpr size_t max_names = 10'000;

  bool is_full() const { return statements_.size() + portals_.size() >= max_names; }
  // It looks through all statements and portals.
  size_t names_with_memory_waiver() const;

  void preload() const;

  // Null if there is none.
  const std::shared_ptr<sql::Statement>* statement(std::string_view name) const;
  void add_statement(std::string_view name, std::shared_ptr<sql::Statement> statement);
  bool close_statement(std::string_view name);
  // These are undone if their replies are dropped.
  bool deallocate(std::string_view name);
  void deallocate_all();

  // If the reply to its Parse is dropped, some drivers prepare a statement again, some use it all the same,
  // and some forget it. So the latest of these stay, but give way to another of the same name.
  // One that has replaced a statement which the client knew goes, or it would run in that one's place.
  void note_replies_sent();
  void note_replies_dropped();
  // Whether note_replies_dropped() may destroy a statement.
  bool has_unsent_changes() const { return !new_statements_.empty() || !closed_statements_.empty(); }
  bool is_taken(std::string_view name) const;

  // Null unless it was bound.
  BoundPortal* portal(std::string_view name);
  BoundPortal& portal_to_bind(std::string_view name);
  void close_portal(std::string_view name);
  void close_ended_portals();
  void release_buffers();

  void clear();

 private:
  // Debian's Abseil has a string_view of its own, and looks up only by that.
  struct NameHash {
    using is_transparent = void;
    size_t operator()(std::string_view name) const { return std::hash<std::string_view>()(name); }
  };
  template <typename T>
  using ByName = sql::HashMap<std::string, T, NameHash, std::equal_to<>>;

  // Where the last few statements were found. They may have gone since, which does a preload no harm.
  struct Place {
    const void* entry = nullptr;
    const void* statement = nullptr;
  };

  mutable std::array<Place, 8> recent_places_;
  mutable size_t places_noted_ = 0;
  ByName<std::shared_ptr<sql::Statement>> statements_;
  ByName<std::unique_ptr<BoundPortal>> portals_;
  std::unique_ptr<BoundPortal> unnamed_portal_;  // It stays, so that its buffers are used again.
  bool has_used_unnamed_portal_ = false;         // Since it was last closed. Otherwise it is left to go cold.
  std::vector<std::string> new_statements_;
  ByName<std::shared_ptr<sql::Statement>>
      deallocated_;                             // Since the last replies, by which the client knew them.
  std::vector<std::string> closed_statements_;  // Since the last replies. The client may never hear of it.
  std::set<std::string> closed_unheard_;        // The client may go on using these names.
  std::vector<std::string> unannounced_;        // Some of statements_, oldest first.
};

}  // namespace spillway::pgwire
