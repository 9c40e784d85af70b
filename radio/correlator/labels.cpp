#include "radio/correlator/labels.hpp"

#include <fmt/format.h>

#include <cstring>

#include "core/error.hpp"
#include "radio/stages/schedule.hpp"

namespace tidelock::radio {

Label LabelReader::read(ByteView frame) {
  TL_ASSERT(frame.size() >= sizeof(Label));
  Label label;
  std::memcpy(static_cast<void*>(&label), frame.data(), sizeof label);
  if (label.tag != Label::kTag || label.round >= kForever || !in_range(label.scan)) {
    throw BadInput(fmt::format("byte {} of the input begins no frame of {}; give it output '{}'",
                               (rounds_.end - rounds_.first) * frame.size(), contents_, output_));
  }
  if (label.design != design_) {
    throw BadInput(fmt::format("these {} are from another graph; give the very file that was run", contents_));
  }
  if (rounds_.empty()) rounds_ = {label.round, label.round};
  if (label.round != rounds_.end) {
    throw BadInput(fmt::format("the input goes from round {} to round {}; give it the rounds in order, with no gap",
                               rounds_.end - 1, label.round));
  }
  ++rounds_.end;
  return label;
}

}  // namespace tidelock::radio
