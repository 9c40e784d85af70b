// A lossless code for signed 8-bit samples. Noise of rms 16 takes 0.77 of its size, samples that were widened from 1, 2
// or 4 bits take their own, and flags next to nothing. Any other bytes grow by one in 4,096.
//
// Logs rebuild a shard by coding its frame again. So the encoder's choices are part of the format, and every form of it
// makes the same bytes. docs/packing.md has the format, and journal/frames/packing-samples.md the reasons.
#pragma once

#include <optional>

#include "core/buffer.hpp"

namespace tidelock {

struct SampleKernels;

class SampleCoder {
 public:
  static const SampleCoder& best();
  static std::vector<SampleCoder> usable();  // On this processor: the fastest first, and the plain one last.
  // It writes on more than it gives.
  static std::size_t room_to_pack(std::size_t sample_bytes);

  std::string_view name() const;
  bool is_plain() const;

  // Says how many bytes of `room` are the result.
  std::size_t pack(ByteView samples, std::span<std::byte> room) const;
  // Fills `samples` from the start of `packed`, and says how many bytes that took. Nothing if they are malformed or too
  // few. It has no checksum, so most damage gives other samples.
  std::optional<std::size_t> unpack(ByteView packed, std::span<std::byte> samples) const;
  // As pack(), for samples that cannot be had again: nothing unless it takes at most so many bytes, and has been seen
  // to give them back.
  std::optional<ByteView> pack_surely(ByteView samples, std::size_t most_bytes, std::vector<std::byte>& scratch) const;

 private:
  explicit SampleCoder(const SampleKernels& kernels) : kernels_(&kernels) {}

  const SampleKernels* kernels_;
};

}  // namespace tidelock
