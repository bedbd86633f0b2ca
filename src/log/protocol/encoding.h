// Adds the log's types to base/fields.h. Histories, lineages and memberships that it has read are valid.
#pragma once

#include "base/fields.h"
#include "log/protocol/messages.h"

namespace spillway {

void write_field(Encoder& out, const io::Address& value);
void write_field(Encoder& out, const log::EpochHistory& value);
void write_field(Encoder& out, const log::Lineage& value);
void write_field(Encoder& out, const log::Membership& value);

void read_field(Decoder& in, io::Address& value);
void read_field(Decoder& in, log::EpochHistory& value);
void read_field(Decoder& in, log::Lineage& value);
void read_field(Decoder& in, log::Membership& value);

}  // namespace spillway
