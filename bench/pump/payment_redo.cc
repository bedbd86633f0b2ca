#include "pump/payment_redo.h"

#include <algorithm>
#include <cmath>

#include "base/preload.h"
#include "pool/local/directory.h"

namespace spillway::bench {
namespace {

constexpr uint64_t pages_per_region = pool::Directory::pages_per_region;
// The database's own pages are in the first region, and the allocator looks at the start of each.
constexpr uint64_t first_page = 8 * pages_per_region;
constexpr uint64_t unused_pages_per_region = 2048;
constexpr RootId root{first_page + 7};

constexpr double merchants = 3'000'000;
constexpr uint64_t accounts_per_leaf = 36;
constexpr size_t account_bytes = 410;
constexpr size_t room_in_a_leaf = 15'800;
constexpr size_t key_and_slot_bytes = 22;
constexpr size_t most_row_bytes = 2000;
constexpr size_t noise_bytes = 16 * KiB;

}  // namespace

PaymentRedo::PaymentRedo(uint64_t first_leaf, uint64_t leaf_count, size_t row_bytes)
    : first_leaf_(first_leaf),
      row_bytes_(row_bytes),
      rows_per_leaf_(room_in_a_leaf / (row_bytes + key_and_slot_bytes)),
      leaves_(leaf_count),
      random_(first_leaf + 1) {
  CHECK(leaf_count >= 8 && row_bytes <= most_row_bytes);
  while (noise_.size() < noise_bytes + most_row_bytes) noise_ += bytes_of(random_.next());
}

PageId PaymentRedo::page_of(uint64_t leaf) const {
  constexpr uint64_t used = pages_per_region - unused_pages_per_region;
  const uint64_t number = first_leaf_ + leaf;
  return PageId{first_page + number / used * pages_per_region + unused_pages_per_region + number % used};
}

// An eighth of the leaves hold merchants, three eighths wallets, and half of them payments.
PaymentRedo::Payment PaymentRedo::draw() {
  const uint64_t eighth = leaves_.size() / 8;
  const double uniform = static_cast<double>(random_.next() >> 11) * 0x1p-53;
  const auto merchant = static_cast<uint64_t>(5 * std::expm1(uniform * std::log(1 + merchants / 5)));
  const Payment payment{merchant / accounts_per_leaf % eighth, eighth + random_.below(3 * eighth),
                        4 * eighth + random_.below(4 * eighth)};
  for (const uint64_t leaf : payment) preload(&leaves_[leaf], sizeof(Leaf));
  return payment;
}

bool PaymentRedo::try_to_pay(const Payment& payment) {
  if (std::ranges::any_of(payment, [this](uint64_t leaf) { return leaves_[leaf].is_unplaced; })) return false;
  const auto [merchant, wallet, row] = payment;
  if (leaves_[row].count >= rows_per_leaf_) {
    format(row);  // That is as much log as a split.
    return false;
  }
  update(merchant);
  update(wallet);
  begin_change(row);
  const std::array<uint64_t, 2> key{random_.next(), ++serial_};
  builder_.insert(bytes_of(key), noise(key[0], row_bytes_));
  finish_group();
  return true;
}

void PaymentRedo::format(uint64_t leaf) {
  builder_.begin_format(page_of(leaf), {.root = root});
  note_record(leaf);
  if (leaf < leaves_.size() / 8 * 4) {
    for (uint64_t row = 0; row < accounts_per_leaf; ++row) {
      write_account(leaf, row, 0, new_value_);
      builder_.add_entry({bytes_of(big_endian(row)), new_value_});
    }
  } else {
    // At first they are unevenly full, or all would split at once.
    const bool is_split = leaves_[leaf].count > 0;
    leaves_[leaf].count = rows_per_leaf_ / 2 + (is_split ? 0 : random_.below(rows_per_leaf_ / 2));
    for (uint64_t row = 0; row < leaves_[leaf].count; ++row) {
      const std::array<uint64_t, 2> key{big_endian(row << 52), 0};
      builder_.add_entry({bytes_of(key), noise(random_.next(), row_bytes_)});
    }
  }
  finish_group();
}

void PaymentRedo::on_placed(Lsn start, absl::FunctionRef<void(const page::Record&)> visit) {
  page::RecordReader records(groups_, start);
  for (const uint64_t leaf : changed_leaves_) {
    const std::optional<page::Record> record = records.next();
    CHECK(record.has_value());
    leaves_[leaf].version = record->lsn;
    leaves_[leaf].is_unplaced = false;
    visit(*record);
  }
  changed_leaves_.clear();
  groups_.clear();
  group_count_ = 0;
}

Bytes PaymentRedo::noise(uint64_t seed, size_t size) const {
  return Bytes(noise_).substr(seed % noise_bytes, size);
}

// Each change alters two bytes of the balance.
void PaymentRedo::write_account(uint64_t leaf, uint64_t row, uint64_t changes, std::string& value) const {
  value = noise((leaf * accounts_per_leaf + row) * 8191, account_bytes);
  store(value.data(), changes * 0x1111 & 0xffff);
}

// The rows of a leaf take turns.
void PaymentRedo::update(uint64_t leaf) {
  const uint64_t row = leaves_[leaf].count % accounts_per_leaf;
  const uint64_t changes = leaves_[leaf].count / accounts_per_leaf;
  write_account(leaf, row, changes, old_value_);
  write_account(leaf, row, changes + 1, new_value_);
  begin_change(leaf);
  builder_.update(bytes_of(big_endian(row)), old_value_, new_value_);
}

void PaymentRedo::begin_change(uint64_t leaf) {
  builder_.begin_change(page_of(leaf), leaves_[leaf].version, root);
  ++leaves_[leaf].count;
  note_record(leaf);
}

void PaymentRedo::note_record(uint64_t leaf) {
  leaves_[leaf].is_unplaced = true;
  changed_leaves_.push_back(leaf);
}

void PaymentRedo::finish_group() {
  groups_ += builder_.finish();
  builder_.clear();
  ++group_count_;
}

}  // namespace spillway::bench
