// A small struct as a file: a checksum, then the struct.
#pragma once

#include <cstring>
#include <optional>

#include "core/checksum.hpp"
#include "core/codec.hpp"

namespace tidelock {

template <class T>
Buffers encode_file(const T& value) {
  const Buffer encoded = encode(value);
  const std::uint32_t sum = checksum(encoded.view());
  return {Buffer::copy_of(std::as_bytes(std::span(&sum, 1))), encoded};
}

inline bool is_sound_file(const Buffer& file) {
  std::uint32_t sum = 0;
  if (file.size() <= sizeof sum) return false;
  std::memcpy(&sum, file.data(), sizeof sum);
  return checksum(file.slice(sizeof sum).view()) == sum;
}

// Gives nothing if the file is empty or damaged.
template <class T>
std::optional<T> decode_file(const Buffer& file) {
  if (!is_sound_file(file)) return std::nullopt;
  try {
    return decode<T>(file.slice(sizeof(std::uint32_t)));
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace tidelock
