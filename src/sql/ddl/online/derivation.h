// A Derivation says what a schema change makes of each row of a table: an entry in each of some new trees,
// its targets. It may also just look at the rows, to refuse those that break a new constraint.
//   DV1. The same row always gives the same entries, so that those of a row's old version can be taken out.
//   DV2. No key of a target begins with another of its keys.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "spillway/online.h"

namespace spillway::sql {

class Derivation {
 public:
  struct Target {
    bool is_unique;  // Two rows may give the same key, and that is an error.
  };

  struct Entry {
    bool operator==(const Entry&) const = default;

    bool exists = false;  // A partial index has none for some rows.
    std::string key;
    std::string value;
    std::vector<std::string> more_keys;  // An inverted index has several for a row, with one value.
  };

  // One for each task.
  class Mapper {
   public:
    virtual ~Mapper() = default;
    // A hint that this row will be mapped soon.
    virtual void prefetch(Bytes key) = 0;
    // Sets one entry for each target, or throws.
    virtual void map(Bytes key, Bytes value, std::span<Entry> entries) = 0;
  };

  virtual ~Derivation() = default;

  virtual std::span<const Target> targets() const = 0;
  // Whether the rows should be mapped for the first time in the order of their keys, as for numbering them.
  virtual bool wants_key_order() const = 0;
  // The parts of a row's value on which nothing depends, as far as they lie at the same place in every row.
  virtual std::vector<ChangeFeed::ByteSpan> unused_bytes() const = 0;
  virtual std::unique_ptr<Mapper> new_mapper() = 0;
  [[noreturn]] virtual void fail_duplicate(size_t target) const = 0;
};

}  // namespace spillway::sql
