// Refusals remembers which rows the last refusal of a repair has named, so that the operator's consent covers
// no others. Example: a refusal names one leaf; a second drops out of the cache; `--discard-rows` follows.
//   RF1. A refusal is durable before it is shown. A failover is the likeliest way to lose the second leaf.
//   RF2. If the tree has had no refusal, consent covers what the command names: one page, or the whole tree.
#pragma once

#include <optional>

#include "io/tasks/sync.h"
#include "spillway/online.h"
#include "txn/engine/engine.h"

namespace spillway::txn {

class Refusals {
 public:
  Status record(Engine& engine, TreeId tree, const Salvage& losses);
  static Result<bool> is_covered_by_consent(Engine& engine, TreeId tree, const Salvage& losses,
                                            std::optional<PageId> named_page);

 private:
  io::Mutex recording_;
};

}  // namespace spillway::txn
