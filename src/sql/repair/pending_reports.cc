#include "sql/repair/pending_reports.h"

#include "base/codec.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/records.h"

namespace spillway::sql {
namespace {

constexpr PageId no_page_named{UINT64_MAX};

std::string key_of_report(TreeId tree) {
  std::string key;
  Encoder(key).put(RecordKind::repair_report).put(tree);
  return key;
}

PendingReport decode_report(Bytes key, Bytes record) {
  PendingReport report{Decoder(key.substr(1)).get<TreeId>()};
  Decoder in(record);
  if (const auto page = in.get<PageId>(); page != no_page_named) report.page = page;
  report.table = in.get_sized();
  report.text = in.get_sized();
  while (in.ok() && !in.at_end())
    report.doubted_keys.push_back({in.get<ObjectId>(), in.get<ObjectId>(), std::string(in.get_sized())});
  or_fail(in.finish("report of a repair"));
  return report;
}

}  // namespace

std::vector<PendingReport> PendingReport::read_all(Database& database) {
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  const std::string begin(1, static_cast<char>(RecordKind::repair_report));
  const std::string end(1, static_cast<char>(begin[0] + 1));
  std::vector<PendingReport> reports;
  Cursor cursor = or_fail(transaction.scan(first_tree, {begin, end}));
  while (or_fail(cursor.next())) reports.push_back(decode_report(cursor.key(), cursor.value()));
  return reports;
}

void PendingReport::store(Transaction& transaction) const {
  std::string record;
  Encoder out(record);
  out.put(page.value_or(no_page_named)).put_sized(table).put_sized(text);
  for (const DoubtedKey& key : doubted_keys) out.put(key.table).put(key.key).put_sized(key.description);
  or_fail(transaction.put(first_tree, key_of_report(replaced_tree), record));
}

void PendingReport::erase(Database& database) const {
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));
  or_fail(transaction.erase(first_tree, key_of_report(replaced_tree)));
  or_fail(transaction.commit());
}

}  // namespace spillway::sql
