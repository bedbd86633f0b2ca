#include "txn/history/spilled_history.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "page/group_builder.h"

namespace spillway::txn {
namespace {

// It takes threads: the end of the log must move while another worker decides what to keep.
TEST(SpilledHistory, ASnapshotWithinTheBoundIsKeptWhileOthersAppend) {
  constexpr size_t workers = 2;
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = workers});
  environment.run([&] {
    log::Tail tail(Lsn{8}, 16 * KiB);
    Snapshots snapshots(tail);
    const Snapshots::Loan slot = snapshots.new_slot();
    const Lsn snapshot = slot->pin(tail);
    SpilledHistory history(environment, tail, snapshots, directory.path(), 8 * GiB);

    io::TaskGroup saver(environment);
    saver.spawn_on(io::worker_index() + 1, [&] {
      for (; !io::is_cancelled(); io::yield()) history.keep_up();
    });
    page::GroupBuilder builder;
    const Bytes group = builder.finish();
    for (const io::Deadline enough = io::after(std::chrono::seconds(4)); io::now() < enough;) {
      history.keep_up();
      log::Tail::Reservation space = must(tail.reserve(4 * KiB, io::no_deadline));
      while (space.bytes() >= group.size()) tail.append(space, group);
      tail.advance_durable(tail.end());
    }
    saver.cancel_and_join();

    std::string oldest(sizeof(page::GroupHeader), ' ');
    EXPECT_OK(history.read(snapshot, oldest));
  });
}

}  // namespace
}  // namespace spillway::txn
