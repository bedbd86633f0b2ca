// `spillway status`, for people and for programs.
#pragma once

#include <string>

#include "cli/admin/target.h"

namespace spillway::cli {

Status print_status(Target& target);
Status print_status_as_json(Target& target);

std::string format_table(const cluster::Survey& survey, bool in_colour);

}  // namespace spillway::cli
