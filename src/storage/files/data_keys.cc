#include "storage/files/data_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "io/master_key.h"

namespace spillway::storage {

Status DataKeys::load(const std::vector<std::string>& directories) {
  std::unique_lock one_at_a_time(saving_);
  for (const std::string& directory : directories) {
    ASSIGN_OR_RETURN(io::DataKey key, io::DataKey::load(environment_, directory));
    keys_.push_back(std::move(key));
  }
  {
    const std::lock_guard lock(latch_);
    encryption_.covers_all = std::ranges::all_of(keys_, &io::DataKey::encrypts);
  }
  one_at_a_time.unlock();
  // A node that has missed a rotation makes up for it. A full disk must not keep it from starting.
  if (const Result<bool> saved = save(); !saved.ok())
    spdlog::error("cannot save the data keys: {}", saved.status());
  return {};
}

Result<bool> DataKeys::save() {
  const std::lock_guard one_at_a_time(saving_);
  const io::MasterKeys master = io::master_keys_of(environment_);
  bool was_damaged = false;
  for (const io::DataKey& key : keys_) {
    ASSIGN_OR_RETURN(const bool is_repaired, key.save(master));
    was_damaged |= is_repaired;
  }
  if (was_damaged)
    spdlog::error("a data key was damaged or missing, and has been written again; check this disk");
  const std::lock_guard lock(latch_);
  encryption_.master_key = master.current_id();
  return was_damaged;
}

Encryption DataKeys::encryption() const {
  const std::lock_guard lock(latch_);
  return encryption_;
}

}  // namespace spillway::storage
