// Puts the slices in a correlator's output together again.
#pragma once

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

struct Integration {
  std::uint64_t index = 0;
  std::vector<Visibility> visibilities;  // [channels][baselines]
};

class Integrations {
 public:
  // The output is read from round `from` on. An integration that began to leave before then is passed over.
  Integrations(const Correlator& correlator, Round from);

  // Takes the next frame. Returns the integration that this completes, if any, valid until the next call.
  const Integration* add(ByteView frame);

 private:
  const Correlator& correlator_;
  const std::size_t baselines_;
  Round round_;
  Integration current_;
  bool returned_ = false;
};

}  // namespace tidelock::radio
