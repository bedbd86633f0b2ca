#include "backup/blobs/bucket_store.h"

#include <algorithm>
#include <charconv>
#include <mutex>

#include "backup/common/parallel.h"

namespace spillway::backup {
namespace {

constexpr std::string_view removal_suffix = "-removed";
// As for a file. A longer blob is damaged or forged.
constexpr uint64_t max_whole_blob_bytes = 384 * MiB;
// A request costs more than so many bytes that nobody wants.
constexpr uint64_t widest_gap_in_a_range = 64 * KiB;
constexpr size_t requests_at_once = 8;
// One connection carries only so much, and a second one costs less memory than a second blob.
constexpr size_t bytes_in_a_range = 8 * MiB;
constexpr size_t ranges_at_once = 3;
// A piece comes no faster than a store sends it, and many are written at once. The archive's objects are
// whole from the start, and are written one after the other.
constexpr size_t parts_at_once_of_a_stream = 2;
constexpr size_t parts_at_once_of_a_whole = 8;

std::string key_of(const std::string& path) {
  return path.substr(std::min(path.find_first_not_of('/'), path.size()));
}

std::string prefix_of(const std::string& directory) {
  const std::string key = key_of(directory);
  return key.empty() || key.ends_with('/') ? key : key + '/';
}

std::string prefix_beside(const std::string& key) { return key.substr(0, key.rfind('/') + 1); }

// The blob's key, and the generation.
std::pair<std::string, uint64_t> parse_key(const std::string& key) {
  const size_t tilde = key.rfind('~');
  if (tilde == std::string::npos) return {key, 0};
  uint64_t generation = 0;
  const char* const end = key.data() + key.size();
  const Bytes rest(std::from_chars(key.data() + tilde + 1, end, generation).ptr, end);
  if (generation == 0 || (!rest.empty() && rest != removal_suffix)) return {key, 0};
  // Of two who took the same generation, the one that removed comes second.
  return {key.substr(0, tilde), 2 * generation + (rest.empty() ? 0 : 1)};
}

class ObjectReader final : public BlobReader {
 public:
  ObjectReader(Bucket& bucket, Bucket::Object object) : bucket_(bucket), object_(std::move(object)) {}

  uint64_t size() const override { return object_.size; }

  Status read_many(std::span<const io::ReadRequest> requests) override {
    if (requests.empty()) return {};
    if (end_of(requests.back()) > size())
      return error(Code::corrupt, "{} ends too early", bucket_.describe(object_.key));
    std::vector<std::span<const io::ReadRequest>> ranges;
    for (size_t first = 0, next = 1; first < requests.size(); ++next) {
      if (next < requests.size() &&
          requests[next].offset <= end_of(requests[next - 1]) + widest_gap_in_a_range)
        continue;
      ranges.push_back(requests.subspan(first, next - first));
      first = next;
    }
    if (ranges.size() == 1) return read_range(ranges.front());
    return for_each_in_parallel(bucket_.environment(), ranges.size(), requests_at_once,
                                [&](size_t index) { return read_range(ranges[index]); });
  }

 private:
  static uint64_t end_of(const io::ReadRequest& request) { return request.offset + request.buffer.size(); }

  Status read_range(std::span<const io::ReadRequest> requests) {
    const uint64_t start = requests.front().offset;
    if (requests.size() == 1) return bucket_.get(object_, start, requests.front().buffer);
    std::string range(end_of(requests.back()) - start, '\0');
    RETURN_IF_ERROR(bucket_.get(object_, start, range));
    for (const auto& [offset, buffer] : requests)
      copy_bytes(buffer.data(), Bytes(range).substr(offset - start, buffer.size()));
    return {};
  }

  Bucket& bucket_;
  const Bucket::Object object_;
};

}  // namespace

class BucketStore::Writer final : public BlobWriter {
 public:
  Writer(BucketStore& store, std::string path, std::string key, bool is_new)
      : store_(store),
        path_(std::move(path)),
        key_(std::move(key)),
        is_new_(is_new),
        upload_(store.bucket_, key_, parts_at_once_of_a_stream) {}

  Status append(Bytes blocks) override { return upload_.append(blocks); }

  Status finish() override {
    store_.forget(path_);
    RETURN_IF_ERROR(upload_.finish([this]() -> Status {
      ASSIGN_OR_RETURN(const std::string next, store_.find_next_key(path_));
      if (next == key_) return {};
      return error(is_new_ ? Code::already_exists : Code::unavailable, "another has written {} meanwhile",
                   store_.describe(path_));
    }));
    const std::lock_guard lock(store_.latch_);
    if (key_ != key_of(path_)) store_.replaced_[path_] = key_;
    return {};
  }

 private:
  BucketStore& store_;
  const std::string path_;
  const std::string key_;
  const bool is_new_;
  ObjectUpload upload_;
};

bool BucketStore::Generations::exists() const { return !objects.empty() && objects.rbegin()->first % 2 == 0; }

std::string BucketStore::Generations::next_key(const std::string& key) const {
  return objects.empty() ? key : fmt::format("{}~{:08}", key, objects.rbegin()->first / 2 + 1);
}

Result<std::unique_ptr<BucketStore>> BucketStore::open(io::Environment& environment,
                                                       const std::string& bucket, io::Duration patience) {
  ObjectStorage* const service = object_storage_of(environment);
  if (service == nullptr)
    return error(Code::not_permitted, "s3://{}: this program has no object storage", bucket);
  return std::unique_ptr<BucketStore>(new BucketStore(Bucket(environment, *service, bucket, patience)));
}

std::string BucketStore::describe(const std::string& path) const { return bucket_.describe(key_of(path)); }

BucketStore::BlobsByKey BucketStore::sort_into_blobs(std::vector<Bucket::Object> objects) {
  BlobsByKey blobs;
  for (Bucket::Object& object : objects) {
    if (object.key.ends_with('/')) continue;  // Some tools make one for each folder.
    const auto [key, generation] = parse_key(object.key);
    blobs[key].objects[generation] = std::move(object);
  }
  return blobs;
}

Result<BucketStore::Generations> BucketStore::look_up(const std::string& path) {
  ASSIGN_OR_RETURN(Bucket::Listing listing, bucket_.list(key_of(path)));
  return std::move(sort_into_blobs(std::move(listing.objects))[key_of(path)]);
}

Result<std::string> BucketStore::find_next_key(const std::string& path) {
  std::unique_lock lock(latch_);
  const std::string known = replaced_.contains(path) ? replaced_.at(path) : "";
  lock.unlock();
  ASSIGN_OR_RETURN(Bucket::Listing listing, bucket_.list(key_of(path), known));
  if (!known.empty()) listing.objects.push_back({known});
  return sort_into_blobs(std::move(listing.objects))[key_of(path)].next_key(key_of(path));
}

Result<Bucket::Object> BucketStore::find(const std::string& path) {
  ASSIGN_OR_RETURN(const Generations blob, look_up(path));
  if (blob.exists()) return blob.newest();
  return error(Code::not_found, "there is no {}", describe(path));
}

void BucketStore::forget(const std::string& path) {
  const std::string key = key_of(path);
  const std::lock_guard lock(latch_);
  if (const auto directory = listed_.find(prefix_beside(key)); directory != listed_.end())
    directory->second.erase(key);
}

Result<std::vector<std::string>> BucketStore::list(const std::string& directory) {
  const std::string prefix = prefix_of(directory);
  ASSIGN_OR_RETURN(Bucket::Listing listing, bucket_.list(prefix));
  std::vector<std::string> names;
  for (const std::string& folder : listing.folders)
    names.push_back(folder.substr(prefix.size(), folder.size() - prefix.size() - 1));
  std::map<std::string, Bucket::Object> present;
  for (const auto& [key, blob] : sort_into_blobs(std::move(listing.objects))) {
    if (!blob.exists()) continue;
    names.push_back(key.substr(prefix.size()));
    present.emplace(key, blob.newest());
  }
  {
    const std::lock_guard lock(latch_);
    listed_[prefix].swap(present);
  }
  std::erase_if(names, [](const std::string& name) { return name.empty() || name == "." || name == ".."; });
  if (names.empty()) return error(Code::not_found, "there is nothing in {}", describe(directory));
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

Result<std::vector<std::string>> BucketStore::list_after(const std::string& directory,
                                                         const std::string& after) {
  const std::string prefix = prefix_of(directory);
  ASSIGN_OR_RETURN(Bucket::Listing listing, bucket_.list(prefix, prefix + after));
  std::vector<std::string> names;
  for (const auto& [key, blob] : sort_into_blobs(std::move(listing.objects))) {
    if (blob.exists()) names.push_back(key.substr(prefix.size()));
  }
  return names;
}

Result<std::unique_ptr<BlobReader>> BucketStore::open(const std::string& path) {
  const std::string key = key_of(path);
  std::optional<Bucket::Object> object;
  {
    const std::lock_guard lock(latch_);
    const auto directory = listed_.find(prefix_beside(key));
    if (directory != listed_.end() && directory->second.contains(key)) object = directory->second.at(key);
  }
  if (!object) {
    ASSIGN_OR_RETURN(object, find(path));
  }
  return std::unique_ptr<BlobReader>(std::make_unique<ObjectReader>(bucket_, *std::move(object)));
}

Result<std::string> BucketStore::read(const std::string& path) {
  ASSIGN_OR_RETURN(const Bucket::Object object, find(path));
  if (object.size > max_whole_blob_bytes)
    return error(Code::corrupt, "{} is damaged: it has {} bytes", describe(path), object.size);
  std::string content(object.size, '\0');
  if (content.size() <= bytes_in_a_range) {
    RETURN_IF_ERROR(bucket_.get(object, 0, content));
    return content;
  }
  const size_t ranges = (content.size() + bytes_in_a_range - 1) / bytes_in_a_range;
  RETURN_IF_ERROR(for_each_in_parallel(bucket_.environment(), ranges, ranges_at_once, [&](size_t index) {
    const size_t offset = index * bytes_in_a_range;
    return bucket_.get(
        object, offset,
        std::span(content).subspan(offset, std::min(bytes_in_a_range, content.size() - offset)));
  }));
  return content;
}

Result<std::unique_ptr<BlobWriter>> BucketStore::create(const std::string& path, bool is_new) {
  ASSIGN_OR_RETURN(const std::string key, find_next_key(path));
  if (is_new && key != key_of(path)) return error(Code::already_exists, "{} exists", describe(path));
  return std::unique_ptr<BlobWriter>(std::make_unique<Writer>(*this, path, key, is_new));
}

Status BucketStore::touch(const std::string& path) {
  const Status made = append(path, 0, {});
  return made.is(Code::already_exists) ? Status() : made;
}

Status BucketStore::append(const std::string& path, uint64_t offset, Bytes bytes) {
  if (offset != 0) return error(Code::invalid_argument, "{} cannot grow", describe(path));
  ASSIGN_OR_RETURN(const Generations blob, look_up(path));
  if (blob.exists()) return error(Code::already_exists, "{} exists", describe(path));
  ObjectUpload upload(bucket_, blob.next_key(key_of(path)), parts_at_once_of_a_whole);
  RETURN_IF_ERROR(upload.append(bytes));
  return upload.finish([] { return Status(); });
}

Status BucketStore::rename(const std::string& from, const std::string&) {
  return error(Code::invalid_argument, "{} cannot be renamed", describe(from));
}

Status BucketStore::remove(const std::string& path) {
  forget(path);
  ASSIGN_OR_RETURN(const Generations blob, look_up(path));
  return blob.exists() ? bucket_.put(blob.next_key(key_of(path)).append(removal_suffix), {}) : Status();
}

// The newest goes last, so that none comes back to life if this is interrupted.
Status BucketStore::erase_all(const Generations& blob) {
  if (blob.objects.empty()) return {};
  std::vector<std::string> older;
  for (const auto& [generation, object] : blob.objects) older.push_back(object.key);
  older.pop_back();
  RETURN_IF_ERROR(for_each_in_parallel(bucket_.environment(), older.size(), requests_at_once,
                                       [&](size_t index) { return bucket_.erase(older[index]); }));
  return bucket_.erase(blob.newest().key);
}

Status BucketStore::erase(const std::string& path) {
  forget(path);
  ASSIGN_OR_RETURN(const Generations blob, look_up(path));
  return erase_all(blob);
}

Status BucketStore::erase_removed(const std::string& directory) {
  ASSIGN_OR_RETURN(Bucket::Listing listing, bucket_.list(prefix_of(directory)));
  for (const auto& [key, blob] : sort_into_blobs(std::move(listing.objects))) {
    if (!blob.exists()) RETURN_IF_ERROR(erase_all(blob));
  }
  return {};
}

}  // namespace spillway::backup
