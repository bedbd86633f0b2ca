// Cashiers post payments through the gateways, several in flight and in every form that the protocol has. No key
// is unique, and no cashier ever sends a payment again. Each connection has a till that nobody else touches, so
// its cashier knows every reply beforehand (N11):
//   CA1. A payment gets exactly the replies that it would get if all ran once and in order, or an error.
//   CA2. In the end each that was acknowledged has left one slip, and each that got an error none. A farewell is
//        the error of all that are unanswered. Only 08007, or an end without a word, leaves one slip possible (D3).
//   CA3. One that was sent whole never gets 40001.
//   CA4. A connection keeps its settings and statements, and ends only with its gateway or when it is terminated.
//        One that holds a session lock, a temporary table or a channel may also get 57P01, once its gateway has
//        lost a link or it has had to wait long.
//   CA5. No payment succeeds that is sent after pg_terminate_backend has answered true for its session (X2).
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "gateways.h"
#include "pgwire/testing/test_client.h"

namespace spillway::simulation {

class Cashiers {
 public:
  Cashiers(io::Simulation& simulation, Gateways& gateways, Bank& bank, Tally& tally);
  ~Cashiers() { machine_.crash(); }

  // Creates the tables, and starts the cashiers.
  Status open();
  // They begin nothing more. It fails until all have their answers.
  Status close_and_audit();

 private:
  enum class Fate : uint8_t { unknown, acknowledged, refused };
  enum class Form : uint8_t {
    query,
    block_in_a_query,
    prepared,
    prepared_block,
    unnamed,
    block_in_steps,
    look_up,
    count
  };

  struct Payment {
    Form form;
    uint64_t number;
    int64_t amount;
    std::vector<std::string> requests;
  };

  // What the supervisor, who cancels and terminates at random, knows of a till.
  struct Target {
    std::string backend_id;
    std::string cancel_packet;
    bool may_be_cancelled = false;
    bool may_be_terminated = false;
    uint64_t first_payment_after_end = UINT64_MAX;
  };

  struct Till {
    pgwire::TestClient connection;
    uint64_t id = 0;
    bool may_be_closed = false;
    bool is_pinned = false;
    NodeMachine* gateway = nullptr;
    double links_lost_before = 0;
    // Its session may then have been lost alone, for its gateway's silence or for a commit in doubt.
    bool has_waited_long = false;
    std::shared_ptr<Target> target = std::make_shared<Target>();
    int64_t balance = 0;
    int64_t payments = 0;
  };

  void work();
  void supervise();
  void send_cancel_request(const Target& target, io::Random& random);
  Result<pgwire::TestClient> connect(const NodeMachine& gateway);
  Result<Till> open_till(io::Random& random);
  Payment make_payment(const Till& till, io::Random& random);
  Status post_payments(Till& till, io::Random& random);
  // It fails with outcome_unknown unless a farewell has said that nothing more was committed.
  Result<std::string> await_replies(Till& till);
  Status await_payment(Till& till, const Payment& payment, bool sends);
  void judge(Till& till, const Payment& payment, const std::string& replies);
  Status audit();

  Gateways& gateways_;
  Bank& bank_;
  Tally& tally_;
  io::Machine& machine_;
  bool is_closed_ = false;
  size_t at_work_ = 0;
  uint64_t tills_ = 0;
  std::vector<std::weak_ptr<Target>> targets_;
  std::vector<Fate> fates_;  // By the payments' numbers.
};

}  // namespace spillway::simulation
