// Bucket makes the calls to one bucket, and repeats those that fail in a way that may pass. Tasks on any
// worker may call it.
//   BU1. It backs off between attempts, by a random time that doubles, since a service that throttles counts
//        them all.
//   BU2. When the answer to a put is lost, it looks whether the object is there before it sends that again.
//        So a name is used twice only if the first attempt lands later still, and then for the same content.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "backup/blobs/object_storage.h"
#include "base/units.h"
#include "io/environment.h"
#include "io/tasks/sync.h"

namespace spillway::backup {

class Bucket {
 public:
  using Object = ObjectStorage::Object;
  using Listing = ObjectStorage::Listing;

  // A call is repeated until it has failed for `patience`.
  Bucket(io::Environment& environment, ObjectStorage& service, std::string name, io::Duration patience)
      : environment_(environment), service_(service), name_(std::move(name)), patience_(patience) {}

  io::Environment& environment() const { return environment_; }
  std::string describe(std::string_view key) const { return fmt::format("s3://{}/{}", name_, key); }

  Result<Listing> list(const std::string& prefix, const std::string& after = "");
  Status get(const Object& object, uint64_t offset, std::span<char> buffer);
  Status put(const std::string& key, Bytes content);
  Status erase(const std::string& key);

 private:
  friend class ObjectUpload;

  Status repeat(std::string_view key, absl::FunctionRef<Status(bool is_repeated)> attempt);
  Result<std::optional<Object>> find_once(const std::string& key);

  io::Environment& environment_;
  ObjectStorage& service_;
  const std::string name_;
  const io::Duration patience_;
};

// Sends one object: a small one whole, and a large one in parts, several at once. One task may call it.
// Nothing appears if it is destroyed unfinished.
class ObjectUpload {
 public:
  static constexpr size_t part_bytes = 8 * MiB;

  ObjectUpload(Bucket& bucket, std::string key, size_t parts_at_once)
      : bucket_(bucket), key_(std::move(key)), room_(parts_at_once), sending_(bucket.environment()) {}
  ~ObjectUpload();

  Status append(Bytes bytes);
  // `may_appear` is asked last of all, when nothing is left but to make the object appear.
  Status finish(absl::FunctionRef<Status()> may_appear);

 private:
  Status send_part();
  Status complete();

  Bucket& bucket_;
  const std::string key_;
  std::optional<ObjectStorage::Upload> upload_;
  std::string unsent_;
  uint64_t size_ = 0;
  std::vector<std::string> receipts_;
  Status failure_;
  io::Semaphore room_;
  io::TaskGroup sending_;
};

}  // namespace spillway::backup
