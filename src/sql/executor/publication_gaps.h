// PublicationGaps knows the publications for which one session's transaction cannot be sent whole.
//   GA1. A statement captures by the publications of its plan. If one changes for a table that the
//        transaction has written to, its earlier and later statements disagree.
//   GA2. ALTER PUBLICATION prevents that by waiting for the writers that it can see. Any other writer under a
//        publication that goes on existing fails with 40001.
//   GA3. CREATE and DROP PUBLICATION wait for nobody. Such a transaction is marked in the feed, and so is the
//        one that drops. A consumer of that publication gets an error there. A new slot begins after them.
//   GA4. One that drops a publication and makes it again is marked only if it writes to its tables in
//        between.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "sql/catalog/publication.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

class SessionState;

class PublicationGaps {
 public:
  explicit PublicationGaps(SessionState& session) : session_(session) {}

  // The session has gone from one committed schema to the other.
  void follow(const Schema& old, const Schema& now);
  void note_own_drop(const Publication& publication);
  // Before a statement writes to the table with that lock tree (GA4).
  void note_write(TreeId lock_tree);
  // After a rollback to a savepoint. A new slot does not wait for writes that were taken back.
  void forget_undone_writes();

  bool is_empty() const { return overtaken_.empty() && dropped_.empty(); }
  // Before the commit. It gives the publications to mark it for (GA3), or fails (GA2).
  std::set<std::string> settle() const;
  void clear();

 private:
  struct OvertakenWrite {
    std::string publication;
    bool is_altered;
    TreeId tree;
    TreeId lock_tree;
  };

  struct OwnDrop {
    std::string publication;
    ObjectId id;
    std::set<TreeId> lock_trees;
    bool has_all_tables;
    bool has_missed_writes = false;
  };

  bool is_written(TreeId tree, TreeId lock_tree) const;

  SessionState& session_;
  std::vector<OvertakenWrite> overtaken_;
  std::vector<OwnDrop> dropped_;
};

}  // namespace spillway::sql
