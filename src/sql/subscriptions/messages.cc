#include "sql/subscriptions/messages.h"

#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

void require_well_formed_message(bool is_so) {
  if (!is_so) fail(sqlstate::protocol_violation, "the publisher has sent a malformed message");
}

void finish_message(const Decoder& in) { require_well_formed_message(in.ok() && in.at_end()); }

std::string get_terminated(Decoder& in) {
  const std::string text(in.get_raw(in.rest().find('\0')));
  in.get<char>();
  return text;
}

SourcePosition get_position(Decoder& in) { return SourcePosition{get_big_endian<uint64_t>(in)}; }

void get_tuple(Decoder& in, std::vector<TupleField>& fields) {
  using enum TupleField::Kind;
  fields.resize(get_big_endian<uint16_t>(in));
  for (TupleField& field : fields) {
    field.kind = in.get<TupleField::Kind>();
    require_well_formed_message(field.kind == text || field.kind == null || field.kind == unchanged);
    field.text = field.kind == text ? in.get_raw(get_big_endian<uint32_t>(in)) : Bytes();
  }
}

}  // namespace

BeginMessage BeginMessage::read(Bytes body) {
  Decoder in(body);
  const BeginMessage message{get_position(in), get_big_endian<int64_t>(in)};
  in.get<uint32_t>();  // The transaction's id.
  finish_message(in);
  return message;
}

CommitMessage CommitMessage::read(Bytes body) {
  Decoder in(body);
  in.get<char>();  // Flags.
  get_position(in);
  const CommitMessage message{get_position(in)};
  in.get<int64_t>();  // The time.
  finish_message(in);
  return message;
}

RelationMessage RelationMessage::read(Bytes body) {
  Decoder in(body);
  RelationMessage message{{get_big_endian<uint32_t>(in), get_terminated(in), get_terminated(in)},
                          in.get<char>() == 'f'};
  message.table.columns.resize(get_big_endian<uint16_t>(in));
  for (SourceColumn& column : message.table.columns) {
    const bool is_identity = (in.get<uint8_t>() & 1) != 0;
    column = {get_terminated(in), get_big_endian<uint32_t>(in), get_big_endian<int32_t>(in), is_identity};
  }
  finish_message(in);
  return message;
}

TruncateMessage TruncateMessage::read(Bytes body) {
  constexpr uint8_t restart_identity = 2;
  Decoder in(body);
  const auto count = get_big_endian<uint32_t>(in);
  TruncateMessage message{{}, (in.get<uint8_t>() & restart_identity) != 0};
  while (in.ok() && message.tables.size() < count) message.tables.push_back(get_big_endian<uint32_t>(in));
  finish_message(in);
  return message;
}

void RowMessage::read(char its_action, Bytes body) {
  Decoder in(body);
  action = its_action;
  table = get_big_endian<uint32_t>(in);
  old_row.clear();
  new_row.clear();
  char kind = in.get<char>();
  if (action != 'I' && (kind == 'K' || kind == 'O')) {
    get_tuple(in, old_row);
    if (action == 'D') return finish_message(in);
    kind = in.get<char>();
  }
  require_well_formed_message(kind == 'N' && action != 'D');
  get_tuple(in, new_row);
  finish_message(in);
}

}  // namespace spillway::sql
