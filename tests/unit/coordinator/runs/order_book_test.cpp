#include "coordinator/runs/order_book.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

// Bug: 1201
TEST(OrderBook, KeepsItsOrderWhenTheMapAndTheClockGoBack) {
  OrderBook book;
  ClusterRecord map;
  map.history.sequence = 1000;
  Request earlier;
  earlier.verb = Verb::stop;
  earlier.ticket = book.draw(map, 100s);
  map.history.sequence = 10;
  Request later;
  later.verb = Verb::submit;
  later.ticket = book.draw(map, 50s);

  book.enter(later, {"sky"});
  book.enter(earlier, {"sky"});
  EXPECT_TRUE(book.is_overtaken(earlier, map));
  EXPECT_FALSE(book.is_overtaken(later, map));
}

}  // namespace
}  // namespace tidelock
