// PaymentRedo makes up the redo of payments, for leaves that belong to no tree. A payment updates a merchant,
// drawn by Zipf's law, and a wallet, and inserts a row at random. The accounts are of the yardstick's size.
// It keeps no page, since each row follows from the number of changes to its leaf. The redo is sound all the
// same: stores and memory nodes apply it, and its proofs hold.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <string>
#include <vector>

#include "io/random.h"
#include "page/group_builder.h"

namespace spillway::bench {

class PaymentRedo {
 public:
  using Payment = std::array<uint64_t, 3>;  // The leaves of its merchant, its wallet and its new row.

  // It owns so many of the pump's leaves from `first_leaf` on, and numbers them from zero.
  PaymentRedo(uint64_t first_leaf, uint64_t leaf_count, size_t row_bytes);

  uint64_t leaf_count() const { return leaves_.size(); }
  PageId page_of(uint64_t leaf) const;

  Payment draw();
  // Both add to groups(). False if some of those must get their place in the log first.
  bool try_to_pay(const Payment& payment);
  void format(uint64_t leaf);

  Bytes groups() const { return groups_; }
  size_t group_count() const { return group_count_; }
  // Shows their records, and begins anew.
  void on_placed(Lsn start, absl::FunctionRef<void(const page::Record&)> visit);

 private:
  struct Leaf {
    Lsn version{};
    uint32_t count = 0;  // Of the changes to its accounts, or of its payments.
    bool is_unplaced = false;
  };

  Bytes noise(uint64_t seed, size_t size) const;
  void write_account(uint64_t leaf, uint64_t row, uint64_t changes, std::string& value) const;
  void update(uint64_t leaf);
  void begin_change(uint64_t leaf);
  void note_record(uint64_t leaf);
  void finish_group();

  const uint64_t first_leaf_;
  const size_t row_bytes_;
  const uint32_t rows_per_leaf_;
  std::vector<Leaf> leaves_;
  io::Random random_;
  std::string noise_;
  uint64_t serial_ = 0;

  page::GroupBuilder builder_;
  std::string old_value_;
  std::string new_value_;
  std::string groups_;
  size_t group_count_ = 0;
  std::vector<uint64_t> changed_leaves_;  // One for each record in groups_.
};

}  // namespace spillway::bench
