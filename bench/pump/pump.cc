#include "pump/pump.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <mutex>

#include "base/preload.h"
#include "io/real/descriptor.h"
#include "pool/local/pool_state.h"
#include "pump/payment_redo.h"
#include "txn/api/database_parts.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr size_t payments_per_step = 32;
// A client that is held up for longer does not make up for it.
constexpr double longest_arrears_s = 0.02;
// The pages are formatted at a rate that any cluster takes, so that all are in remote memory at the start.
constexpr io::Duration time_per_formatted_page = 150us;

class Writer {
 public:
  Writer(txn::Engine& engine, PumpFile& file, uint64_t number)
      : tail_(engine.tail()),
        directory_(engine.pool().state()->directory),
        file_(file),
        redo_(number * (file.pages / file.writers), file.pages / file.writers, file.row_bytes) {}

  Status run() {
    while (file_.is_started == 0) RETURN_IF_ERROR(io::sleep_for(10ms));
    const io::Instant start = io::now();
    for (uint64_t leaf = 0; leaf < redo_.leaf_count(); ++leaf) {
      RETURN_IF_ERROR(io::sleep_until(start + time_per_formatted_page * leaf * file_.writers.load()));
      redo_.format(leaf);
      RETURN_IF_ERROR(append());
      ++file_.formatted_pages;
    }
    return pay_at_rate();
  }

 private:
  Status pay_at_rate() {
    double owed = 0;
    for (io::Instant last = io::now(); !io::is_cancelled();) {
      const double rate = static_cast<double>(file_.payments_per_second) / static_cast<double>(file_.writers);
      const io::Instant before = std::exchange(last, io::now());
      owed =
          std::min(owed + rate * io::to_seconds(last - before), rate * longest_arrears_s + payments_per_step);
      if (owed < payments_per_step) {
        RETURN_IF_ERROR(io::sleep_for(rate > 0 ? io::Duration(100us) : 10ms));
        continue;
      }
      RETURN_IF_ERROR(pay_some());
      owed -= payments_per_step;
      io::yield();
    }
    return {};
  }

  Status pay_some() {
    std::array<PaymentRedo::Payment, payments_per_step> payments;
    for (PaymentRedo::Payment& payment : payments) {
      payment = redo_.draw();
      for (const uint64_t leaf : payment) preload(directory_.find(redo_.page_of(leaf)), sizeof(pool::Entry));
    }
    for (const PaymentRedo::Payment& payment : payments) {
      while (!redo_.try_to_pay(payment)) RETURN_IF_ERROR(append());
    }
    RETURN_IF_ERROR(append());
    file_.payments += payments_per_step;
    return {};
  }

  // It tries again after a refusal, as a client would.
  Status append() {
    while (true) {
      Result<log::Tail::Reservation> reservation = tail_.reserve(redo_.groups().size(), io::after(30s));
      if (reservation.ok()) return append(*reservation);
      ++file_.refusals;
      RETURN_IF_ERROR(io::sleep_for(10ms));
    }
  }

  Status append(log::Tail::Reservation& reservation) {
    ASSIGN_OR_RETURN(const Lsn start,
                     tail_.claim(reservation, redo_.groups().size(), nullptr, redo_.group_count()));
    tail_.fill(start, redo_.groups());
    // The directory must know each page's version, as it does after a blind write.
    redo_.on_placed(start, [this](const page::Record& record) {
      pool::Entry& entry = directory_[record.page];
      const std::lock_guard lock(entry.latch);
      entry.residence.set_absent(record.lsn);
    });
    return {};
  }

  log::Tail& tail_;
  pool::Directory& directory_;
  PumpFile& file_;
  PaymentRedo redo_;
};

}  // namespace

void run_pump(io::Environment& environment, Database& database, const std::string& path) {
  const io::Descriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  void* const memory =
      mmap(nullptr, sizeof(PumpFile), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.number(), 0);
  CHECK(memory != MAP_FAILED);
  PumpFile& file = *static_cast<PumpFile*>(memory);
  io::TaskGroup writers(environment);
  for (uint64_t number = 0; number < file.writers; ++number) {
    // They end only with the term.
    const auto write = [&, number] {
      Writer(txn::DatabaseParts::engine_of(database), file, number).run().ignore();
    };
    writers.spawn_on(number, write, io::StackSize::large);
  }
  writers.join();
  munmap(memory, sizeof(PumpFile));
}

}  // namespace spillway::bench
