#include "sql/executor/operators/scan_helpers.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/page_reads.h"
#include "io/tasks/priority.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/helper_tasks.h"
#include "sql/executor/workspace.h"
#include "sql/settings/settings.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {
namespace {

constexpr size_t most_helpers_on_a_worker = 8;
// With much to spare, so that helpers never take the room that somebody needs.
constexpr size_t room_for_a_helper_bytes = 2 * MiB;

// What MemoryAccount::is_overdrawn() does for the account's own task.
class GrowthWatch {
 public:
  bool has_outgrown_its_room() {
    if (account_ == nullptr) return false;
    const size_t used = account_->used_bytes();
    if (used <= granted_bytes_ + grace_within_statement_bytes) return false;
    if (!account_->has_room(0, MemoryNeed::refusable)) return true;
    granted_bytes_ = used;
    return false;
  }

 private:
  const MemoryAccount* const account_ = MemoryContext::current().account;
  size_t granted_bytes_ = 0;
};

}  // namespace

size_t ScanHelpers::most_for(Execution& execution) {
  const int allowed = std::stoi(execution.settings().show("max_parallel_workers_per_gather"));
  const size_t most = std::min<size_t>(std::max(allowed, 0), execution.workspace().workers().worker_count());
  return most > 1 ? most : 0;
}

ScanHelpers::Places::Places(Execution& execution) : all_(execution.workspace().scan_helper_count()) {
  size_t wanted = most_for(execution);
  while (wanted > 0 && !has_memory_for(wanted * room_for_a_helper_bytes, MemoryNeed::spillable)) wanted /= 2;
  const size_t limit = most_helpers_on_a_worker * execution.workspace().workers().worker_count();
  size_t taken = all_.load();
  do {
    count_ = std::min(wanted, limit - taken);
  } while (!all_.compare_exchange_weak(taken, taken + count_));
}

ScanHelpers::ScanHelpers(Execution& execution, const Operator& scan, TreeId tree, const KeyRange& range,
                         PartSet unwanted)
    : execution_(execution), scan_(scan), unwanted_(unwanted), range_(range), places_(execution) {
  if (places_.count() < 2) return;
  parts_.emplace(or_fail(ParallelScan::open(execution.view(), tree, range, places_.count())));
  if (parts_->useful_readers() > 1) count_ = parts_->useful_readers();
}

void ScanHelpers::run(absl::FunctionRef<void(Execution&)> work) {
  struct Report {
    Profile profile{/*is_timed=*/false};
    PageReads reads;
  };
  std::vector<Report> reports(count_);
  HelperTasks tasks(execution_, HelperTasks::OnFailure::stop_helpers);
  tasks.run_all(count_, [&](size_t index) {
    const io::BackgroundScope gives_way;  // SH2.
    const PageReads reads_before = PageReads::current();
    GrowthWatch growth;
    bool has_run_out = false;
    const auto check = [&] {
      has_run_out = has_run_out || growth.has_outgrown_its_room();
      return has_run_out ? Status(Code::overloaded, "out of memory") : tasks.check_interrupt();
    };
    const io::InterruptScope interruptible(check);
    ScanShare share{scan_, ParallelScan::Reader(*parts_, unwanted_)};
    Execution helper(execution_.session());
    helper.start_helping(execution_, share);
    if (execution_.profile() != nullptr) helper.set_profile(&reports[index].profile);
    try {
      work(helper);
    } catch (...) {
      if (has_run_out) throw std::bad_alloc();
      throw;
    }
    reports[index].reads = PageReads::current().since(reads_before);
  });

  for (const Report& report : reports) PageReads::current() += report.reads;
  if (Profile* const profile = execution_.profile()) {
    profile->note_helpers(scan_, count_);
    for (const Report& report : reports) profile->add_rows_of(report.profile);
  }
}

}  // namespace spillway::sql
