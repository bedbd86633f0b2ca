#include "cli/node/bucket_check.h"

#include "backup/blobs/bucket_store.h"
#include "backup/s3/s3.h"
#include "io/real/environment.h"
#include "storage/common/location.h"

namespace spillway::cli {

bool has_bucket_settings() { return !backup::S3Settings::from_environment().endpoint.empty(); }

Status check_bucket_answers(io::Environment& environment, const std::string& place) {
  constexpr io::Duration patience = std::chrono::seconds(3);
  if (!storage::Location::names_bucket(place)) return {};
  ASSIGN_OR_RETURN(const storage::Location location, storage::Location::parse(place));
  ASSIGN_OR_RETURN(const auto bucket, backup::BucketStore::open(environment, location.bucket, patience));
  return bucket->list_after(location.path, "").status();
}

Status check_bucket_answers(const std::string& place) {
  if (!storage::Location::names_bucket(place)) return {};
  io::RealEnvironment environment;
  return environment.run([&] { return check_bucket_answers(environment, place); });
}

}  // namespace spillway::cli
