// N19. A few clients add their sales to the takings of two shops with shared additions, and keep their
// transactions open for a while, so that they overlap with each other and with faults. Now and then one pays
// a shop's takings out, under an exclusive lock.
// In every snapshot, and to a transaction that has added, each shop agrees with its sales.
// In the end each sale that was acknowledged is there, and none that was refused.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include "sql_clients.h"

namespace spillway::simulation {

using namespace std::chrono_literals;

namespace {

std::string addition_to(uint64_t shop, uint64_t amount) {
  return fmt::format("UPDATE shops SET takings = takings + {} WHERE id = {}", amount, shop);
}

}  // namespace

Status SqlClients::create_shops(Session& session) {
  return run(session,
             "CREATE TABLE shops (id int PRIMARY KEY, takings bigint, paid_out bigint); "
             "CREATE TABLE sales (number int PRIMARY KEY, shop int, amount int); "
             "INSERT INTO shops VALUES (0, 0, 0), (1, 0, 0)")
      .status();
}

void SqlClients::keep_shops() {
  Session session{io::Random(machine_.random())};
  while (bank_.pause(session.random, 4 * shopkeepers).ok() && !is_closed_) {
    const uint64_t shop = session.random.chance(0.2) ? 1 : 0;
    const Status outcome = session.random.chance(0.15) ? pay_out(session, shop) : sell(session, shop);
    if (!outcome.ok() && session.connection) run(session, "ROLLBACK").status().ignore();
    if (outcome.ok() && session.random.chance(0.3)) compare_shops_with_sales(session).ignore();
  }
}

Status SqlClients::sell(Session& session, uint64_t shop) {
  io::Random& random = session.random;
  const size_t number = is_sold_.size();
  const uint64_t amount = 1 + random.below(9);
  is_sold_.emplace_back(false);
  std::string statements = fmt::format(
      "BEGIN; SET LOCAL spillway.shared_additions = on; INSERT INTO sales VALUES ({}, {}, {}); {}", number,
      shop, amount, addition_to(shop, amount));
  if (random.chance(0.2))
    statements += fmt::format("; SAVEPOINT s; {}; ROLLBACK TO s", addition_to(shop, 100));
  RETURN_IF_ERROR(run(session, statements).status());
  {
    if (open_sales_.at(shop)++ > 0) ++tally_["additions that shared their row"];
    const absl::Cleanup ends = [&] { --open_sales_.at(shop); };
    RETURN_IF_ERROR(io::sleep_for(random.between(0ms, 20ms)));
  }
  if (random.chance(0.2)) RETURN_IF_ERROR(compare_shops_with_sales(session, /*only_reads=*/false));
  if (random.chance(0.1)) return run(session, "ROLLBACK").status();

  is_sold_[number] = std::nullopt;
  Status committed = run(session, "COMMIT").status();
  if (committed.ok() || committed.is(Code::unavailable)) is_sold_[number] = committed.ok();
  return committed;
}

// An addition that got in between the read and the write would be lost.
Status SqlClients::pay_out(Session& session, uint64_t shop) {
  ASSIGN_OR_RETURN(
      const std::string replies,
      run(session, fmt::format("BEGIN; SELECT takings FROM shops WHERE id = {} FOR UPDATE", shop)));
  const size_t start = replies.find("D(") + 2;
  const std::string takings = replies.substr(start, replies.find(')', start) - start);
  RETURN_IF_ERROR(io::sleep_for(session.random.between(0ms, 10ms)));
  return run(session,
             fmt::format("UPDATE shops SET takings = 0, paid_out = paid_out + {} WHERE id = {}; COMMIT",
                         takings, shop))
      .status();
}

Status SqlClients::compare_shops_with_sales(Session& session, bool only_reads) {
  ASSIGN_OR_RETURN(
      const std::string replies,
      run(session,
          "SELECT takings + paid_out - (SELECT coalesce(sum(amount), 0) FROM sales WHERE shop = id) "
          "FROM shops",
          only_reads));
  if (!absl::StrContains(replies, "D(0) D(0) C(SELECT 2)"))
    model_.violate(fmt::format("N19: the shops differ from their sales: {}", replies));
  return {};
}

Status SqlClients::audit_shops(Session& session) {
  RETURN_IF_ERROR(compare_shops_with_sales(session));
  const std::vector<std::optional<bool>> known = is_sold_;
  ASSIGN_OR_RETURN(const std::string replies, run(session, "SELECT number FROM sales", /*only_reads=*/true));
  for (size_t number = 0; number < known.size(); ++number) {
    // A client that is still at work may have sent its COMMIT meanwhile.
    if (!known[number] || known[number] != is_sold_[number]) continue;
    if (absl::StrContains(replies, fmt::format("D({})", number)) != *known[number])
      model_.violate(
          fmt::format("N19: sale {} was {}", number, *known[number] ? "lost" : "refused, but made"));
  }
  return {};
}

}  // namespace spillway::simulation
