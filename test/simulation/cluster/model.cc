#include "model.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

namespace spillway::simulation {

std::string to_string(const Row& row) {
  constexpr std::array names = {"account", "receipt", "the head of archive", "archive row", "wallet"};
  return fmt::format("{} {}", names.at(static_cast<size_t>(row.table)), row.number);
}

TransactionNumber Model::begin(bool is_serializable) {
  transactions_.push_back({.is_serializable = is_serializable, .begun_at = now()});
  return transactions_.size() - 1;
}

void Model::note_read(TransactionNumber reader, const RowRead& read) {
  transactions_[reader].reads[read.row] = read.writer;
}

void Model::note_write(TransactionNumber writer, Row row, int64_t amount) {
  Record& record = transactions_[writer];
  record.writes[row] = {.replaced = record.reads.at(row), .amount = amount};
}

void Model::note_commit_request(TransactionNumber number) {
  transactions_[number].commit_requested_at = now();
  latest_to_commit_ = number;
}
void Model::note_place_in_log(TransactionNumber number) { transactions_[number].placed_at = now(); }

std::optional<Row> Model::newest_row_in(Table table) const {
  const std::map<Row, Write>& writes = transactions_[latest_to_commit_].writes;
  const auto write = writes.lower_bound({table, 0});
  return write != writes.end() && write->first.table == table ? std::optional(write->first) : std::nullopt;
}

std::optional<int64_t> Model::amount_written(TransactionNumber writer, Row row) const {
  if (writer >= transactions_.size()) return std::nullopt;
  const auto write = transactions_[writer].writes.find(row);
  return write == transactions_[writer].writes.end() ? std::nullopt : std::optional(write->second.amount);
}

void Model::acknowledge(TransactionNumber number) {
  show(number);
  latest_acknowledged_begin_ = std::max(latest_acknowledged_begin_, transactions_[number].begun_at);
}

void Model::refuse(TransactionNumber number) {
  transactions_[number].is_refused = true;
  if (transactions_[number].shown_at != never) {
    violate(fmt::format("Z2: transaction {} was refused after it had been shown", number));
  }
}

void Model::show(TransactionNumber number) {
  for (std::vector<TransactionNumber> pending{number}; !pending.empty();) {
    const TransactionNumber next = pending.back();
    pending.pop_back();
    Record& record = transactions_[next];
    if (record.shown_at != never) continue;
    record.shown_at = now();
    if (record.is_refused || record.commit_requested_at == never) {
      violate(fmt::format("Z2: transaction {} was shown, and has not committed", next));
    }
    for (const auto& [row, writer] : record.reads) pending.push_back(writer);
    for (const auto& [row, write] : record.writes) {
      const auto [rival, is_first] = successors_.try_emplace({row, write.replaced}, next);
      if (is_first) continue;
      violate(fmt::format("Z1: transaction {} was shown, and is lost: {} replaced the same version of {}",
                          rival->second, next, to_string(row)));
    }
  }
}

TransactionNumber Model::successor_of(Row row, TransactionNumber writer) const {
  const auto successor = successors_.find({row, writer});
  return successor == successors_.end() ? nobody : successor->second;
}

void Model::show_read(const RowRead& read) {
  show(read.writer);
  const TransactionNumber successor = successor_of(read.row, read.writer);
  if (successor != nobody && transactions_[successor].shown_at < read.asked_at) {
    violate(fmt::format("Z3: a read of {} found the version of transaction {}, after {} had been shown",
                        to_string(read.row), read.writer, successor));
  }
  if (read.writer != nobody) return;
  const auto duplicate = duplicates_shown_at_.find(read.row);
  if (duplicate != duplicates_shown_at_.end() && duplicate->second < read.asked_at) {
    violate(fmt::format("Z3: {} is absent, after an insert was told that it exists", to_string(read.row)));
  }
}

void Model::show_duplicate(Row row) { duplicates_shown_at_.try_emplace(row, now()); }

void Model::check_snapshot(std::span<const RowRead> reads) {
  if (reads.empty()) return;
  // Z3 has dealt with whatever was shown before the snapshot was asked for.
  const Moment asked_at = std::ranges::min(reads, {}, &RowRead::asked_at).asked_at;
  std::set<TransactionNumber> included;
  Moment latest_begin = 0;
  std::vector<TransactionNumber> pending;
  for (const RowRead& read : reads) pending.push_back(read.writer);
  while (!pending.empty()) {
    const TransactionNumber next = pending.back();
    pending.pop_back();
    const Record& record = transactions_[next];
    if (record.shown_at < asked_at || !included.insert(next).second) continue;
    latest_begin = std::max(latest_begin, record.begun_at);
    for (const auto& [row, writer] : record.reads) pending.push_back(writer);
  }
  for (const RowRead& read : reads) {
    const TransactionNumber missing = successor_of(read.row, read.writer);
    if (missing == nobody) continue;
    if (included.contains(missing) || transactions_[missing].shown_at < latest_begin) {
      violate(
          fmt::format("Z4: a snapshot lacks what transaction {} did to {}, and has something that came later",
                      missing, to_string(read.row)));
    }
  }
}

void Model::show_fed(TransactionNumber number, const std::map<Row, int64_t>& amounts,
                     std::map<Row, TransactionNumber>& copy) {
  const auto is_written = [&](const auto& fed) { return amount_written(number, fed.first) == fed.second; };
  if (amounts.empty() || !std::ranges::all_of(amounts, is_written) ||
      amounts.size() != transactions_[number].writes.size())
    return violate(fmt::format("Z6: the feed has other changes than transaction {} made", number));
  show(number);
  for (const auto& [row, write] : transactions_[number].writes) {
    if (const TransactionNumber last = std::exchange(copy[row], number); last != write.replaced) {
      violate(fmt::format("Z6: for {}, the feed has transaction {} after {}, and not after {}",
                          to_string(row), number, last, write.replaced));
    }
  }
}

void Model::check_serializability() {
  for (TransactionNumber number = 1; number < transactions_.size(); ++number) {
    const Record& record = transactions_[number];
    if (!record.is_serializable || record.shown_at == never || record.writes.empty()) continue;
    for (const auto& [row, writer] : record.reads) {
      const TransactionNumber successor = successor_of(row, writer);
      if (successor == nobody || transactions_[successor].placed_at > record.commit_requested_at) continue;
      violate(fmt::format("Z5: transaction {} committed, although {} had replaced {}, which it read", number,
                          successor, to_string(row)));
    }
  }
}

void Model::violate(std::string what) {
  spdlog::critical("{}", what);
  if (violation_.empty()) violation_ = std::move(what);
}

}  // namespace spillway::simulation
