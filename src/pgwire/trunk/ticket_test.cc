// TK2.
#include "pgwire/trunk/ticket.h"

#include <gtest/gtest.h>

namespace spillway::pgwire::trunk {
namespace {

TEST(Ticket, ItLapsesWithWhatWouldHaveClosedTheConnectionAndWithNothingElse) {
  const Signer signer({}, "secret");
  const sql::Role role{.name = "clerk",
                       .is_superuser = true,
                       .can_log_in = true,
                       .created_at = 5,
                       .memberships = {{std::string(sql::predefined_role::write_all_data)}}};
  Ticket ticket;
  ticket.set_identity({role.name, sql::Access::read_write, role.is_superuser}, &role, signer);
  const auto outlives = [&](auto change) {
    sql::Role later = role;
    change(later);
    return ticket.is_still_good(&later, signer);
  };
  EXPECT_TRUE(outlives([](sql::Role& later) { later.password = "new"; }));
  EXPECT_FALSE(outlives([](sql::Role& later) { later.can_log_in = false; }));
  EXPECT_FALSE(outlives([](sql::Role& later) { later.is_superuser = false; }));
  EXPECT_FALSE(outlives([](sql::Role& later) { later.memberships.clear(); }));
  EXPECT_FALSE(outlives([](sql::Role& later) { later.created_at = 6; }));
  EXPECT_FALSE(outlives([](sql::Role& later) { ++later.lockouts; }));
  EXPECT_FALSE(ticket.is_still_good(nullptr, signer));
}

TEST(Ticket, TheAdministratorsLapsesWithItsPassword) {
  Ticket ticket;
  ticket.set_identity({"spillway", sql::Access::administrator}, nullptr, Signer({}, "old"));
  EXPECT_TRUE(ticket.is_still_good(nullptr, Signer({}, "old")));
  EXPECT_FALSE(ticket.is_still_good(nullptr, Signer({}, "new")));
}

}  // namespace
}  // namespace spillway::pgwire::trunk
