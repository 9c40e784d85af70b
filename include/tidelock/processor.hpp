// The kinds of processor between which a stage's speed may differ several times over.
#pragma once

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>
#include <tidelock/stage.hpp>

namespace tidelock {

enum class Processor : std::uint8_t { scalar, avx2, avx512 };  // The last has VNNI too.
inline constexpr std::array<std::string_view, 3> kProcessorNames = {"scalar", "avx2", "avx512"};

inline std::string_view name_of(Processor processor) { return kProcessorNames.at(static_cast<std::size_t>(processor)); }

inline std::optional<Processor> processor_named(std::string_view name) {
  const auto* found = std::ranges::find(kProcessorNames, name);
  if (found == kProcessorNames.end()) return std::nullopt;
  return static_cast<Processor>(found - kProcessorNames.begin());
}

// Or a lesser one, if the environment variable TIDELOCK_KERNELS names it.
inline Processor this_processor() {
  Processor best = Processor::scalar;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) best = Processor::avx2;
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512vnni"))
    best = Processor::avx512;
#endif
  // Lets one CPU show that all kernels give the same bits; no gain in speed was measured. Unset, the widest are used.
  // Set it to test or to compare them. See journal/observatory/correlator-same-bits.md.
  const char* wanted = std::getenv("TIDELOCK_KERNELS");
  if (wanted == nullptr) return best;
  if (const std::optional<Processor> named = processor_named(wanted); named && *named <= best) return *named;
  std::string names;
  for (std::size_t i = 0; i <= static_cast<std::size_t>(best); ++i) names.append(" ").append(kProcessorNames[i]);
  throw std::runtime_error("unset TIDELOCK_KERNELS, or name one that this CPU can run:" + names);
}

// StageType::cost may be asked about one kind. The Setup then has this parameter, which no graph can spell.
inline constexpr const char* kProcessorParameter = " processor";

// For StageType::cost: the figure for the kind that is asked about, or else for the best.
inline double by_processor(const Setup& setup, double scalar, double avx2, double avx512) {
  if (!setup.params.contains(kProcessorParameter)) return avx512;
  return std::array{scalar, avx2, avx512}.at(setup.get(kProcessorParameter));
}

}  // namespace tidelock
