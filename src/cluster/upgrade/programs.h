// The programs that a node's process can turn into: the one at the path from which it was started, and those that it
// has run. cli/node/program_files.h has the real ones. Only tasks of the role's worker may call it.
#pragma once

#include "cluster/upgrade/version_record.h"

namespace spillway::cluster {

class Programs {
 public:
  virtual ~Programs() = default;

  virtual const Program& running() const = 0;

  // Each runs a program against the node's settings and directory, which changes nothing.
  virtual Result<Program> try_installed() = 0;
  virtual Status try_out(const Program& program) = 0;

  // Makes a durable copy of one that runs or has been tried, if the node has a place for that.
  virtual Status keep(const Program& program) = 0;
  virtual void keep_only_those_of(const VersionRecord& record) = 0;
  virtual Status save(const VersionRecord& record) = 0;

  // It returns at once. The role then stops, and the record's wanted program takes its place. If that is on trial
  // and dies or hangs before end_trial(), the current one comes back.
  virtual void switch_over(const VersionRecord& record) = 0;
  virtual void end_trial() = 0;
};

}  // namespace spillway::cluster
