#include "backup/s3/s3.h"

#include <spdlog/spdlog.h>

#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "backup/s3/replies.h"
#include "base/latch.h"

namespace spillway::backup {
namespace {

// The service may take a while to join the parts, and sends only a little white space meanwhile.
constexpr io::Duration longest_completion = std::chrono::seconds(60);
constexpr size_t most_warnings = 100;

std::string path_of(const ObjectStorage::Name& name) { return fmt::format("/{}/{}", name.bucket, name.key); }

class S3Client final : public ObjectStorage {
 public:
  explicit S3Client(S3Settings settings) : http_(std::move(settings)) {}

  Result<Listing> list(const Name& prefix, const std::string& after) override {
    if (lacks_versions(prefix.bucket)) return list_pages(prefix, after, /*has_versions=*/false);
    bool is_refused = false;
    Result<Listing> listing = list_pages(prefix, after, /*has_versions=*/true, &is_refused);
    if (!is_refused) return listing;
    ASSIGN_OR_RETURN(Listing newest, list_pages(prefix, after, /*has_versions=*/false));
    warn_once(
        fmt::format("s3://{} does not list its versions, so whoever may add to it can also overwrite: {}",
                    prefix.bucket, listing.status().message()));
    const std::lock_guard lock(latch_);
    buckets_without_versions_.insert(prefix.bucket);
    return newest;
  }

  Status get(const std::string& bucket, const Object& object, uint64_t offset,
             std::span<char> buffer) override {
    HttpRequest request{.path = path_of({bucket, object.key}), .range = buffer, .offset = offset};
    if (!object.version.empty()) request.query["versionId"] = object.version;
    ASSIGN_OR_RETURN(const HttpReply reply, send(request));
    return reply.range_bytes == buffer.size() ? Status() : error(Code::corrupt, "it ends too early");
  }

  Status put(const Name& name, Bytes content) override {
    return send({.method = "PUT", .path = path_of(name), .body = content}).status();
  }

  Status erase(const Name& name) override {
    const Status erased = send({.method = "DELETE", .path = path_of(name)}).status();
    return erased.is(Code::not_found) ? Status() : erased.with_context("deleting");
  }

  Result<Upload> begin_upload(const Name& name) override {
    ASSIGN_OR_RETURN(const HttpReply reply, send({"POST", path_of(name), {{"uploads", ""}}}));
    ASSIGN_OR_RETURN(std::string id, field_of_reply(reply.body, "InitiateMultipartUploadResult", "UploadId"));
    return Upload{name, std::move(id)};
  }

  Result<std::string> put_part(const Upload& upload, size_t part, Bytes content) override {
    ASSIGN_OR_RETURN(const HttpReply reply,
                     send({"PUT",
                           path_of(upload.name),
                           {{"partNumber", std::to_string(part + 1)}, {"uploadId", upload.id}},
                           content}));
    return reply.etag;
  }

  Status complete(const Upload& upload, const std::vector<std::string>& receipts) override {
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    parts.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
    for (size_t index = 0; index < receipts.size(); ++index) {
      pugi::xml_node part = parts.append_child("Part");
      part.append_child("PartNumber").text() = index + 1;
      part.append_child("ETag").text() = receipts[index].c_str();
    }
    std::ostringstream body;
    document.save(body, "", pugi::format_raw);
    ASSIGN_OR_RETURN(const HttpReply reply, send({.method = "POST",
                                                  .path = path_of(upload.name),
                                                  .query = {{"uploadId", upload.id}},
                                                  .body = body.view(),
                                                  .longest_standstill = longest_completion}));
    return field_of_reply(reply.body, "CompleteMultipartUploadResult", "ETag").status();
  }

  Status abandon(const Upload& upload) override {
    return send({"DELETE", path_of(upload.name), {{"uploadId", upload.id}}}).status();
  }

 private:
  Result<HttpReply> send(const HttpRequest& request) {
    ASSIGN_OR_RETURN(HttpReply reply, http_.send(request));
    RETURN_IF_ERROR(status_of_reply(reply, http_.settings()));
    return reply;
  }

  // `is_refused` is set if the service does not know this kind of listing, or does not allow it.
  Result<Listing> list_pages(const Name& prefix, const std::string& after, bool has_versions,
                             bool* is_refused = nullptr) {
    ListingPages pages(prefix.key, after, has_versions);
    while (!pages.is_complete()) {
      const Result<HttpReply> reply = send({.path = "/" + prefix.bucket, .query = pages.next_query()});
      const Status added = reply.ok() ? pages.add(reply->body) : reply.status();
      if (added.ok()) continue;
      if (is_refused != nullptr) {
        *is_refused = added.is(Code::not_permitted) ||
                      (reply.ok() && field_of_reply(reply->body, "ListBucketResult", "Name").ok());
      }
      // What cannot be listed is not thereby missing.
      return added.is(Code::not_found) ? error(Code::not_permitted, "{}", added.message()) : added;
    }
    std::vector<std::string> overwritten;
    Listing listing = pages.finish(overwritten);
    for (const std::string& key : overwritten)
      warn_once(
          fmt::format("s3://{}/{} has been overwritten, so its first version is used", prefix.bucket, key));
    return listing;
  }

  bool lacks_versions(const std::string& bucket) {
    const std::lock_guard lock(latch_);
    return buckets_without_versions_.contains(bucket);
  }

  void warn_once(const std::string& warning) {
    std::unique_lock lock(latch_);
    const bool is_news = warnings_.size() < most_warnings && warnings_.insert(warning).second;
    lock.unlock();
    if (is_news) spdlog::warn("{}", warning);
  }

  SignedHttp http_;
  Latch latch_;
  std::set<std::string> buckets_without_versions_;
  std::set<std::string> warnings_;
};

}  // namespace

std::shared_ptr<ObjectStorage> make_s3_client(S3Settings settings) {
  return std::make_shared<S3Client>(std::move(settings));
}

}  // namespace spillway::backup
