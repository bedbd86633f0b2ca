// A MembershipRecord for simulations, which stands in for etcd.
#pragma once

#include "io/tasks/task.h"
#include "log/protocol/membership_record.h"

namespace spillway::log {

struct MemoryRecord final : MembershipRecord {
  Result<Entry> read() override {
    RETURN_IF_ERROR(travel());
    Entry found = entry;
    RETURN_IF_ERROR(travel());
    return found;
  }

  Status write(const Entry& written) override {
    RETURN_IF_ERROR(travel());
    if (written.revision != entry.revision) return error(Code::conflict, "the record has changed");
    entry = written;
    ++entry.revision;
    return travel();
  }

  Status travel() const {
    RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(2)));
    return is_down ? error(Code::unavailable, "the record is down") : Status();
  }

  Entry entry;
  bool is_down = false;
};

}  // namespace spillway::log
