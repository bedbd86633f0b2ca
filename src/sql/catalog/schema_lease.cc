#include "sql/catalog/schema_lease.h"

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::sql {
namespace {

// The holder's clock may be slower than ours.
constexpr io::Duration length_with_slack = SchemaLease::length * 11 / 10;
constexpr io::Duration pause_after_change = std::chrono::seconds(2);

Status wait_until(io::Instant end) { return io::now() < end ? io::sleep_until(end) : Status(); }

}  // namespace

SchemaLease::Change::Change(SchemaLease& lease) : lease_(lease) {
  const std::scoped_lock lock(lease_.mutex_);
  ++lease_.changes_;
  lease_ends_at_ = std::max(lease_.ends_at_, lease_.inherited_ends_at_);
}

Status SchemaLease::Change::await_end_of_lease() const { return wait_until(lease_ends_at_); }

SchemaLease::Change::~Change() {
  const std::scoped_lock lock(lease_.mutex_);
  --lease_.changes_;
  lease_.refused_until_ = io::after(pause_after_change);
}

bool SchemaLease::try_to_grant() {
  const std::scoped_lock lock(mutex_);
  if (changes_ > 0 || io::now() < refused_until_) return false;
  ends_at_ = io::after(length_with_slack);
  return true;
}

void SchemaLease::inherit() {
  const std::scoped_lock lock(mutex_);
  inherited_ends_at_ = io::after(length_with_slack);
}

Status SchemaLease::announce_change() {
  std::unique_lock lock(mutex_);
  refused_until_ = io::after(pause_after_change);
  const io::Instant end = ends_at_;
  lock.unlock();
  return wait_until(end);
}

}  // namespace spillway::sql
