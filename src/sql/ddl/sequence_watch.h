// Watches the sequences of a table during one schema change, for the transaction's Overtakers.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/catalog/counter.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {

class SequenceWatch {
 public:
  // Before the change waits for anything. `relation` is any name of the table's.
  SequenceWatch(SessionState& session, std::string_view relation);

  // Once it has locked out the writers. `table` is as the change found it when it got its first lock.
  void note_overtakers(const Table& table);

 private:
  struct Watched {
    std::shared_ptr<Counter> counter;
    Int128 position;
    std::optional<int64_t> own_number;
  };

  std::optional<int64_t> own_number_of(const Counter& counter) const;

  SessionState& session_;
  std::vector<Watched> watched_;
};

}  // namespace spillway::sql
