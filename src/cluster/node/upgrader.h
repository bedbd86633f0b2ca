// Upgrader is a node's part in `spillway upgrade`. docs/internals/upgrade.md tells how the parts work together. Only
// tasks of the role's worker may call it.
//   UP1. The command is needed only until the primary has the order. Database nodes carry all news from then on.
//   UP2. No node stops for a switch while a primary that can be reached still has clients.
//   UP3. A program is on record before it runs, and so is its trial.
//   UP4. Only a primary confirms a switch, once it and all participants have served for a while. Any participant
//        can undo it until then, and does so when the time is up.
//   UP5. A version becomes final only once all participants have stored that order, and so refuse to go back.
#pragma once

#include <memory>

#include "cluster/node/role.h"
#include "cluster/upgrade/programs.h"
#include "cluster/upgrade/upgrade_protocol.h"
#include "io/tasks/sync.h"
#include "io/tasks/wakeup.h"

namespace spillway::cluster {

// Before the role starts. It fails if the program cannot run on that directory, and changes nothing there.
Status adopt_final_version(io::Environment& environment, const std::string& directory,
                           const Program& program);

class Upgrader {
 public:
  // The directory is empty if the node has none.
  Upgrader(io::Environment& environment, const NodeSettings& node, std::string directory,
           VersionRecord record, Role& role, Programs& programs);

  const Program& running() const { return programs_.running(); }
  const Program& way_back() const { return record_.previous; }
  // The rest of a sentence that begins with the node's name. It is empty if all is well.
  std::string trouble() const;

 private:
  Result<UpgradeAnswer> answer(const io::Channel& channel, const UpgradeRequest& request);
  void serve(io::Channel& channel);
  UpgradeAnswer standing() const;
  Status accept(const UpgradeNews& news);
  void hear(const UpgradeNews& news);
  void settle(Verdict verdict, const std::string& reason = "");
  Result<Program> prepare(Switch kind);
  Result<Program> find_release(const std::string& release);

  void run();
  void keep_own_program();
  Status save();
  bool obey();
  void begin_trial();
  void catch_up();
  void raise_final_version();
  void leave();
  void exchange();
  void judge(const std::string& laggard);

  bool is_backup_server() const { return self_.kind == NodeKind::backup; }
  bool takes_part() const { return !is_backup_server() && order_.includes(self_.name); }
  bool is_pending() const { return record_.news.verdict == Verdict::pending; }
  bool awaits_trial() const;
  bool has_missed_a_switch() const;
  const std::string& clusters_release() const;
  ClusterVersion ordered_final_version() const;
  std::vector<Participant> others(bool only_participants) const;
  std::string obstacle_to_service() const;

  io::Environment& environment_;
  const ClusterId cluster_;
  const NodeRecord self_;
  const std::string directory_;
  Role& role_;
  Programs& programs_;

  VersionRecord record_;
  UpgradeOrder order_;  // That of the record.
  VersionRecord saved_;
  io::Mutex saving_;
  io::Mutex preparing_;
  Program prepared_;
  uint64_t prepared_for_ = 0;

  const io::Instant started_ = io::now();
  std::optional<io::Instant> serving_since_;
  std::string obstacle_;  // To a confirmation, or to catching up.
  io::Instant next_try_to_catch_up_;
  bool is_leaving_ = false;
  io::Wakeup has_news_;

  // The role's server lives longer than this, and so holds it weakly.
  const std::shared_ptr<Upgrader*> handle_ = std::make_shared<Upgrader*>(this);
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
