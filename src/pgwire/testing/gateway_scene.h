// The stage for stories about a session whose gateway loses the primary.
#pragma once

#include <gmock/gmock.h>

#include <regex>

#include "pgwire/testing/test_gateway.h"

namespace spillway::pgwire::gateway_scene {

using namespace std::chrono_literals;

inline const std::string sync_message = frame('S');
inline constexpr io::Duration a_moment = 25ms;

// A resumed session reports its settings again.
inline std::string next_answer(TestClient& client) {
  static const std::regex report(R"(S\(\w+\) )");
  return std::regex_replace(client.replies(5s), report, "");
}

inline std::string ask(TestClient& client, std::string_view text) {
  client.send(query_message(text));
  return next_answer(client);
}

inline std::string value_of(TestClient& client, std::string_view text) {
  const std::string answer = ask(client, text);
  const size_t begin = answer.find("D(");
  return begin == std::string::npos ? answer : answer.substr(begin + 2, answer.rfind(") C(") - begin - 2);
}

struct Scene {
  // The primary serves them, and the gateway hears nothing of it.
  void send_unheard(Bytes messages) {
    gateway.go_deaf();
    client.send(messages);
    ASSERT_OK(io::sleep_for(a_moment));
  }
  void stall_log() const { server.database.storage().pause(); }
  std::string rows() const {
    TestClient direct = server.log_in();
    return value_of(direct, "SELECT count(*) FROM t");
  }

  TestServer& server;
  TestGateway gateway{server};
  TestClient client = gateway.log_in();
};

// Its table has no unique key but the one that it draws itself, so a double run shows.
template <typename Story>
void with_gateway(Story story) {
  with_server({}, [&](TestServer& server) {
    Scene scene{server};
    ask(scene.client, "CREATE TABLE t (id serial PRIMARY KEY, n int CHECK (n >= 0))");
    story(scene, scene.client);
  });
}

// Once with a new link to the same primary, and once with a new primary.
template <typename Story>
void with_each_break(Story story) {
  for (const auto mend : {&TestGateway::connect_again, &TestGateway::fail_over}) {
    SCOPED_TRACE(mend == &TestGateway::fail_over ? "failover" : "new link");
    with_gateway(
        [&](Scene& scene, TestClient& client) { story(scene, client, [&] { (scene.gateway.*mend)(); }); });
  }
}

}  // namespace spillway::pgwire::gateway_scene
