// The BlobStore in a bucket. The path `/a/b` is the key `a/b`.
//   BO1. No key is written twice, and only erase() and erase_removed() delete. A blob that replaces another is
//        its next generation, `<key>~00000001`. One is removed by an empty generation that ends in `-removed`.
//   BO2. So whoever may neither delete, nor write keys with a tilde, cannot change a blob that exists (OS4).
//   BO3. It does not rely on conditional puts, which some services ignore. Those who may write one name at the
//        same time must agree among themselves.
#pragma once

#include <map>

#include "backup/blobs/blob_store.h"
#include "backup/blobs/bucket.h"
#include "base/latch.h"

namespace spillway::backup {

class BucketStore final : public BlobStore {
 public:
  // It fails if this process has no object storage. Calls are repeated for `patience`.
  static Result<std::unique_ptr<BucketStore>> open(io::Environment& environment, const std::string& bucket,
                                                   io::Duration patience);

  bool is_bucket() const override { return true; }
  std::string describe(const std::string& path) const override;

  Result<std::vector<std::string>> list(const std::string& directory) override;
  // Only the names that sort after `after`. It is no error if there are none.
  Result<std::vector<std::string>> list_after(const std::string& directory, const std::string& after);
  Result<std::unique_ptr<BlobReader>> open(const std::string& path) override;
  Result<std::string> read(const std::string& path) override;

  Result<std::unique_ptr<BlobWriter>> create(const std::string& path, bool is_new) override;
  Status touch(const std::string& path) override;
  Status append(const std::string& path, uint64_t offset, Bytes bytes) override;
  Status sync(const std::string&) override { return {}; }
  Status rename(const std::string& from, const std::string& to) override;

  Status remove(const std::string& path) override;
  Status erase(const std::string& path) override;
  Status erase_removed(const std::string& directory) override;

  Status create_directories(const std::string&) override { return {}; }
  Status sync_directory(const std::string&) override { return {}; }
  Status remove_directory(const std::string&) override { return {}; }
  bool is_link(const std::string&) override { return false; }

 private:
  class Writer;

  // The objects of one blob.
  struct Generations {
    std::map<uint64_t, Bucket::Object> objects;

    bool exists() const;
    const Bucket::Object& newest() const { return objects.rbegin()->second; }
    std::string next_key(const std::string& key) const;
  };
  using BlobsByKey = std::map<std::string, Generations>;

  explicit BucketStore(Bucket bucket) : bucket_(std::move(bucket)) {}

  static BlobsByKey sort_into_blobs(std::vector<Bucket::Object> objects);
  Result<Generations> look_up(const std::string& path);
  Result<std::string> find_next_key(const std::string& path);
  Result<Bucket::Object> find(const std::string& path);
  Status erase_all(const Generations& blob);
  void forget(const std::string& path);

  Bucket bucket_;
  Latch latch_;
  // By directory and key. It spares open() a listing for each of the thousands of blobs that it is asked for.
  std::map<std::string, std::map<std::string, Bucket::Object>> listed_;
  // By path, the last later generation that it has written. A blob may be replaced thousands of times.
  std::map<std::string, std::string> replaced_;
};

}  // namespace spillway::backup
