#include "radio/correlator/utc.hpp"

#include <gtest/gtest.h>

namespace tidelock::radio {
namespace {

TEST(Utc, CountsSecondsFrom1970) {
  EXPECT_EQ(parse_utc("2027-01-01T00:00:00"), 1798761600);
  EXPECT_EQ(parse_utc("2028-02-29T00:00:01Z"), 1835395201);
}

TEST(Utc, RefusesATimeThatIsNotOnTheCalendar) {
  for (const char* text : {"2027-02-29T00:00:00", "2027-04-31T12:00:00", "2027-01-01T00:00:61", "2027-01-01"}) {
    EXPECT_THROW(parse_utc(text), BadInput) << text;
  }
}

}  // namespace
}  // namespace tidelock::radio
