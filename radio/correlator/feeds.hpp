// A correlator's feeds, as the controller and the attendant see them.
#pragma once

#include <functional>

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

// Sends frames to one feed, and resends them until they are acknowledged.
class FeedWriter {
 public:
  virtual ~FeedWriter() = default;
  virtual Round end() const = 0;
  virtual Round acked() const = 0;
  virtual Round room() const = 0;  // How many frames the next push may have.
  // The round for which another client has logged other bytes; or the feed's end, if this began beyond it.
  virtual std::optional<Round> refused_at() const = 0;
  virtual void push(Buffer frames) = 0;
};

using OpenFeed = std::function<std::unique_ptr<FeedWriter>(const std::string& feed, Round from)>;
using Say = std::function<void(const std::string&)>;

struct Progress {
  Time now{};
  std::map<std::string, Round> acked;    // By feed.
  Round filtered = 0;                    // By the slowest filter bank. It sets the pace if no antenna is a feed.
  Round rounds = kForever;               // At which the run ends.
  std::map<std::string, Round> flagged;  // By feed: how many rounds are flags for want of samples.
  Round begins = 0;                      // Of the control feed. A guest's may be still to come.
};

// These push as far as there is room, and no further than `end`.
void push_flags(FeedWriter& antenna, Round end, const Correlator& correlator);
void push_idle(FeedWriter& control, Round end);

}  // namespace tidelock::radio
