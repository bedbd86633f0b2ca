#include "backup/s3/replies.h"

#include <gmock/gmock.h>

namespace spillway::backup {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::string version_entry(const char* kind, const char* key, const char* id, int second, bool is_latest) {
  return fmt::format(
      "<{0}><Key>{1}</Key><VersionId>{2}</VersionId><IsLatest>{4}</IsLatest><ETag>{2}</ETag><Size>{3}</Size>"
      "<LastModified>2027-01-01T00:00:0{3}.000Z</LastModified></{0}>",
      kind, key, id, second, is_latest);
}

std::string page_of_versions(const std::string& content) {
  return "<ListVersionsResult>" + content + "</ListVersionsResult>";
}

Code code_of_refusal(int status, const std::string& code) {
  return status_of_reply({status, "<Error><Code>" + code + "</Code></Error>"}, {}).code();
}

TEST(S3Replies, AListingNamesTheFirstVersionSinceTheLastDeletion) {
  ListingPages pages("d/", "", /*has_versions=*/true);
  ASSERT_TRUE(pages
                  .add(page_of_versions("<IsTruncated>true</IsTruncated><NextKeyMarker>d/a</NextKeyMarker>"
                                        "<NextVersionIdMarker>forged</NextVersionIdMarker>" +
                                        version_entry("Version", "d/a", "forged", 4, true)))
                  .ok());
  ASSERT_FALSE(pages.is_complete());
  EXPECT_EQ(pages.next_query().at("version-id-marker"), "forged");
  ASSERT_TRUE(pages
                  .add(page_of_versions(version_entry("Version", "d/a", "true", 3, false) +
                                        version_entry("Version", "d/a", "expired", 1, false) +
                                        version_entry("Version", "d/b", "gone", 1, false) +
                                        version_entry("Version", "d/c", "only", 1, true) +
                                        version_entry("DeleteMarker", "d/a", "x", 2, false) +
                                        version_entry("DeleteMarker", "d/b", "y", 1, true)))
                  .ok());
  ASSERT_TRUE(pages.is_complete());
  std::vector<std::string> overwritten;
  EXPECT_THAT(pages.finish(overwritten).objects,
              ElementsAre(FieldsAre("d/a", 3, "true"), FieldsAre("d/c", 1, "")));
  EXPECT_THAT(overwritten, ElementsAre("d/a"));
}

TEST(S3Replies, AnEmptyPageNeedNotBeTheLast) {
  ListingPages pages("d/", "", /*has_versions=*/false);
  const std::string page =
      "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>1+/=</NextContinuationToken>"
      "</ListBucketResult>";
  ASSERT_TRUE(pages.add(page).ok());
  EXPECT_FALSE(pages.is_complete());
  EXPECT_EQ(pages.next_query().at("continuation-token"), "1+/=");
  EXPECT_FALSE(pages.add(page).ok());  // It would never end.
}

TEST(S3Replies, WhatIsNoListingIsNotAnEmptyOne) {
  for (const char* body : {"", "<html>Welcome</html>", "<ListVersionsResult><Version><Key>d/a</Key>"})
    EXPECT_FALSE(ListingPages("d/", "", /*has_versions=*/true).add(body).ok()) << body;
}

TEST(S3Replies, OnlyAMissingObjectIsNotFound) {
  EXPECT_EQ(code_of_refusal(404, "NoSuchKey"), Code::not_found);
  EXPECT_EQ(code_of_refusal(404, "NoSuchBucket"), Code::not_permitted);
  EXPECT_EQ(code_of_refusal(403, "AccessDenied"), Code::not_permitted);
  EXPECT_EQ(code_of_refusal(301, "PermanentRedirect"), Code::not_permitted);
  EXPECT_EQ(status_of_reply({404, "<html>Not found</html>"}, {}).code(), Code::not_permitted);
  EXPECT_EQ(code_of_refusal(503, "SlowDown"), Code::unavailable);
  EXPECT_EQ(code_of_refusal(400, "RequestTimeout"), Code::unavailable);
  EXPECT_EQ(code_of_refusal(200, "InternalError"), Code::unavailable);
}

TEST(S3Replies, NoMessageRepeatsACredential) {
  const Status refusal = status_of_reply(
      {403, "<Error><Code>InvalidAccessKeyId</Code><Message>No KEY7 with WORD8</Message></Error>"},
      {.access_key_id = "KEY7", .secret_access_key = "WORD8"});
  EXPECT_THAT(refusal.message(), HasSubstr("InvalidAccessKeyId: No ... with .."));
}

TEST(S3Settings, ThereIsNoDefaultEndpoint) {
  for (const char* endpoint :
       {"", "storage.example", "file:///tmp", "http://id:word@127.0.0.1", "http://127.0.0.1/x"})
    EXPECT_THAT((S3Settings{endpoint, "", "id", "word"}).check().message(), HasSubstr("AWS_ENDPOINT_URL"))
        << endpoint;
  EXPECT_TRUE((S3Settings{"http://127.0.0.1:9000/", "", "id", "word"}).check().ok());
}

}  // namespace
}  // namespace spillway::backup
