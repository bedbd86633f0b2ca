// Earlier versions could leave an index in disagreement with its table, and pages of a dropped tree behind.
// Nothing recorded either, nor which version made an index. So a database from before 0.5.0 is checked once:
// each table is read and compared with its indexes, and those that disagree are built anew. Last come the
// tables' rules (rule_upgrade.h) and the strays. Tasks of one worker may call IndexUpgrade.
//   IU1. All secondary indexes are out of use from the start (IW1 in catalog/index_withdrawal.h). Before one
//        comes back the records say so, which tells the next primary what is left to do.
//   IU2. One comes back when it has been found to agree, or has been built anew.
//   IU3. The operator's word that `verify-rows` passed before the upgrade brings them back sooner, unless one
//        was found to disagree. It does not cover an expression that this version may compute otherwise.
//   IU4. Once the check is recorded as done, this version has read every table and compared every index,
//        whatever the operator has said.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "sql/catalog/index_withdrawal.h"
#include "sql/repair/rebuild.h"

namespace spillway::sql {

class IndexUpgrade {
 public:
  explicit IndexUpgrade(const RebuildTools& tools) : tools_(tools) {}

  Status open();  // It writes nothing.
  // Returns when all is done, or the task is cancelled.
  void run();
  // After run(). It keeps notes() current, and returns once there are none, or the task is cancelled.
  void keep_notes();
  // Until run() has tried each table that has an index out of use, or the deadline has come. Only the first
  // primary waits, since the clients of a later one have been served already, and are owed a quick failover.
  void await_first_pass(io::Deadline deadline);
  Result<std::string> trust_indexes();  // IU3.

  // Whether this version has read all of it, so that no redo of an earlier one is left to fail.
  bool has_read(ObjectId table) const { return is_done_ || compared_.contains(table); }

  // For `spillway status`.
  const std::string& trouble() const { return trouble_; }
  const std::vector<std::string>& notes() const { return notes_; }  // They leave the cluster healthy.

 private:
  void note_pass();
  Status attempt();
  Status check_tables();
  Status store_withdrawal();
  Status check_and_mend(ObjectId id);
  Status check_rules(ObjectId id, const UpgradeStage& stage);
  Result<UpgradeStage> read_stage() const;
  Status write_stage(const UpgradeStage& stage) const;

  const RebuildTools& tools_;
  io::Mutex judging_;  // So that the operator's word cannot overtake a finding.
  std::string trouble_;
  std::vector<std::string> notes_;
  bool is_done_ = false;
  bool has_taken_over_ = false;  // An earlier primary has begun the check.
  std::set<ObjectId> compared_;
  std::set<ObjectId> obey_their_rules_;
  bool has_made_a_pass_ = false;
  io::Signal passed_;
};

}  // namespace spillway::sql
