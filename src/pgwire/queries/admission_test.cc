// R22 and N4: while memory is short, requests wait for it before they run, and it comes back afterwards.
#include "pgwire/queries/admission.h"

#include <gmock/gmock.h>

#include "base/readings.h"
#include "pgwire/testing/test_gateway.h"

namespace spillway::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;

constexpr size_t crowd_size = 500;

std::string prepared_payment(size_t row) {
  return bind_message("", "pay", {std::to_string(row)}) + execute_message() + frame('S');
}
constexpr std::string_view paid = "C(UPDATE 1) Z(I)";

// So much stays free of the budget, whatever the build makes a connection take.
MemoryReservation leave_only(size_t bytes) {
  MemoryReservation taken;
  taken.resize(raw(MemoryNeed::vital) - bytes - MemoryAccount::bytes_of_process());
  return taken;
}

// Each client has paid once, and there is memory for a small part of them to wait for a lock.
struct Crowd {
  Crowd(TestServer& server, absl::FunctionRef<TestClient()> log_in)
      : server(server), holder(log_in()), other(log_in()) {
    server.network->set_short_reads(false);
    holder.query(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 999), 0");
    prepare(other, 0);
    while (clients.size() < crowd_size) prepare(clients.emplace_back(log_in()), clients.size());
    CHECK_OK(io::sleep_for(3s));
    rest_of_budget = leave_only(3 * MiB);
  }

  static void prepare(TestClient& client, size_t row) {
    client.send(parse_message("pay", "UPDATE t SET n = n + 1 WHERE id = $1") + prepared_payment(row));
    EXPECT_THAT(client.replies(), EndsWith(paid));
  }

  void send(Bytes request) {
    for (TestClient& each : clients) each.send(request);
    CHECK_OK(io::sleep_for(2s));
    EXPECT_GT(metric_of(*server.server, "memory_waits_total"), crowd_size / 2);
  }

  size_t count_replies_that_end_with(std::string_view end) {
    return std::ranges::count_if(clients, [&](TestClient& each) { return each.replies(10s).ends_with(end); });
  }

  TestServer& server;
  TestClient holder;
  TestClient other;
  std::vector<TestClient> clients;
  MemoryReservation rest_of_budget;
};

template <typename Story>
void with_crowd(Story story) {
  with_server({}, [&](TestServer& server) {
    Crowd crowd(server, [&] { return server.log_in(); });
    story(crowd);
  });
}

constexpr std::string_view hold_row = "BEGIN; UPDATE t SET n = n WHERE id = 999";
constexpr std::string_view want_row = "UPDATE t SET n = n + 1 WHERE id = 999";

// AD2.
TEST(Admission, ACrowdThatWaitsForOneRowIsPaidInTheEndAndOthersMeanwhile) {
  with_crowd([](Crowd& crowd) {
    crowd.holder.query(hold_row);
    crowd.send(prepared_payment(999));
    crowd.other.send(prepared_payment(0));
    EXPECT_THAT(crowd.other.replies(100ms), EndsWith(paid));
    EXPECT_EQ(crowd.holder.query("COMMIT"), "C(COMMIT) Z(I)");
    EXPECT_EQ(crowd.count_replies_that_end_with(paid), crowd_size);
  });
}

TEST(Admission, OpenTransactionsWaitForMemoryTooButNotTheOneInTheirWay) {
  with_crowd([](Crowd& crowd) {
    crowd.holder.query(hold_row);
    for (TestClient& each : crowd.clients) each.query("BEGIN");
    crowd.send(query_message(fmt::format("{}; COMMIT", want_row)));
    crowd.holder.send(query_message("COMMIT"));
    EXPECT_EQ(crowd.holder.replies(100ms), "C(COMMIT) Z(I)");
    EXPECT_EQ(crowd.count_replies_that_end_with("C(UPDATE 1) C(COMMIT) Z(I)"), crowd_size);
  });
}

// AD4.
TEST(Admission, WhoeverHoldsTheSessionLockForWhichAllWaitCanReleaseIt) {
  with_crowd([](Crowd& crowd) {
    crowd.holder.query("SELECT pg_advisory_lock(1)");
    crowd.send(query_message("SELECT pg_advisory_xact_lock(1)"));
    EXPECT_THAT(crowd.holder.query("SELECT pg_advisory_unlock(1)"), EndsWith("C(SELECT 1) Z(I)"));
    EXPECT_EQ(crowd.count_replies_that_end_with("C(SELECT 1) Z(I)"), crowd_size);
  });
}

// AD5.
TEST(Admission, TimeoutsAndCancelRequestsEndTheWaitForMemory) {
  with_crowd([](Crowd& crowd) {
    crowd.other.query("SET queue_timeout = 300");
    TestClient& timed = crowd.clients.back();
    timed.query("SET statement_timeout = 300");
    crowd.holder.query(hold_row);
    crowd.send(query_message(want_row));
    EXPECT_EQ(timed.replies(1ms), "E(ERROR 57014) Z(I)");
    EXPECT_EQ(crowd.other.query(want_row), "E(ERROR 53000) Z(I)");

    TestClient& cancelled = crowd.clients[crowd_size - 2];
    crowd.server.connect().send(cancelled.cancel_packet());
    EXPECT_EQ(cancelled.replies(500ms), "E(ERROR 57014) Z(I)");
  });
}

TEST(Admission, AStalledLogMakesNoMoreConnectionsWaitOnAStackThanFit) {
  with_crowd([](Crowd& crowd) {
    crowd.server.database.storage().pause();
    for (size_t row = 0; row < crowd_size; ++row) crowd.clients[row].send(prepared_payment(row));
    ASSERT_OK(io::sleep_for(2s));
    EXPECT_LE(MemoryAccount::bytes_of_process(), raw(MemoryNeed::vital));
    crowd.server.database.storage().resume();
    EXPECT_EQ(crowd.count_replies_that_end_with(paid), crowd_size);
  });
}

TEST(Admission, PipelinesStayInTheirGatewayAndTheMemoryComesBack) {
  with_server({}, [](TestServer& server) {
    TestGateway gateway(server);
    Crowd crowd(server, [&] { return gateway.log_in(); });
    crowd.rest_of_budget = {};
    constexpr size_t depth = 48;
    // With much room it may be used, and with little it must do.
    for (const size_t room_bytes : {200 * MiB, 4 * MiB}) {
      const MemoryReservation rest_of_budget = leave_only(room_bytes);
      const size_t bytes_before = MemoryAccount::bytes_of_process();
      for (size_t row = 0; row < crowd_size / 2; ++row) {
        std::string requests;
        for (size_t i = 0; i < depth; ++i)
          requests += prepared_payment(row) + frame('d', std::string(250, 'x'));
        crowd.clients[row].send(requests);
      }
      for (size_t row = 0; row < crowd_size / 2; ++row) {
        for (size_t i = 0; i < depth; ++i) ASSERT_THAT(crowd.clients[row].replies(10s), EndsWith(paid));
      }
      ASSERT_OK(io::sleep_for(4s));
      EXPECT_LT(MemoryAccount::bytes_of_process(), bytes_before + crowd_size * KiB);
    }
  });
}

}  // namespace
}  // namespace spillway::pgwire
