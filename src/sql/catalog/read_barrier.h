// ReadBarrier is how a standby knows that it is not stale. Any task may call it.
//   RB1. When await() succeeds, the standby has applied every commit that was acknowledged before request().
#pragma once

#include <cstdint>

#include "spillway/status.h"
#include "sql/catalog/head.h"

namespace spillway::sql {

class ReadBarrier {
 public:
  enum class Ticket : uint64_t {};

  // It never suspends.
  virtual Ticket request() = 0;
  // Fails as unavailable within seconds, and heeds the task's InterruptScope.
  virtual Status await(Ticket ticket) = 0;

  // The log that has been applied must hold this head or a later one, as Seal::least_head() says on the
  // primary.
  virtual HeadCounter least_head() const = 0;
  // It rises whenever that changes, and is cheaper to ask for.
  virtual uint64_t changes_of_least_head() const = 0;

 protected:
  ~ReadBarrier() = default;
};

}  // namespace spillway::sql
