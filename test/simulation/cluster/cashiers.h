// Cashiers post payments through the gateways, several in flight and in every form that the protocol has. No key
// is unique, and no cashier ever sends a payment again. Each connection has a till that nobody else touches, so
// its cashier knows every reply beforehand (N11):
//   CA1. A payment gets exactly the replies that it would get if all ran once and in order, or an error.
//   CA2. In the end each that was acknowledged has left one slip, each that got an error none, and each whose
//        connection ended one at most.
//   CA3. One that was sent whole never gets 40001.
//   CA4. A connection keeps its settings and statements, and ends only with its gateway.
#pragma once

#include <map>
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

  struct Till {
    pgwire::TestClient connection;
    uint64_t id = 0;
    bool may_be_closed = false;
    int64_t balance = 0;
    int64_t payments = 0;
  };

  void work();
  Result<pgwire::TestClient> connect(const NodeMachine& gateway);
  Result<Till> open_till(io::Random& random);
  Payment make_payment(const Till& till, io::Random& random);
  Status post_payments(Till& till, io::Random& random);
  Result<std::string> await_replies(Till& till);
  void judge(Till& till, const Payment& payment, const std::string& replies);
  Status audit();

  Gateways& gateways_;
  Bank& bank_;
  Tally& tally_;
  io::Machine& machine_;
  bool is_closed_ = false;
  size_t at_work_ = 0;
  uint64_t tills_ = 0;
  std::vector<Fate> fates_;  // By the payments' numbers.
};

}  // namespace spillway::simulation
