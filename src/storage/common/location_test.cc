#include "storage/common/location.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spillway::storage {
namespace {

TEST(Location, AnAddressThatIsNotSupportedIsNoRelativePath) {
  for (const char* text :
       {"gs://bucket/x", "S3://bucket/x", "s3:/x", "s3:bucket", "s3:", " s3://bucket", "s3:\\\\bucket",
        "file:///backups", "git+ssh://host/x", "://x", "host:/backups", "user@host:backups",
        "10.0.5.11:7300/daily", "[::1]:7300/daily", "Spillway://a:1/x", "spillway:/a:1/x"}) {
    const Status refusal = Location::parse(text).status();
    EXPECT_TRUE(refusal.is(Code::invalid_argument)) << text;
    EXPECT_THAT(refusal.message(), testing::HasSubstr("not supported")) << text;
  }
}

TEST(Location, ABucketHasANameAndAPlainPrefix) {
  const Result<Location> location = Location::parse("s3://ledger/daily//2027-01-05T09:30+00/");
  ASSERT_TRUE(location.ok());
  EXPECT_EQ(location->bucket, "ledger");
  EXPECT_EQ(location->path, "/daily/2027-01-05T09:30+00");
  for (const char* text : {"s3://", "s3:///x", "s3://../x", "s3://ledger/a~1", "s3://ledger/a b",
                           "s3://ledger/x?acl", "s3://id:hidden@ledger/x"}) {
    const Status refusal = Location::parse(text).status();
    EXPECT_TRUE(refusal.is(Code::invalid_argument)) << text;
    EXPECT_THAT(refusal.message(), testing::Not(testing::HasSubstr("hidden")));
  }
}

TEST(Location, ADirectoryMayStillHaveAColonInItsName) {
  for (const char* text :
       {"./s3:/x", "/backups/s3:/x", "daily/a:b", "2027-01-05T09:30:00+00:00", "monday-9:30/full"}) {
    const Result<Location> location = Location::parse(text);
    ASSERT_TRUE(location.ok()) << text;
    EXPECT_TRUE(location->servers.empty()) << text;
  }
}

}  // namespace
}  // namespace spillway::storage
