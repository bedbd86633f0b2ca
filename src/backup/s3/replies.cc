#include "backup/s3/replies.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <pugixml.hpp>

namespace spillway::backup {
namespace {

constexpr size_t longest_message = 300;

bool is_among(std::string_view code, std::initializer_list<std::string_view> codes) {
  return std::ranges::count(codes, code) != 0;
}

Code kind_of_refusal(int status, std::string_view code) {
  if (is_among(code, {"NoSuchKey", "NoSuchVersion", "NoSuchUpload"})) return Code::not_found;
  if (code == "InvalidRange") return Code::corrupt;
  if (status == 507 || is_among(code, {"QuotaExceeded", "XMinioAdminBucketQuotaExceeded"}))
    return Code::disk_full;
  if (status == 501) return Code::not_permitted;
  const bool passes = status >= 500 || status / 100 == 2 || status == 408 || status == 409 || status == 429 ||
                      is_among(code, {"RequestTimeout", "SlowDown", "IncompleteBody", "BadDigest",
                                      "XAmzContentSHA256Mismatch"});
  return passes ? Code::unavailable : Code::not_permitted;
}

std::string_view advice_for(std::string_view code) {
  if (code == "NoSuchBucket") return ". Create the bucket first";
  if (is_among(code, {"InvalidAccessKeyId", "SignatureDoesNotMatch"}))
    return ". Check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
  if (is_among(code, {"AuthorizationHeaderMalformed", "PermanentRedirect"}))
    return ". Check AWS_REGION and AWS_ENDPOINT_URL";
  return "";
}

Status load(pugi::xml_document& document, Bytes body, std::string_view root) {
  if (document.load_buffer(body.data(), body.size()) && document.document_element().name() == root) return {};
  return error(Code::unavailable, "the service has not answered with a {}", root);
}

}  // namespace

Status status_of_reply(const HttpReply& reply, const S3Settings& settings) {
  if (reply.is_success() && reply.body.find("<Error>") == std::string::npos) return {};
  pugi::xml_document document;
  const bool is_error = load(document, reply.body, "Error").ok();
  if (reply.is_success() && !is_error) return {};
  const pugi::xml_node refusal = document.child("Error");
  const std::string_view code = refusal.child_value("Code");
  std::string text = is_error ? fmt::format("{}: {}", code, refusal.child_value("Message"))
                              : fmt::format("HTTP status {}", reply.status);
  for (const std::string& secret :
       {settings.session_token, settings.secret_access_key, settings.access_key_id})
    text = absl::StrReplaceAll(text, {{secret, "..."}});
  if (text.ends_with('.')) text.pop_back();
  return error(kind_of_refusal(reply.status, code), "{}{}", text.substr(0, longest_message),
               advice_for(code));
}

Result<std::string> field_of_reply(Bytes body, const char* root, const char* field) {
  pugi::xml_document document;
  RETURN_IF_ERROR(load(document, body, root));
  return std::string(document.document_element().child_value(field));
}

ListingPages::ListingPages(std::string prefix, const std::string& after, bool has_versions)
    : prefix_(std::move(prefix)),
      has_versions_(has_versions),
      query_{{"delimiter", "/"}, {"prefix", prefix_}} {
  query_.insert(has_versions ? Query::value_type("versions", "") : Query::value_type("list-type", "2"));
  if (!after.empty()) query_[has_versions ? "key-marker" : "start-after"] = after;
}

Status ListingPages::add(Bytes body) {
  pugi::xml_document document;
  RETURN_IF_ERROR(load(document, body, has_versions_ ? "ListVersionsResult" : "ListBucketResult"));
  const pugi::xml_node page = document.document_element();
  for (const pugi::xml_node entry : page.children()) {
    const std::string_view kind = entry.name();
    const bool is_folder = kind == "CommonPrefixes";
    if (!is_folder && !is_among(kind, {"Contents", "Version", "DeleteMarker"})) continue;
    const std::string key = entry.child_value(is_folder ? "Prefix" : "Key");
    if (!key.starts_with(prefix_))
      return error(Code::unavailable, "the listing has a key that was not asked for");
    if (const size_t slash = key.find('/', prefix_.size()); slash != std::string::npos) {
      folders_.push_back(key.substr(0, slash + 1));
      continue;
    }
    std::vector<Version>& versions = versions_[key];
    versions.push_back({entry.child_value("VersionId"), entry.child_value("LastModified"),
                        entry.child_value("ETag"), entry.child("Size").text().as_ullong(),
                        entry.child("IsLatest").text().as_bool(true), kind == "DeleteMarker",
                        -std::ssize(versions)});
  }
  // A page may be short, or even empty, and yet not be the last.
  is_complete_ = !page.child("IsTruncated").text().as_bool(false);
  const Query before = query_;
  const auto go_on_from = [&](const char* parameter, const char* field) {
    query_[parameter] = page.child_value(field);
    if (query_[parameter].empty()) query_.erase(parameter);
  };
  if (has_versions_) go_on_from("version-id-marker", "NextVersionIdMarker");
  const char* const marker = has_versions_ ? "key-marker" : "continuation-token";
  go_on_from(marker, has_versions_ ? "NextKeyMarker" : "NextContinuationToken");
  if (is_complete_ || (query_.contains(marker) && query_ != before)) return {};
  return error(Code::unavailable, "the listing does not say where it goes on");
}

ObjectStorage::Listing ListingPages::finish(std::vector<std::string>& overwritten) {
  ObjectStorage::Listing listing{.folders = std::move(folders_)};
  for (auto& [key, versions] : versions_) {
    // The newest come first, but some services list all deletions after all versions.
    std::ranges::sort(versions, std::greater(), [](const Version& version) {
      return std::tie(version.is_latest, version.time, version.rank);
    });
    const auto deleted = std::ranges::find_if(versions, &Version::is_deletion);
    if (deleted == versions.begin()) continue;
    const Version& first = *std::prev(deleted);
    listing.objects.push_back({key, first.size, first.is_latest ? "" : first.id});
    if (first.etag != versions.front().etag) overwritten.push_back(key);
  }
  return listing;
}

}  // namespace spillway::backup
