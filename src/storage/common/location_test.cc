#include "storage/common/location.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spillway::storage {
namespace {

TEST(Location, AnAddressThatIsNotSupportedIsNoRelativePath) {
  for (const char* text : {"s3://bucket/x",
                           "S3://bucket/x",
                           "s3:/x",
                           "s3:bucket",
                           "s3:",
                           " s3://bucket",
                           "s3:\\\\bucket",
                           "file:///backups",
                           "git+ssh://host/x",
                           "://x",
                           "host:/backups",
                           "user@host:backups",
                           "10.0.5.11:7300/daily",
                           "[::1]:7300/daily",
                           "Spillway://a:1/x",
                           "spillway:/a:1/x",
                           "backup@nas1:22/daily",
                           "127.0.0.11:80/daily",
                           "10.0.5.11:22/daily",
                           "nas1:27-01-10",
                           "nas-01:22/daily",
                           "nas_1:22/daily",
                           "my_user@nas-1:22"}) {
    const Status refusal = Location::parse(text).status();
    EXPECT_TRUE(refusal.is(Code::invalid_argument)) << text;
    EXPECT_THAT(refusal.message(), testing::HasSubstr("not supported")) << text;
  }
}

TEST(Location, ADirectoryMayStillHaveAColonInItsName) {
  for (const char* text :
       {"./s3:/x", "/backups/s3:/x", "daily/a:b", "2027-01-05T09:30:00+00:00", "2027-01-05_9:30/full",
        "./monday-9:30/full", "09:30", "full-20270105-23:59", "2027-01-05 09:30"}) {
    const Result<Location> location = Location::parse(text);
    ASSERT_TRUE(location.ok()) << text;
    EXPECT_TRUE(location->servers.empty()) << text;
  }
}

}  // namespace
}  // namespace spillway::storage
