// Turns an antenna's feed into VDIF of 8 bits, from which a VdifConverter makes the same feed again.
//
// VDIF can flag only whole frames, and all of a file's have one size. So they must be short enough for every gap in the
// feed to be whole frames, which shows only on the way. So does any -128 that is left over, for which the
// headers must say that the codes are verbatim.
#pragma once

#include <vector>

#include "radio/vdif/vdif_header.hpp"

namespace tidelock::radio {

class VdifWriter {
 public:
  // `first` is the header of round 0, with its station and parts. Throws BadInput.
  VdifWriter(VdifHeader first, std::uint64_t second_bytes, std::uint64_t round_bytes);

  // Appends the frames of a round. False if it needs shorter or verbatim frames: all that it has written must then be
  // written again.
  [[nodiscard]] bool write(std::uint64_t round, ByteView values, std::vector<std::byte>& file);

 private:
  bool is_possible(std::uint64_t payload_bytes) const;
  std::uint64_t payload_for(ByteView values) const;

  VdifHeader first_;
  std::uint64_t second_bytes_;
  std::uint64_t payload_bytes_;
  bool is_verbatim_ = false;
};

}  // namespace tidelock::radio
