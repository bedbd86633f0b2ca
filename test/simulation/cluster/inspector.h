// Inspector runs `status` whenever the Truth has a defect, all through a run. Healthy is a violation if one
// and the same defect has lasted from before the question, by as long as the cluster is given to notice it,
// until after the answer (S1).
#pragma once

#include <set>

#include "operator.h"
#include "truth.h"

namespace spillway::simulation {

class Inspector {
 public:
  Inspector(io::Simulation& simulation, Cluster& cluster, const Truth& truth, const Operator& the_operator,
            Bank& bank, Tally& tally);
  ~Inspector() { machine_.crash(); }

  // Call it after each change to the world, so that two defects in a row are not taken for one.
  void observe();

 private:
  void inspect();
  // Empty if there is none.
  std::string defect_overdue_at(io::Instant time) const;

  Cluster& cluster_;
  const Truth& truth_;
  const Operator& operator_;
  Bank& bank_;
  Tally& tally_;
  io::Machine& machine_;
  std::set<std::string> known_nodes_;  // One that the cluster has never heard of cannot be missed.
  std::map<std::string, io::Instant> to_be_noticed_at_;
  io::Signal found_defect_;
};

}  // namespace spillway::simulation
