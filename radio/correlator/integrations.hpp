// Puts the slices in a correlator's output together again.
#pragma once

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

struct Integration {
  std::uint64_t index = 0;
  Scan scan;
  std::vector<Visibility> visibilities;  // [channels][baselines]
  std::vector<std::uint32_t> saturated;  // [channels][inputs]
};

// The frames say which rounds they are, so the output may be read from any round on. An integration that began to
// leave before then is passed over.
class Integrations {
 public:
  explicit Integrations(const Correlator& correlator);

  // Takes the next frame. Returns the integration that this completes, if any, valid until the next call.
  // Throws BadInput if the frame is not this correlator's, or does not follow the last.
  const Integration* add(ByteView frame);
  Rounds rounds() const { return rounds_; }  // Those that it has taken.

 private:
  Label read_label(ByteView frame);
  void unpack();

  const Correlator& correlator_;
  Rounds rounds_;
  std::vector<std::byte> results_;  // By channel.
  Integration current_;
  bool filling_ = false;
};

}  // namespace tidelock::radio
