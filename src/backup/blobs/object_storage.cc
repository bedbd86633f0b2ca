#include "backup/blobs/object_storage.h"

#include <map>
#include <mutex>

namespace spillway::backup {
namespace {

struct Services {
  std::mutex mutex;
  std::map<const io::Environment*, std::shared_ptr<ObjectStorage>> by_machine;
};

// It is never destroyed, since a task may be in a call when the process exits.
Services& services() {
  static auto* const all = new Services;
  return *all;
}

}  // namespace

void set_object_storage(const io::Environment* machine, std::shared_ptr<ObjectStorage> service) {
  const std::lock_guard lock(services().mutex);
  services().by_machine.erase(machine);
  if (service) services().by_machine.emplace(machine, std::move(service));
}

ObjectStorage* object_storage_of(const io::Environment& machine) {
  const std::lock_guard lock(services().mutex);
  const auto& all = services().by_machine;
  const auto found = all.contains(&machine) ? all.find(&machine) : all.find(nullptr);
  return found == all.end() ? nullptr : found->second.get();
}

}  // namespace spillway::backup
