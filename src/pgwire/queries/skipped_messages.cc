#include "pgwire/queries/skipped_messages.h"

#include "sql/executor/statement_kind.h"
#include "sql/executor/transaction_loss.h"

namespace spillway::pgwire {
namespace {

// Nothing that is skipped may fail for want of memory, so this decodes no more than the names.
std::string_view take_name(Bytes& body) {
  const std::string_view name = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(name.size() + 1, body.size()));
  return name;
}

size_t hash_of_name(std::string_view name) { return std::hash<std::string_view>()(name); }

// A prepared statement is only one, so its first word spares a look at a long text.
std::optional<bool> effect_of_prepared(std::string_view text) {
  return sql::kind_of_statement(text) == sql::StatementKind::work ? std::nullopt
                                                                  : sql::leaves_block_open(text);
}

}  // namespace

SkippedMessages::SkippedMessages(sql::Session& session, Prepared& prepared, const sql::SqlError* failure)
    : session_(session), prepared_(prepared) {
  if (failure != nullptr && (sql::refuses_transaction(*failure) || sql::is_of_lost_session(*failure)))
    loss_ = std::make_unique<sql::SqlError>(*failure);
  prepared.for_each_unsettled([&](std::string_view name, const sql::Statement& statement) {
    remember(statements_, name, effect_of_prepared(statement.text()), std::nullopt);
  });
}

void SkippedMessages::note(const Message& message) {
  Bytes body = message.body;
  const std::string_view name = take_name(body);
  switch (message.type) {
    case 'P':
      if (loss_) prepared_.keep_skipped_parse(name, message.body);  // SM2.
      return remember(statements_, name, effect_of_prepared(take_name(body)), effect_of_statement(name));
    case 'B':
      return remember(portals_, name, effect_of_statement(take_name(body)), effect_of_portal(name));
    case 'E':
      return apply(effect_of_portal(name));
    case 'Q':
      return apply(sql::leaves_block_open(name));
    default:
      return;
  }
}

void SkippedMessages::note(const sql::Statement& statement) { apply(effect_of_prepared(statement.text())); }

SkippedMessages::Effect SkippedMessages::effect_of_statement(std::string_view name) const {
  if (const auto found = statements_.find(hash_of_name(name)); found != statements_.end())
    return found->second;
  if (const auto* statement = prepared_.statement(name)) return effect_of_prepared((*statement)->text());
  const sql::StatementDefinition* definition =
      name.empty() ? prepared_.unnamed().get() : prepared_.definition(name);
  if (definition != nullptr) return effect_of_prepared(definition->text);
  const std::optional<std::string> parse = prepared_.skipped_parse(name);
  return parse && parse->size() > name.size() ? effect_of_prepared(parse->c_str() + name.size() + 1)
                                              : std::nullopt;
}

SkippedMessages::Effect SkippedMessages::effect_of_portal(std::string_view name) const {
  if (const auto found = portals_.find(hash_of_name(name)); found != portals_.end()) return found->second;
  const BoundPortal* portal = prepared_.portal(name);
  return portal == nullptr ? std::nullopt : effect_of_prepared(portal->portal.text());
}

void SkippedMessages::remember(Effects& effects, std::string_view name, Effect effect, Effect earlier) {
  constexpr size_t most_names = 100;
  if (effect == earlier) return;
  if (effects.size() < most_names) {
    effects[hash_of_name(name)] = effect;
  } else {
    has_lost_track_ = true;
  }
}

// The block is opened at once, so that a gateway which resumes the session in between finds it too.
void SkippedMessages::apply(Effect effect) {
  if (has_lost_track_ || effect == true) {
    if (!session_.open_failed_block()) return;
    has_opened_block_ = true;
    if (loss_) session_.fail_with(*loss_);  // So that its COMMIT fails too (TL3).
  } else if (effect == false && std::exchange(has_opened_block_, false)) {
    session_.end_failed_block();
  }
}

}  // namespace spillway::pgwire
