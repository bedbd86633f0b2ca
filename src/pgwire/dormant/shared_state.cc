#include "pgwire/dormant/shared_state.h"

#include <algorithm>

#include "pgwire/trunk/fields.h"

namespace spillway::pgwire {
namespace {

void describe(std::string& description, const sql::SessionProfile::Statements& statements) {
  statements.for_each_difference({}, [&](const sql::SharedName& name, const auto* /*none*/, const auto* one) {
    trunk::put_field(description, true);
    trunk::put_field(description, name.view());
    trunk::put_field(description, trunk::encode_statement(**one));
  });
  trunk::put_field(description, false);
}

}  // namespace

std::shared_ptr<const SharedSettings> SharedState::settings_of(Connection& connection,
                                                               const trunk::SessionValues& values) {
  const sql::Settings& settings = connection.settings();
  std::string description = trunk::encode_fields(values.traces);
  trunk::put_field(description, values.profile->settings != nullptr);
  settings.describe([&](std::string_view part) { trunk::put_field(description, part); });
  return settings_.intern(description,
                          [&] { return SharedSettings{settings, values.profile->settings, values.traces}; });
}

// A plan is known by its address, which no other can have while the copy holds it.
std::shared_ptr<const SharedStatements> SharedState::statements_of(Connection& connection,
                                                                   const trunk::SessionValues& values) {
  SharedStatements own{values.profile->parsed, values.profile->prepared, values.unnamed, {}};
  connection.prepared().for_each_planned([&](const std::string& name, const sql::Statement& statement) {
    own.planned.emplace_back(name, statement.image());
  });
  std::ranges::sort(own.planned, {}, [](const auto& entry) -> const std::string& { return entry.first; });

  std::string description;
  describe(description, own.parsed);
  describe(description, own.prepared);
  trunk::put_field(description, own.unnamed ? trunk::encode_statement(*own.unnamed) : std::string());
  for (const auto& [name, image] : own.planned) {
    trunk::put_field(description, name);
    trunk::put_field(description, reinterpret_cast<uintptr_t>(image.plan.get()));
    trunk::put_field(description, image.schema_position);
    trunk::put_field(description, trunk::encode_literal_time(image.literal_time));
  }
  return statements_.intern(description, [&] { return std::move(own); });
}

}  // namespace spillway::pgwire
