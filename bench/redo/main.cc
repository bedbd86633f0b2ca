// What the redo of one payment costs to write, to read and to apply, with all of it in the processor's cache.
// The rows are of the yardstick's sizes. docs/internals/page-and-redo-format.md has the format.
#include <benchmark/benchmark.h>

#include <array>
#include <memory>
#include <string>

#include "base/check.h"
#include "io/random.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::page {
namespace {

constexpr size_t payments = 128;  // They fit into one leaf.
constexpr size_t account_bytes = 400;
constexpr size_t payment_bytes = 64;
constexpr Lsn log_start{100 * GiB};

// A leaf each of payments, wallets and merchants, and the log of some payments.
class Ledger {
 public:
  Ledger() {
    for (uint32_t tree = 0; tree < leaves_.size(); ++tree) {
      redo_.begin_format(PageId{1'000'000 + tree}, {.root = RootId{10 + tree}});
      if (tree > 0) redo_.add_entry({account_key(tree), accounts_[tree]});
    }
    commit();
    start_ = end_;
    log_.clear();
    first_leaves_ = leaves_;
    for (size_t count = 0; count < payments; ++count) {
      write_payment();
      commit();
    }
  }

  Bytes write_payment() {
    redo_.clear();
    std::array<char, 17> key{};
    store(key.data() + 9, random_.next());
    redo_.begin_change(leaves_[0]);
    redo_.insert({key.data(), key.size()}, Bytes(accounts_[0]).substr(0, payment_bytes));
    const uint64_t amount = 1 + random_.below(20'000);
    for (const size_t tree : {1, 2}) {
      store(accounts_[tree].data(), load<uint64_t>(leaves_[tree].value(0).data()) + amount);
      redo_.begin_change(leaves_[tree]);
      redo_.update(account_key(tree), leaves_[tree].value(0), accounts_[tree]);
    }
    return redo_.finish();
  }

  RecordReader records() const { return {log_, start_}; }
  size_t log_bytes() const { return log_.size(); }
  void rewind() { leaves_ = first_leaves_; }
  Page& leaf_of(const Record& record) { return leaves_[raw(record.page) % 4]; }

 private:
  static Bytes account_key(size_t tree) { return tree == 1 ? "a wallet." : "shop."; }

  void commit() {
    const Bytes group = redo_.finish();
    RecordReader reader(group, end_);
    while (const std::optional<Record> record = reader.next()) CHECK_OK(apply(*record, leaf_of(*record)));
    log_ += group;
    end_ += group.size();
  }

  io::Random random_{1};
  GroupBuilder redo_;
  std::vector<std::string> accounts_{3, std::string(account_bytes, 'x')};
  std::array<Page, 3> leaves_{};
  std::array<Page, 3> first_leaves_{};
  std::string log_;
  Lsn start_ = log_start;
  Lsn end_ = log_start;
};

// Each iteration is one payment.
template <auto pass>
void for_each_payment(benchmark::State& state) {
  const auto ledger = std::make_unique<Ledger>();
  while (state.KeepRunningBatch(payments)) pass(*ledger);
  state.counters["bytes"] = static_cast<double>(ledger->log_bytes()) / payments;
}

void write(Ledger& ledger) {
  for (size_t count = 0; count < payments; ++count) benchmark::DoNotOptimize(ledger.write_payment());
}

void read_records(Ledger& ledger) {
  for (RecordReader reader = ledger.records(); const std::optional<Record> record = reader.next();)
    benchmark::DoNotOptimize(raw(record->page) + raw(record->previous) + raw(record->root));
}

void read_edits(Ledger& ledger) {
  for (RecordReader reader = ledger.records(); const std::optional<Record> record = reader.next();) {
    for (Decoder in(record->payload); const std::optional<Edit> edit = read_edit(in);)
      benchmark::DoNotOptimize(edit->key.size() + edit->offset + edit->after.size());
  }
}

template <Status (*how)(const Record&, Page&)>
void apply_all(Ledger& ledger) {
  ledger.rewind();
  for (RecordReader reader = ledger.records(); const std::optional<Record> record = reader.next();)
    CHECK_OK(how(*record, ledger.leaf_of(*record)));
}

BENCHMARK(for_each_payment<write>);
BENCHMARK(for_each_payment<read_records>);
BENCHMARK(for_each_payment<read_edits>);
BENCHMARK(for_each_payment<apply_all<apply_to_cache>>);
BENCHMARK(for_each_payment<apply_all<apply>>);

}  // namespace
}  // namespace spillway::page

BENCHMARK_MAIN();
