// The entries of a SavedSession, as database nodes write and read them.
//   EN1. What a client could not have asked for itself is signed, together with its session and its name. That
//        leaves currval and a plain unnamed statement, which change with almost every request.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "log/protocol/lineage.h"
#include "pgwire/trunk/definition_pool.h"
#include "pgwire/trunk/saved_session.h"
#include "pgwire/trunk/ticket.h"
#include "spillway/transaction.h"
#include "sql/session/resumption.h"
#include "sql/state/session_profile.h"

namespace spillway::pgwire::trunk {

// How a session stands between two messages.
struct Standing {
  enum class Transaction : uint8_t { none, implicit, block, failed_block };

  uint16_t to_bits() const;
  static Standing from_bits(uint16_t bits);

  Transaction transaction = Transaction::none;
  bool skips_to_sync = false;
  bool owes_ready = false;  // The ReadyForQuery for its last message.
  bool is_pinned = false;   // It holds something that cannot move to another session.
  // Of a block. They are those with which AND CHAIN would go on.
  // An implicit transaction is read-only if it has only read so far.
  TransactionOptions modes{.isolation = Isolation::read_committed};
  bool is_untouched = false;  // Its block has done nothing, and so is not lost with the session.
};

// Mark::note.
struct Note {
  uint16_t standing = 0;
  Lsn durable_end{};

  static auto fields(auto& n) { return std::tie(n.standing, n.durable_end); }
};

struct SessionValues {
  sql::ProfileHistory::Pointer profile = std::make_shared<const sql::SessionProfile>();
  Definition unnamed;
  sql::SequenceValues sequences;
  sql::SessionTraces traces;
};

// These append to a list of changes.
void put_ticket(std::string& changes, const Ticket& ticket, const Signer& signer);
void put_timeline(std::string& changes, const log::Lineage& lineage);
void put_unnamed(std::string& changes, const sql::StatementDefinition* unnamed, SessionId session,
                 const Signer& signer);
void put_sequences(std::string& changes, const sql::SequenceValues& sequences);
// These two give by how many bytes the entries grow.
int64_t put_traces(std::string& changes, const sql::SessionTraces& before, const sql::SessionTraces& after,
                   SessionId session, const Signer& signer);
int64_t put_profile(std::string& changes, const sql::SessionProfile& before, const sql::SessionProfile& after,
                    SessionId session, const Signer& signer);

// These give nothing for what is absent, malformed or forged. The point's position is left at zero.
std::optional<Ticket> ticket_in(const SavedSession& saved, const Signer& signer);
std::optional<log::TimelinePoint> timeline_in(const SavedSession& saved);
std::optional<SessionValues> values_in(const SavedSession& saved, SessionId session, const Signer& signer,
                                       DefinitionPool& pool);

}  // namespace spillway::pgwire::trunk
