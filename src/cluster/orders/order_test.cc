#include "cluster/orders/order.h"

#include <gtest/gtest.h>

namespace spillway::cluster {
namespace {

TEST(Order, OfAnOlderPrimaryKeepsNoNamelessNodeOut) {
  const io::Address address{"10.0.0.4", 7000};
  Order order{.kind = OrderKind::drain_storage, .node = {"store-4", address}, .state = OrderState::done};
  EXPECT_TRUE(order.keeps_its_node_out());
  order.node.name = address.to_string();
  EXPECT_FALSE(order.keeps_its_node_out());
  order.ended_at = Lsn{800};
  EXPECT_TRUE(order.keeps_its_node_out());
}

}  // namespace
}  // namespace spillway::cluster
