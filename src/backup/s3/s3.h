// The ObjectStorage that speaks S3's protocol. It addresses buckets by path.
#pragma once

#include <memory>

#include "backup/blobs/object_storage.h"
#include "backup/s3/signed_http.h"

namespace spillway::backup {

// It does nothing until it is called. If a setting is missing or wrong, each call says so.
std::shared_ptr<ObjectStorage> make_s3_client(S3Settings settings);

}  // namespace spillway::backup
