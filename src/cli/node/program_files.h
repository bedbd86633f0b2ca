// The real programs of a node. It holds each as an open file, since installing a package deletes the old one.
//   PF1. It runs only the file at the path from which the node was started, or one that has been there. Nothing that
//        comes over the network names a file.
#pragma once

#include <csignal>
#include <memory>

#include "cli/node/inheritance.h"
#include "cli/node/program_directory.h"
#include "cluster/node/role.h"
#include "cluster/upgrade/programs.h"
#include "io/real/blocking_calls.h"
#include "io/real/directory_lock.h"

namespace spillway::cli {

class ProgramFiles final : public cluster::Programs {
 public:
  struct Options {
    ClusterId cluster{};
    std::string node;
    std::string directory;  // See ProgramDirectory.
    std::string pid_file;
  };

  // By which switch_over() calls the main thread.
  static int switch_signal() { return SIGRTMIN; }

  // Before the node has done anything. It does not return if another program is on record, or in a guard that is
  // not needed.
  static Result<std::unique_ptr<ProgramFiles>> open(const Options& options);

  const cluster::VersionRecord& record() const { return inheritance_.record; }
  // Each gives it only once. The keeper's vote comes only with the lock, which has kept all others out.
  std::optional<io::DirectoryLock> take_lock_on(const std::string& directory);
  cluster::Bequest take_bequest();

  // For the main thread, at the signal: the first before the role stops, and the second after that. The second
  // returns only if it fails.
  bool is_switch_due() const { return is_switch_due_; }
  void begin_switch(const std::shared_ptr<memory::Segment>& memory);
  Status finish_switch(Bytes role_state, const std::optional<io::DirectoryLock>& lock);

  const cluster::Program& running() const override { return running_; }
  Result<cluster::Program> try_installed() override;
  Status try_out(const cluster::Program& program) override;
  Status keep(const cluster::Program& program) override;
  void keep_only_those_of(const cluster::VersionRecord& record) override;
  Status save(const cluster::VersionRecord& record) override;
  void switch_over(const cluster::VersionRecord& record) override;
  void end_trial() override;

 private:
  using File = std::shared_ptr<const io::Descriptor>;

  ProgramFiles(const Options& options, Inheritance inheritance);
  Status start_afresh(const Options& options);
  Result<File> file_of(const cluster::Program& program);
  Result<cluster::Program> check(const File& file);
  void list_files();
  template <typename Call>
  std::invoke_result_t<Call> blocking(Call call);

  const cluster::Program running_ = this_program();
  const io::Cores cores_ = io::available_cores();  // Before the node confines itself.
  const ProgramDirectory directory_;
  Inheritance inheritance_;
  std::map<std::string, File> files_;  // By their ids.
  bool is_heir_ = false;
  std::atomic<bool> is_switch_due_ = false;
  io::BlockingCalls calls_{3};
};

}  // namespace spillway::cli
