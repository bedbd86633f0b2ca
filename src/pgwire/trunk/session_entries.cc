// An entry's name is a letter, and for a setting or a named statement that name.
#include "pgwire/trunk/session_entries.h"

#include <algorithm>
#include <array>
#include <map>

#include "pgwire/trunk/fields.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr Bytes ticket_entry = "t";
constexpr Bytes timeline_entry = "l";
constexpr Bytes traces_entry = "r";
constexpr Bytes unnamed_entry = "u";
constexpr Bytes sequences_entry = "c";
constexpr Bytes setting_prefix = "s";
constexpr Bytes parsed_prefix = "p";
constexpr Bytes prepared_prefix = "q";

struct SavedType {
  sql::Type type;

  static auto fields(auto& t) { return std::tie(t.type.id, t.type.is_array, t.type.modifier); }
};

// Only what same_columns() looks at.
struct SavedColumn {
  Bytes name;
  SavedType type;

  static auto fields(auto& c) { return std::tie(c.name, c.type); }
};

struct SavedTime {
  std::string zone;
  sql::TimeStyle style;
  int64_t transaction_start = 0;

  static auto fields(auto& t) {
    return std::tie(t.zone, t.style.notation, t.style.order, t.style.has_iso_intervals, t.transaction_start);
  }
};

struct SavedLabel {
  SavedType type;
  sql::EnumLabel label;

  static auto fields(auto& l) { return std::tie(l.type, l.label.rank, l.label.text); }
};

struct SavedStatement {
  Bytes text;
  std::vector<SavedType> parameters;
  std::optional<std::vector<SavedColumn>> columns;
  std::optional<SavedTime> time;
  std::vector<SavedLabel> labels;

  static auto fields(auto& s) { return std::tie(s.text, s.parameters, s.columns, s.time, s.labels); }
};

struct SavedSequence {
  sql::ObjectId id{};
  int64_t value = 0;

  static auto fields(auto& s) { return std::tie(s.id, s.value); }
};

struct SavedSequences {
  std::vector<SavedSequence> current;
  std::optional<sql::ObjectId> last;

  static auto fields(auto& s) { return std::tie(s.current, s.last); }
};

std::string encode_statement(const sql::StatementDefinition& definition) {
  SavedStatement saved{.text = definition.text};
  for (const sql::Type type : definition.parameter_types) saved.parameters.push_back({type});
  if (definition.columns) {
    saved.columns = std::vector<SavedColumn>();
    for (const sql::ResultColumn& column : *definition.columns)
      saved.columns->push_back({column.name, {column.type}});
  }
  if (const auto& time = definition.literal_time)
    saved.time = {time->zone.spelling(), time->zone.style, time->transaction_start};
  for (const auto& [type, label] : definition.enum_literals) saved.labels.push_back({{type}, label});
  return encode_fields(saved);
}

Definition decode_statement(Bytes value) {
  const std::optional<SavedStatement> saved = decode_fields<SavedStatement>(value);
  if (!saved) return nullptr;
  sql::StatementDefinition definition{.text = std::string(saved->text)};
  for (const SavedType& parameter : saved->parameters) definition.parameter_types.push_back(parameter.type);
  if (saved->columns) {
    definition.columns = std::vector<sql::ResultColumn>();
    for (const SavedColumn& column : *saved->columns)
      definition.columns->push_back({std::string(column.name), column.type.type});
  }
  if (saved->time) {
    std::optional<sql::TimeZone> zone = sql::TimeZone::find(saved->time->zone);
    if (!zone) return nullptr;
    zone->style = saved->time->style;
    definition.literal_time = {*zone, saved->time->transaction_start};
  }
  for (const auto& [type, label] : saved->labels) definition.enum_literals.push_back({type.type, label});
  return std::make_shared<const sql::StatementDefinition>(std::move(definition));
}

// EN1. Then a Parse could have said the same.
bool needs_no_signature(const sql::StatementDefinition& definition) {
  const auto is_plain = [](sql::Type type) {
    return type.modifier == sql::Type::no_modifier && type.id != sql::TypeId::enumeration &&
           type.id != sql::TypeId::record && type.id != sql::TypeId::unknown &&
           type.id != sql::TypeId::void_type && !type.is_array &&
           std::ranges::count(sql::all_type_ids(), type.id) > 0;
  };
  return !definition.literal_time && definition.enum_literals.empty() &&
         definition.parameter_types.size() <= UINT16_MAX && definition.text.find('\0') == std::string::npos &&
         std::ranges::all_of(definition.parameter_types, is_plain);
}

std::string context_of(SessionId session, Bytes name) { return encode_fields(session).append(name); }

// An empty value stands for no entry.
int64_t put_signed(std::string& changes, Bytes name, const std::string& before, std::string after,
                   SessionId session, const Signer& signer) {
  constexpr size_t overhead_bytes = 32;
  const auto size_of = [&](const std::string& value) {
    return static_cast<int64_t>(value.empty() ? 0 : name.size() + value.size() + overhead_bytes);
  };
  const int64_t growth = size_of(after) - size_of(before);
  if (after != before) {
    SavedSession::put_change(changes, name,
                             after.empty() ? "" : signer.sign(context_of(session, name), std::move(after)));
  }
  return growth;
}

// Each has its own entry, so that a change of one is small however many there are.
int64_t put_settings(std::string& changes, const sql::SettingDefaults* before,
                     const sql::SettingDefaults* after, SessionId session, const Signer& signer) {
  std::map<Bytes, std::array<std::optional<Bytes>, 2>> values;
  for (size_t side = 0; const sql::SettingDefaults* settings : {before, after}) {
    if (settings != nullptr) {
      for (const auto& [name, value] : *settings) values[name].at(side) = value;
    }
    ++side;
  }
  const auto encode = [](std::optional<Bytes> value) {
    return value ? encode_fields(*value) : std::string();
  };
  int64_t growth = 0;
  for (const auto& [name, sides] : values) {
    if (sides[0] == sides[1]) continue;
    growth += put_signed(changes, std::string(setting_prefix).append(name), encode(sides[0]),
                         encode(sides[1]), session, signer);
  }
  return growth;
}

}  // namespace

uint16_t Standing::to_bits() const {
  return static_cast<uint16_t>(raw(transaction) | (skips_to_sync ? 4 : 0) | (owes_ready ? 8 : 0) |
                               (is_pinned ? 16 : 0) | (modes.read_only ? 32 : 0) | raw(modes.isolation) << 6 |
                               (is_untouched ? 256 : 0));
}

Standing Standing::from_bits(uint16_t bits) {
  const TransactionOptions modes{
      .isolation = std::min(static_cast<Isolation>(bits >> 6 & 3), Isolation::serializable),
      .read_only = (bits & 32) != 0};
  return {static_cast<Transaction>(bits & 3),
          (bits & 4) != 0,
          (bits & 8) != 0,
          (bits & 16) != 0,
          modes,
          (bits & 256) != 0};
}

void put_ticket(std::string& changes, const Ticket& ticket, const Signer& signer) {
  SavedSession::put_change(changes, ticket_entry, signer.sign(ticket_entry, encode_fields(ticket)));
}

void put_timeline(std::string& changes, const log::Lineage& lineage) {
  SavedSession::put_change(changes, timeline_entry,
                           encode_fields(log::TimelinePoint{lineage.history, lineage.current()}));
}

void put_unnamed(std::string& changes, const sql::StatementDefinition* unnamed, SessionId session,
                 const Signer& signer) {
  std::string value = unnamed == nullptr ? "" : encode_statement(*unnamed);
  if (unnamed != nullptr && !needs_no_signature(*unnamed))
    value = signer.sign(context_of(session, unnamed_entry), std::move(value));
  SavedSession::put_change(changes, unnamed_entry, value);
}

void put_sequences(std::string& changes, const sql::SequenceValues& sequences) {
  SavedSequences saved{.last = sequences.last};
  for (const auto& [id, value] : sequences.current) saved.current.push_back({id, value});
  SavedSession::put_change(changes, sequences_entry, encode_fields(saved));
}

int64_t put_traces(std::string& changes, const sql::SessionTraces& before, const sql::SessionTraces& after,
                   SessionId session, const Signer& signer) {
  const auto encode = [](const sql::SessionTraces& traces) {
    return traces.custom_settings.empty() && traces.own_passwords.empty() ? "" : encode_fields(traces);
  };
  return put_signed(changes, traces_entry, encode(before), encode(after), session, signer);
}

int64_t put_profile(std::string& changes, const sql::SessionProfile& before, const sql::SessionProfile& after,
                    SessionId session, const Signer& signer) {
  int64_t growth = 0;
  if (before.settings != after.settings)
    growth += put_settings(changes, before.settings.get(), after.settings.get(), session, signer);
  const auto put_statements = [&](Bytes prefix, const auto& earlier, const auto& later) {
    const auto encode = [](const Definition* one) { return one ? encode_statement(**one) : std::string(); };
    later.for_each_difference(earlier,
                              [&](const sql::SharedName& name, const Definition* old, const Definition* now) {
                                growth += put_signed(changes, std::string(prefix).append(name.view()),
                                                     encode(old), encode(now), session, signer);
                              });
  };
  put_statements(parsed_prefix, before.parsed, after.parsed);
  put_statements(prepared_prefix, before.prepared, after.prepared);
  return growth;
}

std::optional<Ticket> ticket_in(const SavedSession& saved, const Signer& signer) {
  const auto found = saved.entries().find(ticket_entry);
  if (found == saved.entries().end()) return std::nullopt;
  const std::optional<Bytes> value = signer.verify(ticket_entry, found->second);
  return value ? decode_fields<Ticket>(*value) : std::nullopt;
}

std::optional<log::TimelinePoint> timeline_in(const SavedSession& saved) {
  const auto found = saved.entries().find(timeline_entry);
  return found == saved.entries().end() ? std::nullopt : decode_fields<log::TimelinePoint>(found->second);
}

std::optional<SessionValues> values_in(const SavedSession& saved, SessionId session, const Signer& signer,
                                       DefinitionPool& pool) {
  SessionValues values;
  sql::SettingDefaults settings;
  sql::SessionProfile profile;
  const auto take = [&](const std::string& name, const std::string& stored) {
    if (name == ticket_entry || name == timeline_entry) return true;
    if (name == sequences_entry) {
      const std::optional<SavedSequences> sequences = decode_fields<SavedSequences>(stored);
      if (!sequences) return false;
      for (const auto& [id, value] : sequences->current) values.sequences.current[id] = value;
      values.sequences.last = sequences->last;
      return true;
    }
    const std::optional<Bytes> value = signer.verify(context_of(session, name), stored);
    if (name == unnamed_entry) {
      values.unnamed = decode_statement(value.value_or(stored));
      return values.unnamed && (value || needs_no_signature(*values.unnamed));
    }
    if (!value) return false;
    if (name == traces_entry) {
      const std::optional<sql::SessionTraces> traces = decode_fields<sql::SessionTraces>(*value);
      if (traces) values.traces = *traces;
      return traces.has_value();
    }
    if (name.starts_with(setting_prefix)) {
      const std::optional<std::string> setting = decode_fields<std::string>(*value);
      if (setting) settings.push_back({name.substr(1), *setting});
      return setting.has_value();
    }
    const Definition definition = pool.find_or_add(*value, decode_statement);
    (name.starts_with(parsed_prefix) ? profile.parsed : profile.prepared)
        .set(sql::SharedName(Bytes(name).substr(1)), definition);
    return definition != nullptr;
  };
  for (const auto& [name, stored] : saved.entries()) {
    if (!take(name, stored)) return std::nullopt;
  }
  if (!settings.empty()) profile.settings = std::make_shared<const sql::SettingDefaults>(std::move(settings));
  values.profile = std::make_shared<const sql::SessionProfile>(std::move(profile));
  return values;
}

}  // namespace spillway::pgwire::trunk
