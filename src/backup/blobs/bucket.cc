#include "backup/blobs/bucket.h"

#include <algorithm>

#include "backup/blobs/blob_store.h"

namespace spillway::backup {
namespace {

constexpr io::Duration first_rest = std::chrono::milliseconds(50);
constexpr io::Duration longest_rest = std::chrono::seconds(4);

static_assert(ObjectUpload::part_bytes >= ObjectStorage::least_part_bytes);

}  // namespace

// BU1.
Status Bucket::repeat(std::string_view key, absl::FunctionRef<Status(bool)> attempt) {
  Status status = attempt(false);
  const io::Deadline deadline = io::after(patience_);
  for (io::Duration rest = first_rest; may_pass(status) && io::now() < deadline;
       rest = std::min(2 * rest, longest_rest)) {
    RETURN_IF_ERROR(io::sleep_for(rest / 2 + io::Duration(environment_.random() % (rest.count() / 2))));
    status = attempt(true);
  }
  return status.with_context(describe(key));
}

Result<Bucket::Listing> Bucket::list(const std::string& prefix, const std::string& after) {
  Listing listing;
  RETURN_IF_ERROR(repeat(prefix, [&](bool) -> Status {
    ASSIGN_OR_RETURN(listing, service_.list({name_, prefix}, after));
    return {};
  }));
  return listing;
}

Status Bucket::get(const Object& object, uint64_t offset, std::span<char> buffer) {
  if (buffer.empty()) return {};
  return repeat(object.key, [&](bool) { return service_.get(name_, object, offset, buffer); });
}

Result<std::optional<Bucket::Object>> Bucket::find_once(const std::string& key) {
  ASSIGN_OR_RETURN(const Listing listing, service_.list({name_, key}, ""));
  const auto found = std::ranges::find(listing.objects, key, &Object::key);
  return found == listing.objects.end() ? std::nullopt : std::optional(*found);
}

Status Bucket::put(const std::string& key, Bytes content) {
  return repeat(key, [&](bool is_repeated) -> Status {
    ASSIGN_OR_RETURN(const std::optional<Object> found,
                     is_repeated ? find_once(key) : std::optional<Object>());  // BU2.
    if (!found) return service_.put({name_, key}, content);
    std::string theirs(std::min<uint64_t>(found->size, content.size()), '\0');
    if (!theirs.empty()) RETURN_IF_ERROR(service_.get(name_, *found, 0, theirs));
    if (found->size == content.size() && theirs == content) return {};
    return error(Code::already_exists, "another has written it meanwhile");
  });
}

Status Bucket::erase(const std::string& key) {
  return repeat(key, [&](bool) { return service_.erase({name_, key}); });
}

// Where this fails, the bucket's rule for incomplete uploads removes the parts.
ObjectUpload::~ObjectUpload() {
  sending_.cancel_and_join();
  if (upload_ && !io::is_cancelled()) bucket_.service_.abandon(*upload_).ignore();
}

Status ObjectUpload::append(Bytes bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    if (unsent_.size() == part_bytes) RETURN_IF_ERROR(send_part());
    const Bytes some = bytes.substr(0, part_bytes - unsent_.size());
    if (unsent_.size() + some.size() > part_bytes / 32) unsent_.reserve(part_bytes);
    unsent_ += some;
    bytes.remove_prefix(some.size());
  }
  return {};
}

Status ObjectUpload::send_part() {
  if (!upload_) {
    RETURN_IF_ERROR(bucket_.repeat(key_, [&](bool) -> Status {
      ASSIGN_OR_RETURN(upload_, bucket_.service_.begin_upload({bucket_.name_, key_}));
      return {};
    }));
  }
  RETURN_IF_ERROR(room_.acquire(io::no_deadline));  // Unbounded: each part is sent or given up in time.
  RETURN_IF_ERROR(failure_);
  receipts_.emplace_back();
  sending_.spawn([this, part = receipts_.size() - 1, content = std::exchange(unsent_, {})] {
    Status sent = bucket_.repeat(key_, [&](bool) -> Status {
      ASSIGN_OR_RETURN(std::string receipt, bucket_.service_.put_part(upload_.value(), part, content));
      receipts_[part] = std::move(receipt);
      return {};
    });
    // Somebody has cleared the bucket of incomplete uploads, and another attempt will do.
    if (sent.is(Code::not_found)) sent = error(Code::unavailable, "{}", sent.message());
    if (failure_.ok()) failure_ = std::move(sent);
    room_.release();
  });
  return {};
}

Status ObjectUpload::finish(absl::FunctionRef<Status()> may_appear) {
  if (upload_) {
    RETURN_IF_ERROR(send_part());
    sending_.join();
    RETURN_IF_ERROR(failure_);
  }
  RETURN_IF_ERROR(may_appear());
  return upload_ ? complete() : bucket_.put(key_, unsent_);
}

// BU2. An upload that was completed by an attempt whose answer was lost is known no more.
Status ObjectUpload::complete() {
  RETURN_IF_ERROR(bucket_.repeat(key_, [&](bool) -> Status {
    const Status completed = bucket_.service_.complete(upload_.value(), receipts_);
    if (!completed.is(Code::not_found)) return completed;
    ASSIGN_OR_RETURN(const std::optional<Bucket::Object> found, bucket_.find_once(key_));
    if (found && found->size == size_) return {};
    return error(Code::unavailable, "{}", completed.message());
  }));
  upload_.reset();
  return {};
}

}  // namespace spillway::backup
