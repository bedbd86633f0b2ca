// Lets a command say at once that a bucket is missing or its credentials are wrong, before any node relies on it.
#pragma once

#include <string>

#include "io/environment.h"

namespace spillway::cli {

// Whether this process has been given an endpoint.
bool has_bucket_settings();

// Both succeed for a place that is not in a bucket. The first is for a task, and the second for a thread.
Status check_bucket_answers(io::Environment& environment, const std::string& place);
Status check_bucket_answers(const std::string& place);

}  // namespace spillway::cli
