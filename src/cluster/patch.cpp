#include "cluster/patch.hpp"

#include <zstd.h>

namespace tidelock {

// A patch is `after`, compressed as though `before` had come just ahead of it.
Buffer make_patch(const Buffer& before, const Buffer& after) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1);
  // A plan repeats itself, so the nearest match is often a short one, and not the same place in `before`.
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(zstd.get(), before.data(), before.size());
  std::string patch(ZSTD_compressBound(after.size()), '\0');
  const std::size_t size = ZSTD_compress2(zstd.get(), patch.data(), patch.size(), after.data(), after.size());
  TL_ASSERT(ZSTD_isError(size) == 0);
  return Buffer(patch.substr(0, size));
}

Buffer apply_patch(const Buffer& before, const Buffer& patch, std::size_t most_bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(patch.data(), patch.size());  // Huge if it does not say.
  well_formed(size <= most_bytes, "a patch that gives too much");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(zstd.get(), before.data(), before.size());
  return Buffer::build(size, [&](std::span<std::byte> to) {
    well_formed(ZSTD_decompressDCtx(zstd.get(), to.data(), size, patch.data(), patch.size()) == size,
                "a patch that does not fit");
  });
}

}  // namespace tidelock
