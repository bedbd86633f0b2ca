// SqlClients work on a table of wallets from a machine of their own, through PostgreSQL's protocol. They find
// the primary as libpq does, by trying each node, or through a gateway. The Model judges what they are told, as it does for
// tellers. In a second table, of entries, they change the schema beside their writes (migrations.cc). In two
// more they add and remove parents and children (families.cc). Some only read, from the standbys
// (standby_readers.cc), and one follows the wallets' change feed (feed_consumer.cc).
#pragma once

#include <map>
#include <optional>

#include "gateways.h"
#include "io/tasks/sync.h"
#include "pgwire/testing/test_client.h"

namespace spillway::simulation {

// P5. Whether the replies have an error that no fault explains. `fair_error` starts the codes that the
// statement can earn by what it says.
bool is_wrong_error(const std::string& replies, std::string_view fair_error);

class SqlClients {
 public:
  SqlClients(io::Simulation& simulation, const Setup& setup, Cluster& cluster, Gateways& gateways, Bank& bank,
             Tally& tally);
  ~SqlClients() { machine_.crash(); }

  // Creates the table, and starts the clients.
  Status open();
  // Stops them, and reads every row once more.
  Status close_and_audit();

  // One that has had no answer for 5 s, and is still waited for: see throttling.h.
  bool has_throttled_statement() const { return throttled_statements_ > 0; }

 private:
  struct Session {
    io::Random random;
    size_t node = 0;
    std::optional<pgwire::TestClient> connection;
    bool is_bulk = false;       // Its present transaction: see throttling.h.
    bool was_answered = false;  // Since the outage began. An older connection may have been broken before.
    bool is_on_standby = false;
    bool replicates = false;
    const io::Machine* host = nullptr;  // Of its connection, unless that is to a gateway.
    // By what they make: statements whose connections broke. Each may still run, and make it once.
    std::map<std::string_view, size_t> makers_in_doubt = {};
    std::optional<Moment> sent_at = {};  // Of its next request, if that is in flight already.
  };
  using Balances = std::map<uint32_t, int64_t>;
  // What the feed's consumer has made of a slot.
  struct Replica {
    Moment asked_at = 0;  // For the slot, and so for the snapshot of the first copy.
    uint64_t position = 0;
    std::map<Row, TransactionNumber> writers = {};
    std::map<uint64_t, TransactionNumber> fed = {};  // By their ends.
  };

  void work();
  Status connect(Session& session);
  std::string await_replies(Session& session, const std::string& statements);
  // `fair_error` has the beginnings of codes, with spaces between them. They go as one query, unless `messages` has them in the extended protocol.
  Result<std::string> run(Session& session, const std::string& statements, bool only_reads = false,
                          std::string_view fair_error = "none", Bytes messages = {});
  // The statements drop `object` and make it anew. Earlier ones that were in doubt may make it in between.
  Status remake(Session& session, std::string_view object, const std::string& statements,
                std::string_view code_if_it_exists, std::string_view fair_error = "none");
  // The query gives the id, the writer and the balance of `count` wallets. `reader` is nobody if it only
  // reads. With a replica, it is that one's first copy.
  Result<Balances> read(Session& session, TransactionNumber reader, const std::string& query, size_t count,
                        Replica* replica = nullptr);
  // The query for one wallet goes out together with the commit (N9). Behind `messages` it is a record.
  Status commit_and_look_up(Session& session, TransactionNumber number, const std::string& statements,
                            Bytes messages, uint64_t id);
  Status commit(Session& session, TransactionNumber number, const std::string& statements,
                Bytes messages = {});

  Status create_table(Session& session);
  Status transfer(Session& session);
  Status alter_and_rewrite(Session& session);
  Status look_up(Session& session);
  Status audit(Session& session);

  Status create_entries(Session& session);
  void migrate_now_and_then();
  void write_during_migrations();
  Status migrate(Session& session);
  Status write_entries(Session& session);
  Status audit_entries(Session& session);

  Status create_families(Session& session);
  void change_families();
  Status audit_families(Session& session);

  void read_from_standbys();
  Status read_twice(Session& session);
  Status audit_standbys();

  void consume_the_feed();
  Status copy_wallets(Session& session);
  Status follow_slot(Session& session);
  Status check_slot_is_lost(Session& session);
  void take_fed_transaction(uint64_t end, const std::vector<std::string>& updates);
  Status audit_replica(Session& session);

  const Setup& setup_;
  Cluster& cluster_;
  Gateways& gateways_;
  Bank& bank_;
  Model& model_;
  Tally& tally_;
  io::Machine& machine_;
  bool is_closed_ = false;
  size_t throttled_statements_ = 0;
  size_t changes_to_wallets_ = 0;  // Open transactions that alter that table.
  io::Event is_migrating_;
  bool has_feed_ = false;
  std::optional<Replica> replica_;
};

}  // namespace spillway::simulation
