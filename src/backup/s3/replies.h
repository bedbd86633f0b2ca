// What S3's replies say. Nothing here does I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/blobs/object_storage.h"
#include "backup/s3/signed_http.h"

namespace spillway::backup {

// OS2, OS3. The message has no credential, although a reply may repeat them. Completing an upload may fail
// after its status line has said 200.
Status status_of_reply(const HttpReply& reply, const S3Settings& settings);

// The text of a child of the document's root, if that has the expected name.
Result<std::string> field_of_reply(Bytes body, const char* root, const char* field);

// Gathers the pages of a listing, with or without versions (OS4).
class ListingPages {
 public:
  using Query = std::map<std::string, std::string>;

  ListingPages(std::string prefix, const std::string& after, bool has_versions);

  bool is_complete() const { return is_complete_; }
  const Query& next_query() const { return query_; }
  // What is not the expected document is an error, and never an empty listing.
  Status add(Bytes body);
  // `overwritten` gets each key whose later versions differ from its first.
  ObjectStorage::Listing finish(std::vector<std::string>& overwritten);

 private:
  struct Version {
    std::string id;
    std::string time;
    std::string etag;
    uint64_t size = 0;
    bool is_latest = true;
    bool is_deletion = false;
    int64_t rank = 0;  // It falls with each that is listed.
  };

  const std::string prefix_;
  const bool has_versions_;
  Query query_;
  bool is_complete_ = false;
  std::map<std::string, std::vector<Version>> versions_;  // By key. Those of one may be on several pages.
  std::vector<std::string> folders_;
};

}  // namespace spillway::backup
