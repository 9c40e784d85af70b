// Samples of the kinds that antennas send. They are the same with every standard library.
#pragma once

#include <algorithm>
#include <random>
#include <string>

namespace tidelock {

// Nearly Gaussian, as the sum of four uniform numbers.
inline std::string noise_samples(std::size_t count, int rms, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string samples(count, '\0');
  for (char& sample : samples) {
    const std::uint64_t bits = random();
    const auto sum =
        static_cast<std::int64_t>((bits & 0xFFFF) + (bits >> 16 & 0xFFFF) + (bits >> 32 & 0xFFFF) + (bits >> 48));
    sample = static_cast<char>(
        std::clamp<std::int64_t>(((sum - 131'070) * rms + 37'837'000 + 18'918) / 37'837 - 1000, -127, 127));
  }
  return samples;
}

// Widened from so many bits. With 8 they are any bytes at all.
inline std::string widened_samples(std::size_t count, int bits, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string samples(count, '\0');
  for (char& sample : samples) sample = static_cast<char>((random() % (1U << bits)) * (255 / ((1U << bits) - 1)) + 129);
  return samples;
}

// Stretches of whole frames: quiet, loud, of two bits, flagged, and random.
inline std::string uneven_samples(std::size_t frames, std::size_t frame_bytes, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::string samples;
  while (samples.size() < frames * frame_bytes) {
    const std::size_t count = (1 + random() % 12) * frame_bytes;
    const auto kind = random() % 8;
    samples += kind < 4    ? noise_samples(count, 4 << kind, random())
               : kind == 4 ? widened_samples(count, 8, random())
               : kind == 5 ? widened_samples(count, 2, random())
                           : std::string(count, '\x80');
  }
  return samples.substr(0, frames * frame_bytes);
}

}  // namespace tidelock
