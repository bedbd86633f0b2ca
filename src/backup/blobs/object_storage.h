// An object storage service, such as S3. Only tasks may call it, on any worker. Each call is one attempt.
//   OS1. An object appears whole or not at all. Once a put has succeeded it is durable, and every later
//        listing and read shows it.
//   OS2. A failure that may pass is unavailable or timed_out. The call may yet take effect, at any later time.
//   OS3. Only a missing object is not_found. A missing bucket and wrong credentials are not_permitted.
//   OS4. Where the bucket keeps versions, a listing names the first one since the key was last deleted. So
//        whoever may add objects, but not delete them, can replace none.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "io/environment.h"

namespace spillway::backup {

class ObjectStorage {
 public:
  struct Name {
    std::string bucket;
    std::string key;
  };

  struct Object {
    std::string key;
    uint64_t size = 0;
    std::string version;  // Empty for the newest.
  };

  struct Listing {
    std::vector<Object> objects;
    std::vector<std::string> folders;  // What other keys begin with, up to and including their next slash.
  };

  // An object that is sent in parts. All but the last have at least `least_part_bytes`.
  struct Upload {
    Name name;
    std::string id;
  };
  static constexpr size_t least_part_bytes = size_t{5} << 20;

  virtual ~ObjectStorage() = default;

  // All keys that begin with the prefix and sort after `after`, however many requests that takes.
  virtual Result<Listing> list(const Name& prefix, const std::string& after) = 0;
  // Fills the whole buffer, which is not empty. An object that ends too early is reported as corrupt.
  virtual Status get(const std::string& bucket, const Object& object, uint64_t offset,
                     std::span<char> buffer) = 0;
  virtual Status put(const Name& name, Bytes content) = 0;
  // It is no error if there is no such object.
  virtual Status erase(const Name& name) = 0;

  virtual Result<Upload> begin_upload(const Name& name) = 0;
  // Parts are numbered from zero. Returns the part's receipt.
  virtual Result<std::string> put_part(const Upload& upload, size_t part, Bytes content) = 0;
  // Fails as not_found if the upload has ended, in either way.
  virtual Status complete(const Upload& upload, const std::vector<std::string>& receipts) = 0;
  virtual Status abandon(const Upload& upload) = 0;
};

// A program says once, before it calls any, which service its machine has. With a null `machine`, that is the one of
// the whole process. A simulation gives each machine its own. So no test reaches a service by default.
void set_object_storage(const io::Environment* machine, std::shared_ptr<ObjectStorage> service);
// Null if there is none.
ObjectStorage* object_storage_of(const io::Environment& machine);

}  // namespace spillway::backup
