// A whole database in one directory and one process: the engine, one storage node and their threads.
// Any ordinary threads may call it at once. examples/embedded.cc shows its use.
//   E1. A commit is on that directory's disk when it returns. There is no second copy.
//   E2. It opens no port, and keeps other processes out of the directory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "spillway/status.h"
#include "spillway/transaction.h"

namespace spillway {

struct EmbeddedOptions {
  uint64_t cache_bytes = uint64_t{256} << 20;
  uint64_t log_limit_bytes = uint64_t{256} << 20;
  size_t workers = 4;  // Threads for bodies. Storage and the log have their own.
};

class EmbeddedDatabase {
 public:
  // Makes a new database if the directory has none.
  static Result<std::unique_ptr<EmbeddedDatabase>> open(const std::string& directory,
                                                        const EmbeddedOptions& options = {});
  // No call may be under way.
  ~EmbeddedDatabase();

  // Begins a transaction, calls `body`, and commits unless that has failed or thrown. After a conflict or a
  // deadlock it starts again, so `body` may be called several times. It runs on one of the workers, where it
  // should wait for nothing but the transaction.
  Status transact(const std::function<Status(Transaction&)>& body, const TransactionOptions& options = {});
  // Calls `work` in the same way, once, for whatever else the engine offers.
  Status run(const std::function<Status(Database&)>& work);

 private:
  struct Parts;

  explicit EmbeddedDatabase(const EmbeddedOptions& options);

  std::unique_ptr<Parts> parts_;
};

}  // namespace spillway
