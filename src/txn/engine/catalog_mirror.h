// CatalogMirror does for a standby's Catalog what committers do for the primary's, from the redo of the list
// of trees. Replay calls it. Any thread may ask what has changed.
//   CM1. A Tree learns of a change before any snapshot can be beyond it.
//   CM2. A dropped tree stays in the catalog, unsettled, until its pages are freed. So a reader that began
//        earlier goes on, although it has no lock that could have held up the drop.
//   CM3. Before the first page of a tree is freed, the snapshots that could read it are revoked. There are
//        none, unless the primary has not heard of them (D1 in tree_store.h).
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <string>

#include "pool/standby/replayer.h"
#include "txn/engine/engine.h"

namespace spillway::txn {

class CatalogMirror final : public pool::ReplayObserver {
 public:
  CatalogMirror(Engine& engine, pool::Replayer& replayer) : engine_(engine), replayer_(replayer) {}
  ~CatalogMirror();

  Status start(io::Deadline deadline);

  // No row of the first tree has changed after this LSN, or none whose key begins with that byte.
  Lsn last_change_of_first_tree() const { return last_change_.load(); }
  Lsn last_change_of_first_tree(char initial) const {
    return last_changes_[static_cast<uint8_t>(initial)].load();
  }

 private:
  // A physical tree that has left the list.
  struct Retired {
    Lsn unused_from;
    std::optional<TreeId> dropped;
  };

  void before_step() override { engine_.history().keep_up(SpilledHistory::Append::small); }
  Status observe(const page::Record& record) override;
  Status edit_entry(const page::Edit& edit, Lsn lsn);
  Status add_entry(const page::Entry& stored, Lsn lsn);
  void retire(const CatalogEntry& entry, bool is_replaced, Lsn lsn);
  void revoke_readers_of_doomed_trees(const page::Record& record);
  void note_change_of_first_tree(Bytes stored_key, Lsn lsn);
  bool is_guarded(const CatalogEntry& entry) const;

  Engine& engine_;
  pool::Replayer& replayer_;
  std::map<std::string, std::string, std::less<>> entries_;
  std::map<RootId, Retired> retired_;
  RootId base_of_first_tree_ = no_root;
  std::atomic<Lsn> last_change_ = no_lsn;
  std::array<std::atomic<Lsn>, 256> last_changes_{};
};

}  // namespace spillway::txn
