// What a statement is to a driver, judged by its first words. That decides who may be told of a failure which
// PostgreSQL does not have (transaction_loss.h), and it must be known before the statement is parsed, or if it
// never is.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace spillway::sql {

enum class StatementKind : uint8_t {
  work,
  // DEALLOCATE, CLOSE, SAVEPOINT, RELEASE, SET, RESET, UNLISTEN and the empty statement. Drivers and pools send
  // these by themselves, and hide their errors.
  housekeeping,
  begin,
  commit,
  rollback,  // Also to a savepoint.
  // DISCARD, LISTEN, PREPARE and SET CONSTRAINTS. They need a live transaction, but no turn.
  setup,
};

// Of the first statement in the text.
StatementKind kind_of_statement(std::string_view text);

// Whether the text's last BEGIN, COMMIT or ROLLBACK would leave a transaction block open. Nothing if it has none.
std::optional<bool> leaves_block_open(std::string_view text);

}  // namespace spillway::sql
