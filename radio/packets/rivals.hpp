// Streams that give a feed's station, but have been seen to have other samples than the feed's own for the same time.
// An address alone proves nothing: one digitiser may be heard by two paths, or come back under another.
#pragma once

#include <map>
#include <set>

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

// A hash of a sender. If that is the feed's own too, it is of the sender and of where it sends to.
using Rival = std::uint32_t;
Rival rival_by_sender(const Signature& signature);
Rival rival_by_destination(const Signature& signature);

// The two differ at most in where they were sent.
bool are_kin(const Signature& one, const Signature& other);
// Where they overlap. Clipping is judged for each stream by itself, so flags do not count.
bool agree(const Samples& one, const Samples& other);

class Rivals {
 public:
  static constexpr std::size_t kMost = 32;

  void note_own(const Samples& samples);
  void note_other(const Samples& samples, Rival rival);
  const std::set<Rival>& proved() const { return proved_; }
  bool doubts(Rival rival) const;  // It is proved, or differed when it was last compared.
  bool has_agreed(Rival rival) const { return comparisons_.contains(rival) && comparisons_.at(rival).has_agreed; }

 private:
  struct Comparison {
    std::optional<Samples> kept;  // Of whichever of the two streams is ahead.
    bool kept_is_own = false;
    int differences = 0;  // In a row.
    int misses = 0;       // Times since then that one has passed the other with no overlap.
    bool has_agreed = false;
    bool take(const Samples& samples, bool is_own);
  };

  std::map<Rival, Comparison> comparisons_;
  std::set<Rival> proved_;
};

}  // namespace tidelock::radio
