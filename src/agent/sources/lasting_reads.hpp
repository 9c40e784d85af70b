// Reads the samples that pulls want, and answers each pull soon, however slow the disk is.
//
// A read that takes longer goes on, and the answer says so. The collector asks again under the same name, perhaps over
// a new connection. So a slow machine is never taken for an absent one, and its disk does no work twice.
#pragma once

#include <map>

#include "agent/sources/pull.hpp"
#include "core/loop.hpp"

namespace tidelock {

class LastingReads {
 public:
  using Samples = std::optional<std::vector<SampleSpan>>;  // Nothing while they are being read.
  using Done = std::function<void(const Samples&)>;

  LastingReads(Loop& loop, Streams& streams) : loop_(loop), streams_(streams) {}

  void answer(const Pull& pull, Done done);  // `done` never runs inside the call.

 private:
  struct Read {
    Samples samples;
    Done done;  // Of the pull that is waiting, if any.
    Lifetime timer;
    Lifetime life;
  };

  void reply(std::uint64_t name);
  void reply_after(Duration time, std::uint64_t name);

  Loop& loop_;
  Streams& streams_;
  std::map<std::uint64_t, Read> reads_;
};

}  // namespace tidelock
