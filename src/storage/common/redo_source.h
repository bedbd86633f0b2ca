// RedoSource is where a page store gets its redo, and where it says what it no longer needs: the
// keeper on its own node, the keepers on others, or an archive. Only the store's worker calls it.
//   Q1. It yields only redo that is durable on a majority, in order, and whole groups at a time (R1).
//   Q2. Redo is gone only when a majority of each shard's holders have checkpointed beyond it (R9).
//   Q3. It yields only redo that continues provenance(), and moves that on first.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/tasks/clock.h"
#include "storage/common/provenance.h"
#include "storage/placement/store_report.h"

namespace spillway::storage {

// The records of a stretch of the log: all of them, or an excerpt of those that a store wants.
struct RedoBatch {
  Lsn start{};
  Lsn end{};
  bool is_excerpt = false;
  bool has_more = false;  // The next batch is on its way already.
  std::string bytes;      // Groups; in an excerpt, each record after its LSN.

  template <typename Visit>
  Status for_each_record(Visit visit) const {
    if (!is_excerpt) {
      page::RecordReader records(bytes, start);
      while (const std::optional<page::Record> record = records.next()) RETURN_IF_ERROR(visit(*record));
      return records.status();
    }
    Decoder in(bytes);
    while (!in.at_end()) {
      const auto lsn = in.get<Lsn>();
      if (lsn <= start || lsn >= end) in.fail();
      if (const std::optional<page::Record> record = page::read_record(in, lsn)) {
        RETURN_IF_ERROR(visit(*record));
      }
    }
    return in.finish("excerpt of the log");
  }
};

class RedoSource {
 public:
  virtual ~RedoSource() = default;

  // Waits for redo after `from`. The batch has at least the records of the `wanted` shards and of the
  // placement. Fails as not_found if that redo is gone, and as a conflict if the log is of another
  // history. Any other failure passes.
  virtual Status read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline deadline) = 0;
  // After a conflict: the keeper whose log lacks these pages. None if it is the one on this node.
  virtual std::optional<io::Address> denier() const { return std::nullopt; }
  // Where to go on from, after not_found.
  virtual Lsn oldest() const = 0;
  // How far the log has come, by the word of nodes that would know. Any failure passes.
  virtual Result<Lsn> find_end() = 0;
  // Whether it has lately heard nobody who would know if the log went on.
  virtual bool is_cut_off() const { return false; }
  // The most log that is kept for the store, if other nodes keep it and have said so.
  virtual std::optional<uint64_t> log_limit_bytes() const { return std::nullopt; }

  // `placement` is as of `report.applied` or later; null while the store does not know it.
  virtual void report(const StoreReport& report, const SharedPlacement& placement) = 0;

  // Whether the store may answer a primary.
  virtual bool admitted() const = 0;
  // Those of the keeper on this node, if there is one.
  virtual Status check_files() { return {}; }
  // The nodes that keep the log, other than this one.
  virtual std::vector<io::Address> keepers() const = 0;

  Provenance& provenance() { return provenance_; }
  const Provenance& provenance() const { return provenance_; }

 private:
  Provenance provenance_;
};

}  // namespace spillway::storage
