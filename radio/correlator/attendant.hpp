// Keeps a correlator's control feed ahead of the antennas, so that no operator need be awake. It keeps nothing, so it
// can be started again anywhere.
#pragma once

#include "radio/correlator/feeds.hpp"

namespace tidelock::radio {

class Attendant {
 public:
  Attendant(const Correlator& correlator, OpenFeed open) : correlator_(correlator), open_(std::move(open)) {}

  void observe(const Progress& progress);
  void advance();  // Call it after that, and when the writer has news.

 private:
  const Correlator& correlator_;
  OpenFeed open_;
  std::unique_ptr<FeedWriter> control_;
  Round due_ = 0;
};

}  // namespace tidelock::radio
