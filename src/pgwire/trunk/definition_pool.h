// DefinitionPool lets resumed sessions share the definitions of equal statements, as those that have prepared them
// on this node do through their plans. Otherwise a primary would need far more memory than its predecessor (M1).
// Any thread may call it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "base/latch.h"
#include "io/crypto.h"
#include "sql/state/session_profile.h"

namespace spillway::pgwire::trunk {

using Definition = std::shared_ptr<const sql::StatementDefinition>;

class DefinitionPool {
 public:
  // It keeps no definition alive. Null if `decode` gives that.
  Definition find_or_add(Bytes encoded, absl::FunctionRef<Definition(Bytes)> decode);

 private:
  Latch latch_;
  std::map<io::Digest, Definition::weak_type> definitions_;
  size_t size_after_sweep_ = 0;
};

}  // namespace spillway::pgwire::trunk
