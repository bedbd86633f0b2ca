// The text and binary forms of a record. They are only ever written.
#pragma once

#include <string>

#include "sql/types/composite.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

void append_text_composite(Composite composite, const TimeZone& zone, std::string& out);
void append_binary_composite(Composite composite, std::string& out);

}  // namespace spillway::sql
