#include "core/bulk_copy.hpp"

#include <immintrin.h>

#include "core/types.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kLeastBytes = 64 * kKiB;
constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kAheadBytes = 2 * kKiB;  // The processor's own guesses stop at the end of each page.
}  // namespace

BulkCopy::BulkCopy(std::size_t total_bytes) : bypasses_cache_(total_bytes >= kLeastBytes) {}

BulkCopy::~BulkCopy() {
  if (bypasses_cache_) _mm_sfence();
}

std::byte* BulkCopy::operator()(ByteView from, std::byte* to, const std::byte* next) const {
  if (!bypasses_cache_ || from.size() < kAheadBytes) return copy_bytes(from, to);
  std::size_t at = -reinterpret_cast<std::uintptr_t>(to) % kLineBytes;
  copy_bytes(from.first(at), to);
  for (; at + kLineBytes <= from.size(); at += kLineBytes) {
    if (const std::size_t ahead = at + kAheadBytes; ahead < from.size()) {
      __builtin_prefetch(&from[ahead], 0, 2);
    } else if (next != nullptr) {
      __builtin_prefetch(next + (ahead - from.size()), 0, 2);
    }
    const auto* line = reinterpret_cast<const __m128i_u*>(&from[at]);
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kLineBytes / sizeof(__m128i); ++i)
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at) + i, _mm_loadu_si128(line + i));
  }
  return copy_bytes(from.subspan(at), to + at);
}

std::byte* BulkCopy::operator()(std::span<const Buffer> parts, std::byte* to) const {
  for (std::size_t i = 0; i < parts.size(); ++i)
    to = (*this)(parts[i].view(), to, i + 1 < parts.size() ? parts[i + 1].data() : nullptr);
  return to;
}

}  // namespace tidelock
