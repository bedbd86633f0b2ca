// Before 0.3.0, `release-page` put a leaf back in use without the changes that it had missed, and DROP TABLE
// could leave pages of a damaged tree behind. Nothing recorded either. So a database from then is checked
// once: its strays are freed, each table is compared with its indexes, and those that disagree are built
// anew. Tasks of one worker may call IndexUpgrade.
// In a database of 0.3.0 the same befalls only the indexes whose expressions may have other values in this
// version. Last come the tables' rules that have such expressions (rule_upgrade.h).
//   IU1. All those indexes are out of use from the start (IW1 in catalog/index_withdrawal.h). Before one
//        comes back the records say so, which tells the next primary what is left to do.
//   IU2. One comes back when it has been found to agree, or has been built anew.
//   IU3. The operator's word that the command never ran brings all back, unless one was found to disagree.
#pragma once

#include <set>
#include <string>

#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

class IndexUpgrade {
 public:
  explicit IndexUpgrade(const RebuildTools& tools) : tools_(tools) {}

  Status open();  // It writes nothing.
  // Returns when all is done, or the task is cancelled.
  void run();
  // Until run() has tried each table once, or the deadline has come.
  void await_first_pass(io::Deadline deadline);
  Result<std::string> trust_indexes();  // IU3.

  // For `spillway status`.
  const std::string& trouble() const { return trouble_; }

 private:
  void note_pass();
  Status attempt();
  Status check_tables();
  Status store_withdrawal();
  Status for_each_table(Status (IndexUpgrade::*step)(ObjectId));
  Status check_and_mend(ObjectId id);
  Status check_rules(ObjectId id);
  Result<std::string> read_stage() const;
  Status write_stage(Bytes stage) const;

  const RebuildTools& tools_;
  io::Mutex judging_;  // So that the operator's word cannot overtake a finding.
  std::string trouble_;
  std::set<ObjectId> obey_their_rules_;
  bool has_made_a_pass_ = false;
  io::Signal passed_;
};

}  // namespace spillway::sql
