// KeptLabels remembers which values the labels in PL/pgSQL meant when one session first ran their statements.
// PostgreSQL prepares each such statement once for a session, so a label follows its value through a
// renaming.
//   KL1. A statement is read anew once its function, one of its relations or the search path has changed.
//   KL2. It keeps at most one schema alive.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "sql/procedural/function_plans.h"

namespace spillway::sql::procedural {

class KeptLabels {
 public:
  explicit KeptLabels(const SessionState& session) : session_(session) {}

  // Whenever a plan with labels is about to run. It is for the session's present schema.
  void note(FunctionCache::Key function, FragmentId fragment, const Plan& plan);
  std::vector<EnumLiteral> of(FunctionCache::Key function, FragmentId fragment);
  // Then the session cannot share the function's plans.
  bool has_renamed(FunctionCache::Key function);

 private:
  struct Entry {
    std::vector<EnumLiteral> literals;
    std::vector<ObjectId> objects;  // KL1.
    SearchPath search_path;
  };

  void follow_schema();

  const SessionState& session_;
  std::shared_ptr<const Schema> schema_;  // All entries hold for it.
  std::map<std::pair<FunctionCache::Key, FragmentId>, Entry> entries_;
};

}  // namespace spillway::sql::procedural
