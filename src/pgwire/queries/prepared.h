// Prepared holds one connection's statements and portals by name. The empty name is the unnamed one.
// The session's profile says which named statements there are, and these are a cache of it.
#pragma once

#include <algorithm>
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
  enum class Mark : size_t {};

  static constexpr size_t max_names = 10'000;

  explicit Prepared(sql::ProfileHistory& profiles) : profiles_(profiles) {}

  bool is_full() const { return std::max(statements_.size(), named().size()) + portals_.size() >= max_names; }
  // It looks through all statements and portals.
  size_t names_with_memory_waiver() const;

  void preload() const;

  // Null if there is none, or if it must be prepared again from its definition.
  const std::shared_ptr<sql::Statement>* statement(std::string_view name) const;
  // Null unless the name is taken. The empty one never is.
  const sql::StatementDefinition* definition(std::string_view name) const;
  // It changes whenever a statement is replaced or goes.
  uint64_t version() const { return version_; }
  void cache(std::string_view name, std::shared_ptr<sql::Statement> statement);

  // The unnamed statement is not in the profile. This is null if there is none, or if it is long.
  const std::shared_ptr<const sql::StatementDefinition>& unnamed();
  // It is prepared when it is next used.
  void restore_unnamed(std::shared_ptr<const sql::StatementDefinition> definition) {
    unnamed_ = std::move(definition);
  }

  // For Parse and Close. A Parse closes its name first.
  void close_statement(std::string_view name);
  void add_statement(std::string_view name, std::shared_ptr<sql::Statement> statement);
  // Unlike a Close, these are undone if their replies are dropped.
  bool deallocate(std::string_view name);
  void deallocate_all();

  Mark mark() const { return Mark{settled_closings_ + closings_.size()}; }
  // Those that had been written at the mark have left.
  void note_replies_sent(Mark mark);
  // Once the session has gone back to the profile that its client has heard of.
  // If the reply to its Parse is dropped, some drivers prepare a statement again, some use it all the same,
  // and some forget it. So the latest of these stay, but give way to another of the same name.
  // One that has replaced a statement which the client knew goes, or it would run in that one's place.
  void note_refusal();
  // Whether a statement has stayed so. A client that uses one takes it for prepared, so announce() puts it back
  // into the profile, which is all that a gateway keeps.
  bool is_unannounced(std::string_view name) const {
    return !unannounced_.empty() && std::ranges::count(unannounced_, name) > 0;
  }
  void announce(std::string_view name);
  // The latest of these stay too, as the bodies of their messages, and are parsed when they are first used.
  void keep_skipped_parse(std::string_view name, Bytes body);
  std::optional<std::string> skipped_parse(std::string_view name) const;
  // The statements that note_refusal() might remove.
  void for_each_unsettled(absl::FunctionRef<void(std::string_view, const sql::Statement&)> visit) const;

  // Null unless it was bound.
  BoundPortal* portal(std::string_view name);
  BoundPortal& portal_to_bind(std::string_view name);
  void close_portal(std::string_view name);
  void close_ended_portals();
  void release_buffers();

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

  struct Closing {
    std::string name;
    bool was_known;  // The name meant a statement at that moment.
  };

  const sql::SessionProfile::Statements& named() const { return profiles_.present().parsed; }
  // True if the name was taken.
  bool remove(std::string_view name);

  sql::ProfileHistory& profiles_;
  uint64_t version_ = 0;
  mutable std::array<Place, 8> recent_places_;
  mutable size_t places_noted_ = 0;
  ByName<std::shared_ptr<sql::Statement>> statements_;
  std::shared_ptr<const sql::StatementDefinition> unnamed_;  // Only once it has been asked for.
  bool has_new_unnamed_ = false;
  ByName<std::unique_ptr<BoundPortal>> portals_;
  std::unique_ptr<BoundPortal> unnamed_portal_;  // It stays, so that its buffers are used again.
  bool has_used_unnamed_portal_ = false;         // Since it was last closed. Otherwise it is left to go cold.
  std::vector<Closing> closings_;                // Since the last replies. The client may never hear of them.
  size_t settled_closings_ = 0;
  std::set<std::string> closed_unheard_;  // The client may go on using these names.
  std::vector<std::string> unannounced_;  // Those of statements_ that are not in the profile, oldest first.
  std::vector<std::string> skipped_parses_;  // Oldest first. Each begins with its name and a zero.
};

}  // namespace spillway::pgwire
