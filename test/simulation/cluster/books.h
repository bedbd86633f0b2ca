// Books is what all tellers share, on whichever machine they run: the model, and how rows look as bytes.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/sim/simulation.h"
#include "model.h"
#include "setup.h"
#include "spillway/keys.h"
#include "throttling.h"

namespace spillway::simulation {

// For each row of an archive, the stamp of the change that wrote it. Zero if it is absent.
using ArchiveContent = std::vector<uint32_t>;

struct Books {
  std::string key_of(uint32_t number) const;
  static uint32_t number_in(Bytes key);
  // Its length and its bytes follow from the arguments, so a value that was torn or misplaced differs.
  std::string value_of(Row row, uint32_t writer, int64_t amount) const;
  static TransactionNumber writer_in(Bytes value);

  io::Simulation& simulation;
  const Setup& setup;
  Model model;

  std::map<Table, TreeId> trees;  // The head of each archive names that archive's tree.
  uint32_t receipts_issued = 0;
  uint32_t stamps_issued = 0;
  // As each transaction that rewrote an archive left it.
  std::map<TransactionNumber, ArchiveContent> archive_contents;
  std::set<TreeId> dropped_trees;  // Or so some transaction has asked.

  // Nothing is wrong but the Outage, so no read may fail, and a write only for want of room in the log.
  bool must_keep_serving = false;
  // Asked about an error meanwhile.
  struct ClientError {
    const io::Machine* host = nullptr;  // That of the client's session, unless a gateway chooses it.
    bool is_farewell = false;           // The host has ended the session, and said that it no longer leads.
  };
  std::function<bool(ClientError)> is_due_to_handover;
  const io::Machine* server = nullptr;  // Which led when that began. Another may not know that it is deposed.
  bool has_full_disks = false;
  Throttling throttling;
};

}  // namespace spillway::simulation
