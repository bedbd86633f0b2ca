#include <deque>

#include "base/testing/status_matchers.h"
#include "sql/activity/monitor.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

// A session whose client's machine can fall silent. It runs one query, and keeps its locks until it is cut off.
class RemoteSession final : private Peer {
 public:
  RemoteSession(TestEngine& engine, std::string query) : task_(engine.environment()) {
    const auto serve = [this, &engine, query = std::move(query)] {
      SilentClient client;
      Settings settings({"tester", Access::administrator}, "spillway");
      Session session(*engine, client, settings, engine.new_backend_id(), this);
      if (session.query(query) != nullptr) return;
      session.become_idle();
      while (!is_cut_off_ && io::sleep_for(1ms).ok()) {
      }
    };
    task_.spawn(serve, io::StackSize::large);
  }

  void fall_silent() { silent_since_ = io::now(); }
  void come_back() { silent_since_ = io::no_deadline; }
  bool is_cut_off() const { return is_cut_off_; }
  bool is_probed() const { return is_probed_; }
  bool could_say_farewell() const { return could_say_farewell_; }

 private:
  io::Address address() const override { return {"far", 1}; }
  bool has_gone() const override { return false; }
  io::Silence probe() override {
    is_probed_ = true;
    const io::Duration length = io::now() - std::min(silent_since_, io::now());
    return {length, length > io::Socket::silence_before_probes};
  }
  void stop_probing() override { is_probed_ = false; }
  void stop_listening() override { could_say_farewell_ |= !is_cut_off_; }
  void hang_up() override { is_cut_off_ = true; }

  io::Instant silent_since_ = io::no_deadline;
  bool is_probed_ = false;
  bool is_cut_off_ = false;
  bool could_say_farewell_ = false;
  io::TaskGroup task_;
};

constexpr std::string_view two_rows = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)";

TEST(ClientProber, ALineOfSilentClientsHoldsOthersUpForThreeSecondsInAll) {
  for (const io::Duration silent_before : {0ms, 130ms, 260ms, 5000ms}) {
    with_engine([&](TestEngine& engine) {
      TestSession payment(engine);
      payment.must(two_rows);
      std::deque<RemoteSession> line;
      for (int count = 0; count < 20; ++count) line.emplace_back(engine, "BEGIN; DELETE FROM t WHERE id = 1");
      ASSERT_OK(io::sleep_for(10s));
      for (RemoteSession& each : line) each.fall_silent();
      ASSERT_OK(io::sleep_for(silent_before));
      EXPECT_EQ(payment("SET statement_timeout = '3s'; DELETE FROM t RETURNING id"),
                payment("VALUES (1), (2)"));
    });
  }
}

// N11. On another thread, the session would at once send a FATAL, which a gateway that still hears passes on.
TEST(ClientProber, ASilentSessionIsCutOffBeforeItIsWokenToEnd) {
  with_engine([](TestEngine& engine) {
    TestSession payment(engine);
    payment.must(two_rows);
    RemoteSession holder(engine, "BEGIN; DELETE FROM t WHERE id = 1");
    ASSERT_OK(io::sleep_for(1s));
    holder.fall_silent();
    payment.must("DELETE FROM t");
    EXPECT_TRUE(holder.is_cut_off());
    EXPECT_FALSE(holder.could_say_farewell());
  });
}

TEST(ClientProber, ASilentClientKeepsItsLocksUntilSomebodyWantsThem) {
  with_engine([](TestEngine& engine) {
    TestSession payment(engine);
    payment.must(two_rows);
    RemoteSession holder(engine, "BEGIN; DELETE FROM t WHERE id = 1");
    holder.fall_silent();
    ASSERT_OK(io::sleep_for(20s));
    EXPECT_FALSE(holder.is_probed());

    const io::Instant start = io::now();
    while (payment("SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT") == "55P03" && io::now() < start + 10s)
      ASSERT_OK(io::sleep_for(100ms));
    EXPECT_LE(io::now() - start, 3s);
  });
}

TEST(ClientProber, AClientThatComesBackInTimeKeepsItsLocksAndALoneWaiterItsPlace) {
  with_engine([](TestEngine& engine) {
    TestSession(engine).must(two_rows);
    RemoteSession holder(engine, "BEGIN; DELETE FROM t");
    ASSERT_OK(io::sleep_for(1s));
    RemoteSession waiter(engine, "BEGIN; DELETE FROM t");
    waiter.fall_silent();
    for (int round = 0; round < 5; ++round) {
      holder.fall_silent();
      ASSERT_OK(io::sleep_for(2500ms));
      EXPECT_GT((*engine).monitor().findings().blockers.at(0).silent_s, 1);
      holder.come_back();
      ASSERT_OK(io::sleep_for(1s));
      EXPECT_EQ((*engine).monitor().findings().blockers.at(0).silent_s, 0);
    }
    EXPECT_FALSE(holder.is_cut_off());
    EXPECT_FALSE(waiter.is_cut_off());
  });
}

}  // namespace
}  // namespace spillway::sql
